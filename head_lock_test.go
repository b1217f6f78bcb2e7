package bkv

import (
	"os"
	"path/filepath"
	"testing"
)

func TestBatchWhoseLockWasDeletedUndoesNoChange(t *testing.T) {
	ctx := t.Context()
	for name, changeHead := range map[string]func(*Repository){
		"commit": func(r *Repository) { commitKey(t, r, "gain", "1.02") },
		"put":    func(r *Repository) { mustSucceed(r.PutBytes(ctx, "gain", []byte("1.02"))) },
	} {
		t.Run(name, func(t *testing.T) {
			repository := mustInit(t)
			commitKey(t, repository, "base", "1")
			other := mustReturn(Open(repository.Directory(), Options{}))
			defer other.Close()
			err := repository.Update(ctx, func(batch *Batch) error {
				mustSucceed(batch.batch.LockHead(ctx))
				mustSucceed(os.Remove(filepath.Join(getStoreDirectory(repository.Directory()), "locks", "write.lock")))
				changeHead(other)
				return batch.PutBytes("run", []byte("1"))
			})
			if err == nil {
				t.Error("the batch succeeded, expected it to notice the other writer")
			}
			expectStaged(t, repository, map[string]string{"base": "1", "gain": "1.02"})
		})
	}
}
