package upload

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/tree"
)

// maxParallelRelayCount bounds the commits whose nodes a lazy clone downloads at once.
const maxParallelRelayCount = 32

// prefetchRelayed downloads the new nodes of those of commits whose trees a lazy clone lacks. It sends
// such commits to a server that is behind, and the ordered walk would wait for one node after another.
func prefetchRelayed(ctx context.Context, local remote.Local, commits []object.Hash) error {
	if !local.IsLazy || len(commits) < 2 {
		return nil
	}
	var relayed, roots []object.Hash
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, local.Reader, hash)
		if err != nil {
			return err
		}
		if commit.Tree != tree.EmptyRoot && !local.Has(commit.Tree) {
			relayed, roots = append(relayed, hash), append(roots, commit.Tree)
		}
	}
	// A commit that has the tree of a parent does not need its root, which may be lost.
	if err := local.Reader.Prefetch(ctx, roots); err != nil && !remote.IsUnavailable(err) {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRelayCount)
	for _, hash := range relayed {
		group.Go(func() error {
			return remote.WalkCommit(ctx, local.Reader, hash, func(object.Hash, object.Kind) error { return nil })
		})
	}
	return group.Wait()
}
