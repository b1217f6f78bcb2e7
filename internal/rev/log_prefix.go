package rev

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tree"
)

// filterByPrefixes applies LogFilter.Prefixes to commits. The commits of a task are compared concurrently, so that the
// downloads of a lazy clone overlap.
func (r *Resolver) filterByPrefixes(ctx context.Context, commits iter.Seq2[repo.Commit, error], prefixes []string) iter.Seq2[repo.Commit, error] {
	tasks := pipeline.Group(commits, CommitsPerTask, pipeline.CountOne)
	return pipeline.Flatten(pipeline.Map(ctx, tasks, func(ctx context.Context, commits []repo.Commit) (selected []repo.Commit, err error) {
		var allRoots []Hash
		parentRoots := make([][]Hash, len(commits))
		for index, commit := range commits {
			parents, _ := r.Graph.GetLosses().SkipGaps(commit.Parents)
			if len(parents) == 0 {
				parents = []Hash{{}}
			}
			parentRoots[index] = make([]Hash, len(parents))
			for position, parent := range parents {
				if parentRoots[index][position], err = r.ReadTree(ctx, parent); err != nil {
					return nil, err
				}
			}
			allRoots = append(append(allRoots, commit.Tree), parentRoots[index]...)
		}
		// Most comparisons end on the paths to the first and the last key of a prefix, which are read in batches.
		for index := 0; r.Objects.IsLazy() && index < 2*len(prefixes); index++ {
			if _, err := tree.GetInTrees(ctx, r.Objects, allRoots, []byte(prefixes[index/2]+[]string{"\x01", "\U0010ffff"}[index%2])); err != nil {
				return nil, err
			}
		}
		var group errgroup.Group
		isChanged := make([]bool, len(commits))
		for index, commit := range commits {
			group.Go(func() (err error) {
				for _, root := range parentRoots[index] {
					if isChanged[index], err = r.hasChange(ctx, root, commit.Tree, prefixes); err != nil || !isChanged[index] {
						break
					}
				}
				return err
			})
		}
		err = group.Wait()
		for index, commit := range commits {
			if isChanged[index] {
				selected = append(selected, commit)
			}
		}
		return selected, err
	}))
}

// hasChange reports whether two trees differ in a key that starts with one of prefixes.
func (r *Resolver) hasChange(ctx context.Context, oldRoot, newRoot Hash, prefixes []string) (bool, error) {
	for _, prefix := range prefixes {
		for _, err := range tree.Diff(ctx, r.Objects, oldRoot, newRoot, []byte(prefix)) {
			return true, err
		}
	}
	return false, nil
}
