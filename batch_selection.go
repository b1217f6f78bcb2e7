package bkv

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
)

// StageResult describes what one call changed in the staged state.
type StageResult struct {
	// KeyCount is the number of changed keys. Changes lists the first MaxStatusChanges of them.
	KeyCount int64    `json:"key_count"`
	Changes  []Change `json:"changes"`
}

// updateSelection is Update for an edit of the keys that the user selected by keys and prefixes. It holds
// the write lock during edit.
func (r *Repository) updateSelection(ctx context.Context, keys, prefixes []string,
	edit func(*Batch) error) (StageResult, error) {
	result := StageResult{Changes: []Change{}}
	err := r.Update(ctx, func(batch *Batch) error {
		if err := batch.lockHead(ctx); err != nil {
			return err
		}
		if err := edit(batch); err != nil {
			return err
		}
		batch.discardImports(ctx)
		guard := newPrefixGuard(keys, prefixes)
		for change, err := range r.diffTrees(ctx, batch.before.stagedTree, batch.after.stagedTree, "") {
			if err == nil {
				err = guard.checkKey(change.Key)
			}
			if err != nil {
				return err
			}
			if result.KeyCount++; result.KeyCount <= MaxStatusChanges {
				result.Changes = append(result.Changes, change)
			}
		}
		return guard.checkUnchangedNames(ctx, r.newStagedSnapshot(batch.after))
	})
	if err != nil {
		return StageResult{Changes: []Change{}}, err
	}
	return result, nil
}

// prefixGuard refuses a prefix that selects more than it names, as "lab/1" selects "lab/17/a". A prefix
// may still end inside the last name of its keys, as "runs/2025-" does in "runs/2025-01.csv".
type prefixGuard struct {
	// namedKeys is ascending.
	namedKeys []string
	// openPrefixes are those that do not end in "/".
	openPrefixes []openPrefix
}

type openPrefix struct {
	text string
	// isWholeName is set once the prefix has been seen as a key or as a directory.
	isWholeName bool
	// longerNameKey is the latest key in which the prefix ends inside a name.
	longerNameKey string
}

func newPrefixGuard(keys, prefixes []string) *prefixGuard {
	guard := &prefixGuard{namedKeys: slices.Sorted(slices.Values(keys))}
	for _, prefix := range tree.ReducePrefixes(prefixes) {
		if prefix != "" && !strings.HasSuffix(prefix, "/") {
			guard.openPrefixes = append(guard.openPrefixes, openPrefix{text: prefix})
		}
	}
	return guard
}

// checkKey is called with each changed key. A named key is selected on purpose, but still shows that a prefix is a whole name.
func (g *prefixGuard) checkKey(key string) error {
	_, isNamed := slices.BinarySearch(g.namedKeys, key)
	for index := range g.openPrefixes {
		prefix := &g.openPrefixes[index]
		suffix, isSelected := strings.CutPrefix(key, prefix.text)
		if !isSelected {
			continue
		}
		if suffix == "" || suffix[0] == '/' {
			prefix.isWholeName = true
		} else if isNamed {
			continue
		} else {
			prefix.longerNameKey = key
		}
		if prefix.longerNameKey != "" && (prefix.isWholeName || strings.Contains(suffix, "/")) {
			return failure.Errorf(ErrInvalid, `the prefix must end in "/", because %q also selects the key %q; use %q`,
				prefix.text, prefix.longerNameKey, prefix.text+"/")
		}
	}
	return nil
}

// checkUnchangedNames follows checkKey. It refuses a prefix that has selected a longer name, and is a key or a directory in staged.
func (g *prefixGuard) checkUnchangedNames(ctx context.Context, staged *Snapshot) error {
	for _, prefix := range g.openPrefixes {
		if prefix.longerNameKey == "" {
			continue
		}
		for _, name := range []string{prefix.text, prefix.text + "/"} {
			for entry, err := range staged.scanEntries(ctx, name) {
				if err == nil && (string(entry.Key) == name || name != prefix.text) {
					err = g.checkKey(string(entry.Key))
				}
				if err != nil {
					return err
				}
				break
			}
		}
	}
	return nil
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
	convertToDeletion := func(entry tree.Entry) tree.Entry { return tree.Entry{Key: entry.Key} }
	return r.updateSelection(ctx, nil, prefixes, func(batch *Batch) error {
		if err := r.checkPrefixesExist(ctx, batch.after, prefixes); err != nil {
			return err
		}
		for _, prefix := range tree.ReducePrefixes(prefixes) {
			entries := r.newStagedSnapshot(batch.after).scanEntries(ctx, prefix)
			if err := batch.applyEdits(ctx, pipeline.Convert(entries, convertToDeletion)); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkPrefixesExist returns ErrKeyNotFound if one of prefixes selects no key in the staged state of head.
func (r *Repository) checkPrefixesExist(ctx context.Context, head headState, prefixes []string) error {
	for _, prefix := range prefixes {
		err := failure.Errorf(ErrKeyNotFound, "no key starts with %q on branch %s", prefix, head.Branch)
		for _, scanErr := range r.newStagedSnapshot(head).scanEntries(ctx, prefix) {
			err = scanErr
			break
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	return r.updateSelection(ctx, keys, prefixes, func(batch *Batch) (err error) {
		source := &Snapshot{repository: r, root: batch.after.tree}
		var sourceCommit Commit
		if revision == Staged {
			source.root = batch.after.stagedTree
		} else if revision != "HEAD" { // HEAD is the empty tree on a branch without commits
			if sourceCommit, err = r.readSourceCommit(ctx, revision); err != nil {
				return err
			}
			source.root = sourceCommit.Tree
		}
		for _, key := range keys {
			sourceRef, sourceErr := source.findValue(ctx, key)
			stagedRef, stagedErr := r.newStagedSnapshot(batch.after).findValue(ctx, key)
			for _, err := range []error{sourceErr, stagedErr} {
				if err != nil && !errors.Is(err, ErrKeyNotFound) {
					return err
				}
			}
			if sourceErr != nil && stagedErr != nil {
				return failure.Errorf(ErrKeyNotFound, "key %q exists neither at %s nor in the staged state", key, revision)
			}
			if sourceRef != stagedRef {
				_ = batch.addEdit(tree.Entry{Key: []byte(key), Value: sourceRef}) // Update returns the error
			}
		}
		for _, prefix := range tree.ReducePrefixes(prefixes) {
			for change, err := range tree.Diff(ctx, r.objects, batch.after.stagedTree, source.root, []byte(prefix)) {
				if err == nil {
					err = batch.addEdit(tree.Entry{Key: change.Key, Value: change.New})
				}
				if err != nil {
					return err
				}
			}
		}
		if err := batch.applyEdits(ctx, batch.sorter.Drain()); err != nil {
			return err
		}
		return r.objects.DownloadCopied(ctx, sourceCommit.Hash, batch.after.stagedTree, batch.before.stagedTree)
	})
}
