package worktree

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Batch collects changes and commits that take effect together; see Worktree.Update. It holds any
// number of them in bounded memory, and is not safe for concurrent use.
type Batch struct {
	worktree *Worktree
	sorter   *staging.Sorter
	// sorters are closed when the batch ends.
	sorters []*staging.Sorter
	// baselineEdits take effect together with the staged state.
	baselineEdits []baselineEdit
	// mayReplaceImports is set if baselineEdits account for each staged import that the batch replaces.
	mayReplaceImports bool
	// isPartialCommit is set if the new commit omits earlier staged changes, so that their imports stay staged.
	isPartialCommit bool
	// hasNewCommit is set if after.Commit, and each ancestor that before.Commit lacks, was made by the batch.
	hasNewCommit bool
	// unlock, before and after are set once the batch holds the write lock.
	unlock        func()
	before, after repo.Head
	// changeCounts counts the applied edits that changed a key.
	changeCounts tree.ChangeCounts
	// err is the first failure of a step. Every later step, and Update, returns it.
	err error
}

// Update implements the method of package bkv that has the same name.
func (w *Worktree) Update(ctx context.Context, fill func(*Batch) error) error {
	unpin, err := w.Store.PinObjects(ctx)
	if err != nil {
		return err
	}
	defer unpin()
	return w.runBatch(ctx, fill)
}

// runBatch is Update for a caller that has pinned the objects.
func (w *Worktree) runBatch(ctx context.Context, fill func(*Batch) error) error {
	batch := &Batch{worktree: w}
	batch.sorter = batch.newSorter()
	defer func() {
		if batch.unlock != nil {
			batch.unlock()
		}
		for _, sorter := range batch.sorters {
			_ = sorter.Close() // the temporary file is no longer needed
		}
	}()
	if err := fill(batch); err != nil {
		return err
	}
	if err := batch.applyValues(ctx, batch.sorter.Drain()); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := batch.writeState(ctx); err != nil {
		return err
	}
	if batch.after.Commit != batch.before.Commit {
		w.Objects.IndexCommits(ctx, batch.after.Commit)
	}
	return nil
}

// updateLocked runs edit in a batch that holds the write lock from its start, so that edit can read the head.
func (w *Worktree) updateLocked(ctx context.Context, edit func(*Batch) error) error {
	return w.Update(ctx, func(batch *Batch) error {
		if err := batch.LockHead(ctx); err != nil {
			return err
		}
		return edit(batch)
	})
}

func (b *Batch) newSorter() *staging.Sorter {
	sorter := staging.NewSorter(repo.GetStoreDirectory(b.worktree.Directory))
	b.sorters = append(b.sorters, sorter)
	return sorter
}

// writeState makes the new head and the baseline edits durable in one step.
func (b *Batch) writeState(ctx context.Context) error {
	b.commitImports(ctx)
	return b.worktree.updateBaseline(ctx, b.baselineEdits, func(options ...store.UpdateOption) error {
		if b.after == b.before && len(options) == 0 {
			return b.worktree.Store.Flush() // a value that was stored again replaces its corrupt record
		}
		return b.worktree.WriteHead(b.before, b.after, append(options, b.recordNewCommits(ctx)...)...)
	})
}

// Put implements the method of package bkv that has the same name.
func (b *Batch) Put(ctx context.Context, key string, content io.Reader) error {
	return b.setValue(key, func() (value.Ref, error) {
		if err := b.worktree.ProtectInput(content); err != nil {
			return value.Ref{}, err
		}
		return value.Write(b.worktree.Objects, pipeline.NewContextReader(ctx, content))
	})
}

// PutBytes implements the method of package bkv that has the same name.
func (b *Batch) PutBytes(key string, content []byte) error {
	return b.setValue(key, func() (value.Ref, error) { return value.WriteBytes(b.worktree.Objects, content) })
}

// Delete implements the method of package bkv that has the same name.
func (b *Batch) Delete(key string) error {
	return b.setValue(key, func() (value.Ref, error) { return value.Ref{}, nil })
}

// setValue validates key, and stages the result of storeValue as its value. An error fails the batch.
func (b *Batch) setValue(key string, storeValue func() (value.Ref, error)) error {
	edit := tree.Entry{Key: []byte(key)}
	if b.err == nil {
		b.err = cmp.Or(tree.ValidateKey(edit.Key), segment.CheckUserKey(key))
	}
	if b.err == nil {
		edit.Value, b.err = storeValue()
	}
	return b.AddEdit(edit)
}

