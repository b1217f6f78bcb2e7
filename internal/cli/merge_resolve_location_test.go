package cli

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func TestResolveFileRefusesAWholeValueWithALocation(t *testing.T) {
	for _, line := range []string{
		`{"key": "k", "row": "1", "column": "unit", "value_base64": "wrBD"}`,
		`{"key": "k", "row": "1", "column": "unit", "value_base64": ""}`,
		`{"key": "k", "field": "/unit", "file": "cell.txt"}`,
	} {
		if _, err := decodeRecord(jsontext.NewDecoder(strings.NewReader(line))); err == nil || !strings.Contains(err.Error(), "whole key") {
			t.Errorf("decodeRecord(%s) returned %v, expected a refusal", line, err)
		}
	}
}
