package bkv

import (
	"context"
	"io"
	"slices"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// prefixBatchSize is the number of values that a lazy clone downloads at once for offline use.
const prefixBatchSize = 8192

// downloadPrefixes makes a lazy clone hold the keys with options.Prefixes at refs, at the current branch's
// head and in the staged state. Without options.Branches it adds every tracking ref of the remote.
func (t *transfer) downloadPrefixes(ctx context.Context, refs []RemoteRef, options FetchOptions) error {
	r := t.repository
	if len(options.Prefixes) == 0 || !r.isLazy() {
		return nil
	}
	if len(options.Branches) == 0 {
		tracked, err := r.listRefs(getTrackingPrefix(t.remote.Name))
		if err != nil {
			return err
		}
		for _, ref := range tracked {
			refs = append(refs, RemoteRef{Name: ref.Name, Commit: ref.Commit})
		}
	}
	head, err := r.readHead(ctx)
	if err != nil {
		return err
	}
	roots := []Hash{head.tree, head.stagedTree}
	for _, ref := range refs {
		root, err := r.readTree(ctx, ref.Commit)
		if err != nil {
			return err
		}
		roots = append(roots, root)
	}
	slices.SortFunc(roots, Hash.Compare)
	for _, root := range slices.Compact(roots) {
		for _, prefix := range tree.ReducePrefixes(options.Prefixes) {
			if err := r.downloadPrefix(ctx, root, prefix); err != nil {
				return err
			}
		}
	}
	return r.store.Flush()
}

// downloadPrefix downloads the objects that reading or changing the keys with prefix needs.
func (r *Repository) downloadPrefix(ctx context.Context, root Hash, prefix string) error {
	entries := tree.Scan(ctx, r.objects, root, []byte(prefix))
	for batch, err := range pipeline.Group(entries, prefixBatchSize, pipeline.CountOne) {
		if err != nil {
			return err
		}
		if err := staging.PrefetchValues(ctx, r.objects, batch); err != nil {
			return err
		}
		for _, entry := range batch {
			if entry.Value.Size > value.MaxBlobSize { // reading it downloads its chunks
				if err := value.Copy(ctx, io.Discard, r.objects, entry.Value); err != nil {
					return err
				}
			}
		}
	}
	return tree.ReadNeighbors(ctx, r.objects, root, prefix)
}
