//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestStormTakesTextAndBinaryValuesFromACorpus(t *testing.T) {
	t.Parallel()
	corpus := t.TempDir()
	for set, content := range map[string]string{"text": "1,2\n", "binary": "\x00\xff"} {
		if err := os.Mkdir(filepath.Join(corpus, set), 0o777); err != nil {
			t.Fatal(err)
		}
		mustWriteFile(t, filepath.Join(corpus, set, "values"), strings.Repeat(content, 50_000))
	}
	// Generated values would take about 1 MB.
	mustRunBench(t, smallStorm+"--no-floor --corpus "+corpus, "data_mb=0.0 ", "50 values are on each of 2 servers")
}
