package bkv

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/tree"
)

// downloadPrefixes makes a lazy clone hold the keys with options.Prefixes at refs, at the current branch's
// head and in the staged state. Without options.Branches it adds every tracking ref of the remote.
func (t *transfer) downloadPrefixes(ctx context.Context, refs []RemoteRef, options FetchOptions) error {
	r := t.repository
	if len(options.Prefixes) == 0 || !r.objects.IsLazy() {
		return nil
	}
	if len(options.Branches) == 0 {
		tracked, err := r.listRefs(tracking.GetPrefix(t.remote.Name))
		if err != nil {
			return err
		}
		for _, ref := range tracked {
			refs = append(refs, RemoteRef{Name: ref.Name, Commit: ref.Commit})
		}
	}
	head, err := r.core.ReadHead(ctx)
	if err != nil {
		return err
	}
	roots := []Hash{head.Tree, head.StagedTree}
	for _, ref := range refs {
		root, err := r.core.ReadTree(ctx, ref.Commit)
		if err != nil {
			return err
		}
		roots = append(roots, root)
	}
	slices.SortFunc(roots, Hash.Compare)
	for _, root := range slices.Compact(roots) {
		// An import merges a file with its changed key under the stored rules.
		for _, prefix := range tree.ReducePrefixes(append([]string{RulesKey}, options.Prefixes...)) {
			if err := r.objects.DownloadPrefix(ctx, root, prefix); err != nil {
				return err
			}
		}
	}
	return r.store.Flush()
}
