package segment

import (
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
)

// maxDelayedCount is the number of items, from one with a manifest on, whose manifests are downloaded together.
const maxDelayedCount = 16384

// prefetchManifests yields items, each after a batch that has downloaded its manifests. getEntry returns the entry of an item in
// the tree of readers[side]. Items before the first manifest are not delayed.
func prefetchManifests[T any](ctx context.Context, items iter.Seq2[T, error], getEntry func(item T, side int) tree.Entry, readers ...*Reader) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var delayed []T
		var manifests []object.Hash
		yieldDelayed := func() bool {
			if len(manifests) > 0 {
				_ = readers[0].Prefetch(ctx, manifests) // Resolve reports a missing one
			}
			for _, item := range delayed {
				if !yield(item, nil) {
					return false
				}
			}
			delayed, manifests = delayed[:0], nil
			return true
		}
		for item, err := range items {
			for side := 0; side < len(readers) && err == nil; side++ {
				var isSegmented bool
				entry := getEntry(item, side)
				if isSegmented, err = readers[side].hasSegments(ctx, entry); isSegmented {
					manifests = append(manifests, entry.Value.Hash)
				}
			}
			if err != nil {
				_ = yieldDelayed() && yield(item, err)
				return
			} else if delayed = append(delayed, item); (len(manifests) == 0 || len(delayed) == maxDelayedCount) && !yieldDelayed() {
				return
			}
		}
		yieldDelayed()
	}
}

// PrefetchManifests yields entries, and downloads the manifests among them in batches.
func (r *Reader) PrefetchManifests(ctx context.Context, entries iter.Seq2[tree.Entry, error]) iter.Seq2[tree.Entry, error] {
	return prefetchManifests(ctx, entries, func(entry tree.Entry, _ int) tree.Entry { return entry }, r)
}

// IsContentChange reports whether change is neither that of a segment, nor only one between a content and its manifest.
func IsContentChange(change tree.Change) bool {
	return !IsKey(change.Key) && !AreEquivalent(change.Old, change.New)
}

// ResolveChanges yields the content changes among changes, with the results of Resolve as their values.
func ResolveChanges(ctx context.Context, changes iter.Seq2[tree.Change, error], oldReader, newReader *Reader) iter.Seq2[tree.Change, error] {
	getEntry := func(change tree.Change, side int) tree.Entry {
		if side == 0 {
			return tree.Entry{Key: change.Key, Value: change.Old}
		}
		return tree.Entry{Key: change.Key, Value: change.New}
	}
	return func(yield func(tree.Change, error) bool) {
		for change, err := range prefetchManifests(ctx, pipeline.Filter(changes, IsContentChange), getEntry, oldReader, newReader) {
			if err == nil {
				change.Old, err = oldReader.Resolve(ctx, getEntry(change, 0))
			}
			if err == nil {
				change.New, err = newReader.Resolve(ctx, getEntry(change, 1))
			}
			if !yield(change, err) || err != nil {
				return
			}
		}
	}
}

// Diff is tree.Diff with ResolveChanges.
func Diff(ctx context.Context, oldReader, newReader *Reader, prefix string) iter.Seq2[tree.Change, error] {
	return ResolveChanges(ctx, tree.Diff(ctx, newReader.Reader, oldReader.root, newReader.root, []byte(prefix)), oldReader, newReader)
}
