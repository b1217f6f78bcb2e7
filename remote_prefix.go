package bkv

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/refname"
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
		tracked, err := r.local.listRefs(tracking.GetPrefix(t.remote.Name))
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

// prepareSharedBranchPull makes the clone lazy before a pull of DefaultBranch, if the clone was limited to other branches and has never
// fetched that one. Such a clone belongs to one lab, and DefaultBranch has the values of every lab.
func (r *Repository) prepareSharedBranchPull(ctx context.Context, options PullOptions) (counters TransferCounters, _ error) {
	source, err := r.GetRemote(options.Remote)
	includesDefault := func(pattern string) bool { return refname.Match(pattern, DefaultBranch) }
	if err != nil || !includesDefault(options.Branch) || len(source.Branches) == 0 || slices.ContainsFunc(source.Branches, includesDefault) || r.objects.IsLazy() {
		return counters, err
	}
	if _, isFetched, err := r.store.GetRef(tracking.GetPrefix(source.Name) + DefaultBranch); isFetched || err != nil {
		return counters, err
	}
	if counters, err = r.convertToLazy(ctx, FetchOptions{Remote: options.Remote, Branches: []string{options.Branch}, Lazy: true}); err == nil {
		r.options.Remote.warn(fmt.Sprintf("this clone is limited to other branches, so it is now lazy, and downloads a value of %s only when it is read", DefaultBranch))
	}
	return counters, err
}
