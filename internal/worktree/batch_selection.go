package worktree

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
)

// updateSelection runs edit under the write lock, and passes each change to report. keys and prefixes are the user's selection.
// It fails if a prefix has selected more than it names.
func (w *Worktree) updateSelection(ctx context.Context, keys, prefixes []string, report func(tree.Change), edit func(*Batch) error) error {
	return w.updateLocked(ctx, func(batch *Batch) error {
		if err := edit(batch); err != nil {
			return err
		}
		batch.discardImports(ctx)
		guard := newPrefixGuard(keys, prefixes)
		for change, err := range tree.Diff(ctx, w.Objects, batch.before.StagedTree, batch.after.StagedTree, nil) {
			if err == nil && segment.IsKey(change.Key) {
				continue
			} else if err == nil {
				err = guard.checkKey(string(change.Key))
			}
			if err != nil {
				return err
			}
			report(change)
		}
		return guard.checkUnchangedNames(ctx, w.NewStagedSnapshot(batch.after))
	})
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
			return failure.Errorf(failure.ErrInvalid, `the prefix must end in "/", because %q also selects the key %q; use %q`,
				prefix.text, prefix.longerNameKey, prefix.text+"/")
		}
	}
	return nil
}

// checkUnchangedNames is called after the last checkKey. It refuses a prefix that has selected a longer name, if that prefix is
// also the whole name of an unchanged key or directory in staged.
func (g *prefixGuard) checkUnchangedNames(ctx context.Context, staged *repo.Snapshot) error {
	for _, prefix := range g.openPrefixes {
		if prefix.longerNameKey == "" {
			continue
		}
		for _, name := range []string{prefix.text, prefix.text + "/"} {
			entry, found, err := pipeline.FindFirst(staged.ScanEntries(ctx, name))
			if found && (string(entry.Key) == name || name != prefix.text) {
				err = g.checkKey(string(entry.Key))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// StageDeletions implements the method of package bkv that has the same name.
func (w *Worktree) StageDeletions(ctx context.Context, prefixes []string, report func(tree.Change)) error {
	convertToDeletion := func(entry tree.Entry) tree.Entry { return tree.Entry{Key: entry.Key} }
	return w.updateSelection(ctx, nil, prefixes, report, func(batch *Batch) error {
		if err := w.checkPrefixesExist(ctx, batch.after, prefixes); err != nil {
			return err
		}
		for _, prefix := range tree.ReducePrefixes(prefixes) {
			entries := segment.Scan(ctx, w.Objects, batch.after.StagedTree, prefix)
			if err := batch.applyEdits(ctx, pipeline.Convert(entries, convertToDeletion)); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkPrefixesExist returns ErrKeyNotFound if one of prefixes selects no key in the staged state of head.
func (w *Worktree) checkPrefixesExist(ctx context.Context, head repo.Head, prefixes []string) error {
	for _, prefix := range prefixes {
		if _, found, err := pipeline.FindFirst(segment.Scan(ctx, w.Objects, head.StagedTree, prefix)); !found {
			return cmp.Or(err, failure.Errorf(failure.ErrKeyNotFound, "no key starts with %q on branch %s", prefix, head.Branch))
		}
	}
	return nil
}

// StageRestore implements the method of package bkv that has the same name.
func (w *Worktree) StageRestore(ctx context.Context, revision string, keys, prefixes []string, report func(tree.Change)) error {
	return w.updateSelection(ctx, keys, prefixes, report, func(batch *Batch) (err error) {
		source := &repo.Snapshot{Objects: w.Objects, Root: batch.after.Tree}
		var sourceCommit repo.Commit
		if revision == "" {
			source.Root = batch.after.StagedTree
		} else if revision != "HEAD" { // HEAD is the empty tree on a branch without commits
			if sourceCommit, err = w.ReadSourceCommit(ctx, revision); err != nil {
				return err
			}
			source.Root = sourceCommit.Tree
		}
		for _, key := range keys {
			if err := segment.CheckUserKey(key); err != nil {
				return err
			}
			sourceRef, sourceErr := source.FindValue(ctx, key)
			stagedRef, stagedErr := w.NewStagedSnapshot(batch.after).FindValue(ctx, key)
			for _, err := range []error{sourceErr, stagedErr} {
				if err != nil && !errors.Is(err, failure.ErrKeyNotFound) {
					return err
				}
			}
			if sourceErr != nil && stagedErr != nil {
				return failure.Errorf(failure.ErrKeyNotFound, "key %q exists neither at %s nor in the staged state", key, revision)
			}
			if sourceRef != stagedRef {
				_ = batch.AddEdit(tree.Entry{Key: []byte(key), Value: sourceRef}) // Update returns the error
			}
			if sourceRef.Size == segment.ManifestSize || stagedRef.Size == segment.ManifestSize {
				if err := segment.Replace(ctx, w.Objects, batch.after.StagedTree, source.Root, key, batch.AddEdit); err != nil {
					return err
				}
			}
		}
		for _, prefix := range tree.ReducePrefixes(prefixes) {
			for change, err := range tree.Diff(ctx, w.Objects, batch.after.StagedTree, source.Root, []byte(prefix)) {
				if err == nil && segment.IsSelected(change.Key, prefix) {
					err = batch.AddEdit(tree.Entry{Key: change.Key, Value: change.New})
				}
				if err != nil {
					return err
				}
			}
		}
		if err := batch.applyEdits(ctx, batch.sorter.Drain()); err != nil {
			return err
		}
		return w.Objects.DownloadCopied(ctx, sourceCommit.Hash, batch.after.StagedTree, batch.before.StagedTree)
	})
}
