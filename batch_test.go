package bkv

import (
	"errors"
	"io"
	"testing"
	"testing/iotest"
)

func TestIgnoredErrorOfStepFailsBatch(t *testing.T) {
	ctx := t.Context()
	for name, runStep := range map[string]func(*Batch) error{
		"Put with a read error":   func(b *Batch) error { return b.Put(ctx, "k", iotest.ErrReader(io.ErrClosedPipe)) },
		"Put of an empty key":     func(b *Batch) error { return b.Put(ctx, "", io.MultiReader()) },
		"PutBytes of invalid key": func(b *Batch) error { return b.PutBytes("\xff", nil) },
		"Delete of invalid key":   func(b *Batch) error { return b.Delete("a\x00") },
		"Commit with bad message": func(b *Batch) error { return getError(b.Commit(ctx, "\xff")) },
	} {
		repository := mustInit(t)
		var stepErr error
		err := repository.Update(ctx, func(batch *Batch) error {
			mustSucceed(batch.PutBytes("before", nil))
			stepErr = runStep(batch)
			_ = batch.PutBytes("after", nil)
			return nil
		})
		if stepErr == nil || !errors.Is(err, stepErr) {
			t.Errorf("%s: Update = %v, expected the step's error %v", name, err, stepErr)
		}
		if staged := readAllValues(t, repository, Staged); len(staged) > 0 {
			t.Errorf("%s: staged %q, expected nothing", name, staged)
		}
	}
}
