package bkv

import (
	"bytes"
	"context"
	"io"
	"iter"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Batch collects changes and commits that take effect together; see Repository.Update. It holds any
// number of them in bounded memory, and is not safe for concurrent use.
type Batch struct {
	repository *Repository
	sorter     *staging.Sorter
	// sorters are closed when the batch ends.
	sorters []*staging.Sorter
	// baselineEdits take effect together with the staged state.
	baselineEdits []baselineEdit
	// unlock, before and after are set once the batch holds the write lock.
	unlock        func()
	before, after headState
	// changeCounts counts the applied edits that changed a key.
	changeCounts tree.ChangeCounts
	// err is the first failure of a step. Every later step, and Update, returns it.
	err error
}

// Update calls fill, and then applies the batch as one durable change. If fill or a step of the
// batch fails, nothing changes. fill must not call the Repository's writing methods, which would
// wait for the batch.
func (r *Repository) Update(ctx context.Context, fill func(*Batch) error) error {
	batch := &Batch{repository: r}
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
	if err := batch.applyEdits(ctx, batch.sorter.Drain()); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := batch.writeState(ctx); err != nil {
		return err
	}
	if batch.after.Commit != batch.before.Commit {
		r.objects.IndexCommits(ctx, batch.after.Commit)
	}
	return nil
}

func (b *Batch) newSorter() *staging.Sorter {
	sorter := staging.NewSorter(getStoreDirectory(b.repository.directory))
	b.sorters = append(b.sorters, sorter)
	return sorter
}

// writeState makes the new head and the baseline edits durable in one step.
func (b *Batch) writeState(ctx context.Context) error {
	b.commitImports(ctx)
	return b.repository.updateBaseline(ctx, b.baselineEdits, func(options ...store.UpdateOption) error {
		if b.after == b.before && len(options) == 0 {
			return b.repository.store.Flush() // a value that was stored again replaces its corrupt record
		}
		return b.repository.writeHead(b.before, b.after, options...)
	})
}

// Put stages content as the value of key. It reads content to its end.
func (b *Batch) Put(ctx context.Context, key string, content io.Reader) error {
	return b.setValue(key, func() (value.Ref, error) {
		if err := b.repository.protectInput(content); err != nil {
			return value.Ref{}, err
		}
		return value.Write(b.repository.objects, pipeline.NewContextReader(ctx, content))
	})
}

// PutBytes stages content as the value of key.
func (b *Batch) PutBytes(key string, content []byte) error {
	return b.setValue(key, func() (value.Ref, error) { return value.WriteBytes(b.repository.objects, content) })
}

// Delete stages the deletion of key. A key that does not exist is ignored.
func (b *Batch) Delete(key string) error {
	return b.setValue(key, func() (value.Ref, error) { return value.Ref{}, nil })
}

// setValue validates key, and stages the result of storeValue as its value. An error fails the batch.
func (b *Batch) setValue(key string, storeValue func() (value.Ref, error)) error {
	edit := tree.Entry{Key: []byte(key)}
	if b.err == nil {
		b.err = tree.ValidateKey(edit.Key)
	}
	if b.err == nil {
		edit.Value, b.err = storeValue()
	}
	return b.addEdit(edit)
}

func (b *Batch) addEdit(edit tree.Entry) error {
	if b.err == nil {
		b.err = b.sorter.Add(edit)
	}
	return b.err
}

// Commit adds a commit of everything staged so far, by this batch or before it, even if that is
// nothing. From its first commit on, a batch makes other writers wait.
func (b *Batch) Commit(ctx context.Context, message string) (Hash, error) {
	if err := b.applyEdits(ctx, b.sorter.Drain()); err != nil {
		return Hash{}, err
	}
	commit, err := b.repository.writeCommit(ctx, b.after.stagedTree, b.after.Commit, message)
	if err != nil {
		b.err = err
		return Hash{}, err
	}
	b.after.Commit, b.after.tree = commit, b.after.stagedTree
	return commit, nil
}

// lockHead takes the write lock, unless the batch has it. Values are stored before this, so that a
// slow source does not block other writers.
func (b *Batch) lockHead(ctx context.Context) error {
	if b.err == nil && b.unlock == nil {
		b.before, b.unlock, b.err = b.repository.lockHead(ctx)
		b.after = b.before
	}
	return b.err
}

func (b *Batch) applyEdits(ctx context.Context, edits iter.Seq2[tree.Entry, error]) error {
	if b.lockHead(ctx) == nil {
		objects := b.repository.objects
		b.after.stagedTree, b.err = tree.ApplyAndCount(ctx, objects, b.after.stagedTree, edits, &b.changeCounts)
	}
	return b.err
}

// Put stages content as the value of key. It reads content to its end. Use Update for many keys.
func (r *Repository) Put(ctx context.Context, key string, content io.Reader) error {
	return r.Update(ctx, func(batch *Batch) error { return batch.Put(ctx, key, content) })
}

// PutBytes stages content as the value of key.
func (r *Repository) PutBytes(ctx context.Context, key string, content []byte) error {
	return r.Put(ctx, key, bytes.NewReader(content))
}

// Delete stages the deletion of key. If key does not exist, it returns ErrKeyNotFound.
func (r *Repository) Delete(ctx context.Context, key string) error {
	return r.Update(ctx, func(batch *Batch) error {
		if err := batch.lockHead(ctx); err != nil {
			return err
		}
		if _, err := r.newStagedSnapshot(batch.after).findValue(ctx, key); err != nil {
			return err
		}
		batch.discardImports(ctx)
		return batch.Delete(key)
	})
}

// Reset discards all staged changes.
func (r *Repository) Reset(ctx context.Context) error {
	return r.Update(ctx, func(batch *Batch) error {
		err := batch.lockHead(ctx)
		batch.after.stagedTree = batch.after.tree
		batch.discardImports(ctx)
		return err
	})
}
