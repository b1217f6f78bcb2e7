package worktree

import (
	"context"
	"errors"
	"maps"
	"math"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// An import under lazy.WithoutDownloads skips each file that needs an object which the clone lacks, and takes the others.

// needsDownload reports whether err shows an object that ctx forbids this lazy clone to download.
func (w *Worktree) needsDownload(ctx context.Context, err error) bool {
	return errors.Is(err, object.ErrMissing) && lazy.IsWithoutDownloads(ctx) && w.Objects.IsLazy()
}

// mayBeAcceptedLoss reports whether err shows a missing object, on a remote that has accepted a loss.
func (w *Worktree) mayBeAcceptedLoss(err error) bool {
	return errors.Is(err, object.ErrMissing) && !w.Graph.GetLosses().IsEmpty()
}

// getLocalValues is tree.GetMany, with the value of fallback for each key whose nodes need a download, or are lost.
func (w *Worktree) getLocalValues(ctx context.Context, root Hash, keys []string, fallback map[string]value.Ref) (map[string]value.Ref, error) {
	values, err := tree.GetMany(ctx, w.Objects, root, keys)
	if !w.needsDownload(ctx, err) && !w.mayBeAcceptedLoss(err) {
		return values, err
	}
	values = map[string]value.Ref{}
	if len(keys) <= 1 {
		for _, key := range keys {
			values[key] = fallback[key]
		}
		return values, nil
	}
	for _, half := range [][]string{keys[:len(keys)/2], keys[len(keys)/2:]} {
		found, err := w.getLocalValues(ctx, root, half, fallback)
		if err != nil {
			return nil, err
		}
		maps.Copy(values, found)
	}
	return values, nil
}

// hasLocalNodes reports whether key and its segments can be read and changed without a download.
func (d *directoryImporter) hasLocalNodes(ctx context.Context, key string) (bool, error) {
	err := d.worktree.readPrefixNodes(ctx, d.target.Root, key, math.MaxInt64)
	if d.worktree.needsDownload(ctx, err) {
		return false, nil
	}
	return true, err
}

// readPrefixNodes reads the nodes that a change of the keys with prefix needs, for at most maxKeyCount keys.
func (w *Worktree) readPrefixNodes(ctx context.Context, root Hash, prefix string, maxKeyCount int64) error {
	for _, err := range tree.Scan(ctx, w.Objects, root, []byte(prefix)) {
		if err != nil {
			return err
		} else if maxKeyCount--; maxKeyCount <= 0 {
			break
		}
	}
	return tree.ReadNeighbors(ctx, w.Objects, root, prefix)
}

// PrefetchKeys implements the method of package bkv that has the same name.
func (w *Worktree) PrefetchKeys(ctx context.Context, prefix string, maxKeyCount int64) error {
	head, err := w.ReadHead(ctx)
	if err != nil || !w.Objects.IsLazy() {
		return err
	}
	// The nodes of the previous root are still local unless a collection has freed them, which keeps those that the head shares.
	previous, found := w.prefetchedRoots.Load(prefix)
	isComplete := found
	if found && previous != head.StagedTree {
		changeCount := int64(0)
		for _, err := range tree.Diff(lazy.WithoutDownloads(ctx), w.Objects, previous.(Hash), head.StagedTree, []byte(prefix)) {
			if changeCount++; err != nil || changeCount > maxKeyCount {
				isComplete = false
				break
			}
		}
	}
	if isComplete {
		err = tree.ReadNeighbors(ctx, w.Objects, head.StagedTree, prefix)
	} else {
		err = w.readPrefixNodes(ctx, head.StagedTree, prefix, maxKeyCount)
	}
	if err != nil {
		return err
	}
	w.prefetchedRoots.Store(prefix, head.StagedTree)
	return w.Store.Flush()
}

func newUnavailableOutcome(file tree.Entry) fileOutcome {
	return fileOutcome{file: file, skipCause: filetree.SkipUnavailable, skipReason: filetree.ErrUnavailable.Error()}
}
