package bkv

import (
	"bytes"
	"context"
	"io"

	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/worktree"
)

// Batch collects changes and commits that take effect together; see Repository.Update. It holds any
// number of them in bounded memory, and is not safe for concurrent use.
type Batch struct{ batch *worktree.Batch }

// Update calls fill, and then applies the batch as one durable change. If fill or a step of the
// batch fails, nothing changes. fill must not call the Repository's writing methods, which would
// wait for the batch.
func (r *Repository) Update(ctx context.Context, fill func(*Batch) error) error {
	return r.worktree.Update(ctx, func(batch *worktree.Batch) error { return fill(&Batch{batch}) })
}

// Put stages content as the value of key. It reads content to its end.
func (b *Batch) Put(ctx context.Context, key string, content io.Reader) error {
	return b.batch.Put(ctx, key, content)
}

// PutBytes stages content as the value of key.
func (b *Batch) PutBytes(key string, content []byte) error {
	return b.batch.PutBytes(key, content)
}

// Delete stages the deletion of key. A key that does not exist is ignored.
func (b *Batch) Delete(key string) error {
	return b.batch.Delete(key)
}

// Commit adds a commit of everything staged so far, by this batch or before it, even if that is
// nothing. From its first commit on, a batch makes other writers wait.
func (b *Batch) Commit(ctx context.Context, message string) (Hash, error) {
	return b.batch.Commit(ctx, message)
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
	return r.worktree.Delete(ctx, key)
}

// Reset discards all staged changes.
func (r *Repository) Reset(ctx context.Context) error { return r.worktree.Reset(ctx) }

// StageResult describes what one call changed in the staged state.
type StageResult struct {
	// KeyCount is the number of changed keys. Changes lists the first MaxStatusChanges of them.
	KeyCount int64    `json:"key_count"`
	Changes  []Change `json:"changes"`
}

// describeStaging returns the result of stage, which passes each of its changes to report.
func describeStaging(stage func(report func(tree.Change)) error) (StageResult, error) {
	result := StageResult{Changes: []Change{}}
	err := stage(func(change tree.Change) {
		if result.KeyCount++; result.KeyCount <= MaxStatusChanges {
			result.Changes = append(result.Changes, describeChange(change))
		}
	})
	if err != nil {
		return StageResult{Changes: []Change{}}, err
	}
	return result, nil
}

// DeletePrefix stages the deletion of every key that starts with prefix, and returns their number. If
// there is none, it returns ErrKeyNotFound. A prefix that selects more than it names, as "lab/1" selects
// "lab/17/a", is ErrInvalid.
func (r *Repository) DeletePrefix(ctx context.Context, prefix string) (keyCount int64, err error) {
	return r.DeletePrefixes(ctx, []string{prefix})
}

// DeletePrefixes is DeletePrefix for several prefixes in one step. If one of them selects no key, it
// stages nothing.
func (r *Repository) DeletePrefixes(ctx context.Context, prefixes []string) (keyCount int64, err error) {
	result, err := r.StageDeletions(ctx, prefixes)
	return result.KeyCount, err
}

// StageDeletions is DeletePrefixes with a result that lists the deleted keys.
func (r *Repository) StageDeletions(ctx context.Context, prefixes []string) (StageResult, error) {
	return describeStaging(func(report func(tree.Change)) error { return r.worktree.StageDeletions(ctx, prefixes, report) })
}

// Restore stages the changes that give the selected keys the state that they have at revision, and
// returns the number of changes. It selects each of keys, and every key that starts with one of
// prefixes. A key that exists neither at revision nor in the staged state is ErrKeyNotFound. Prefixes are
// checked as in DeletePrefix.
func (r *Repository) Restore(ctx context.Context, revision string, keys, prefixes []string) (changeCount int64, err error) {
	result, err := r.StageRestore(ctx, revision, keys, prefixes)
	return result.KeyCount, err
}

// StageRestore is Restore with a result that lists the changes.
func (r *Repository) StageRestore(ctx context.Context, revision string, keys, prefixes []string) (StageResult, error) {
	return describeStaging(func(report func(tree.Change)) error {
		return r.worktree.StageRestore(ctx, revision, keys, prefixes, report)
	})
}