// AddEdit stages edit, whose value is already stored. A zero value deletes the key.
func (b *Batch) AddEdit(edit tree.Entry) error {
	if b.err == nil {
		b.err = b.sorter.Add(edit)
	}
	return b.err
}

// Commit implements the method of package bkv that has the same name.
func (b *Batch) Commit(ctx context.Context, message string) (Hash, error) {
	if err := b.applyValues(ctx, b.sorter.Drain()); err != nil {
		return Hash{}, err
	}
	commit, err := b.worktree.WriteCommit(ctx, b.after.StagedTree, b.after.Commit, message)
	if err != nil {
		b.err = err
		return Hash{}, err
	}
	b.after.Commit, b.after.Tree, b.hasNewCommit = commit, b.after.StagedTree, true
	return commit, nil
}

// LockHead takes the write lock, unless the batch has it. Values are stored before this, so that a
// slow source does not block other writers.
func (b *Batch) LockHead(ctx context.Context) error {
	if b.err == nil && b.unlock == nil {
		b.before, b.unlock, b.err = b.worktree.LockHead(ctx)
		b.after = b.before
	}
	return b.err
}

func (b *Batch) applyEdits(ctx context.Context, edits iter.Seq2[tree.Entry, error]) error {
	if b.LockHead(ctx) == nil {
		objects := b.worktree.Objects
		b.after.StagedTree, b.err = tree.ApplyAndCount(ctx, objects, b.after.StagedTree, edits, &b.changeCounts)
	}
	return b.err
}

// applyValues stages edits, and deletes the segments that they leave unused. It fails if an edit replaces an uncommitted import.
func (b *Batch) applyValues(ctx context.Context, edits iter.Seq2[tree.Entry, error]) error {
	if b.LockHead(ctx) == nil {
		countReplaced := func() int64 { return b.changeCounts.Modified.Load() + b.changeCounts.Deleted.Load() }
		earlierTree, earlierCount := b.after.StagedTree, countReplaced()
		if b.applyEdits(ctx, edits) == nil {
			b.err = b.checkImportsAreKept(ctx, earlierTree)
		}
		if b.err == nil && countReplaced() > earlierCount {
			b.err = b.deleteUnusedSegments(ctx, earlierTree)
		}
	}
	return b.err
}

// deleteUnusedSegments deletes the segments of each manifest of earlierTree that has been deleted, or replaced by an ordinary value.
func (b *Batch) deleteUnusedSegments(ctx context.Context, earlierTree Hash) (err error) {
	objects, staged := b.worktree.Objects, b.after.StagedTree
	var edits []tree.Entry
	addEdit := func(edit tree.Entry) error { edits = append(edits, edit); return nil }
	for change, err := range tree.Diff(ctx, objects, earlierTree, staged, nil) {
		if err == nil && change.Old.Size == segment.ManifestSize && change.New.Size != segment.ManifestSize {
			err = segment.Replace(ctx, objects, staged, tree.EmptyRoot, string(change.Key), addEdit)
		}
		if err != nil {
			return err
		}
	}
	slices.SortFunc(edits, func(a, b tree.Entry) int { return slices.Compare(a.Key, b.Key) })
	b.after.StagedTree, err = tree.Apply(ctx, objects, staged, pipeline.IterateSlice(edits))
	return err
}

// Delete stages the deletion of key. If key does not exist, it returns ErrKeyNotFound.
func (w *Worktree) Delete(ctx context.Context, key string) error {
	return w.updateLocked(ctx, func(batch *Batch) error {
		if _, err := w.NewStagedSnapshot(batch.after).FindValue(ctx, key); err != nil {
			return err
		}
		batch.discardImports(ctx)
		return batch.Delete(key)
	})
}

// Reset discards all staged changes.
func (w *Worktree) Reset(ctx context.Context) error {
	return w.updateLocked(ctx, func(batch *Batch) error {
		batch.after.StagedTree = batch.after.Tree
		batch.discardImports(ctx)
		return nil
	})
}

// ErrNothingStaged is the error of a Commit without staged changes.
var ErrNothingStaged = errors.New("nothing to commit")

// Commit implements the method of package bkv that has the same name.
func (w *Worktree) Commit(ctx context.Context, message string) (commit Hash, err error) {
	err = w.updateLocked(ctx, func(batch *Batch) error {
		if !batch.after.HasStagedChanges() {
			return failure.Errorf(failure.ErrInvalid, "%w on branch %s; stage changes with `bkv put`, `bkv rm` or `bkv import`", ErrNothingStaged, batch.after.Branch)
		}
		commit, err = batch.Commit(ctx, message)
		return err
	})
	if err != nil {
		return Hash{}, err
	}
	return commit, nil
}
