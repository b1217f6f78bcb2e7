package bkv_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cuvela/bkv"
)

// Only io.EOF itself ends an input. A decompressor or a connection reports a truncation with these errors.
func TestInputThatFailsWithAnEOFErrorStagesNothing(t *testing.T) {
	for _, cause := range []error{fmt.Errorf("connection lost: %w", io.EOF), io.ErrUnexpectedEOF} {
		for _, lineCount := range []int{0, 1, 100_000} {
			repository, err := bkv.Init(t.TempDir(), bkv.Options{})
			if err != nil {
				t.Fatal(err)
			}
			newInput := func() io.Reader {
				return io.MultiReader(strings.NewReader(strings.Repeat(`{"key": "a", "value": "b"}`+"\n", lineCount)), iotest.ErrReader(cause))
			}
			_, importErr := repository.ImportJSONLines(t.Context(), newInput(), bkv.ImportOptions{})
			putErr := repository.Put(t.Context(), "key", newInput())
			status, statusErr := repository.GetStatus(t.Context(), "")
			if err := errors.Join(statusErr, repository.Close()); err != nil {
				t.Fatal(err)
			}
			if importErr == nil || putErr == nil || status.StagedCount != 0 {
				t.Errorf("after %d lines and %q: ImportJSONLines = %v, Put = %v, and %d keys are staged; expected two errors and none",
					lineCount, cause, importErr, putErr, status.StagedCount)
			}
		}
	}
}
