package worktree

import (
	"context"

	"github.com/cuvela/bkv/internal/repo"
)

// ResetTo points the current branch at the commit that selectCommit returns for it, which may be zero. With keepsChanges, the
// staged tree stays as it is. Otherwise nothing is staged afterwards.
func (w *Worktree) ResetTo(ctx context.Context, keepsChanges bool, selectCommit func(repo.Head) (Hash, error)) error {
	return w.updateLocked(ctx, func(batch *Batch) (err error) {
		next := batch.before
		if next.Commit, err = selectCommit(batch.before); err != nil {
			return err
		}
		if next.Tree, err = w.ReadTree(ctx, next.Commit); err != nil {
			return err
		}
		if keepsChanges { // the batch would record the staged imports as committed
			err = w.WriteHead(batch.before, next)
			batch.before, batch.after = next, next
			return err
		}
		next.StagedTree = next.Tree
		batch.after = next
		batch.discardImports(ctx)
		return w.Objects.DownloadUnsaved(ctx, next.Commit)
	})
}
