package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// rebuildBatchSize is the number of commits that are looked up at once.
const rebuildBatchSize = 1024

// rebuildCommit writes a closure slice of head and of those of its ancestors that target lacks. It takes each
// object from the clone, or by hash from either server, so it needs no intact slice. That takes several
// round trips for each commit that the clone lacks. The commits in untrusted are written even if they have closure
// slices.
func (s *step) rebuildCommit(ctx context.Context, target *replica, head object.Hash, untrusted ...object.Hash) error {
	commits, dependencies, err := s.listLackedCommits(ctx, target, head, untrusted)
	if err != nil || len(commits) == 0 {
		return err
	}
	// Nothing is uploaded unless every object is available.
	for _, commit := range commits {
		if err := fetch.DownloadCommit(ctx, s.local.Reader, commit); err != nil {
			return err
		}
	}
	if err := upload.WriteCommits(ctx, target.server, s.local, commits, dependencies); err != nil {
		return err
	}
	return target.finishWrite(ctx)
}

// listLackedCommits returns the ancestors of head, inclusive, that target lacks, with parents first. It
// also returns their other parents, each with its closure slice.
func (s *step) listLackedCommits(ctx context.Context, target *replica, head object.Hash, untrusted []object.Hash,
) (commits []object.Hash, dependencies []lengthlog.Ref, err error) {
	closureSlices := map[object.Hash]*closureSlice{}
	for _, hash := range untrusted {
		closureSlices[hash] = nil
	}
	generations := map[object.Hash]int64{head: 0}
	for queue := []object.Hash{head}; len(queue) > 0; queue = queue[1:] {
		hash := queue[0]
		if _, isKnown := closureSlices[hash]; !isKnown {
			if err := s.lookUpAncestors(ctx, target, queue, closureSlices); err != nil {
				return nil, nil, err
			}
		}
		if found := closureSlices[hash]; found != nil {
			dependencies = append(dependencies, lengthlog.Ref{Head: hash, Slice: found.slice})
			continue
		}
		commit, err := object.ReadCommit(ctx, s.local.Reader, hash)
		if err != nil {
			return nil, nil, err
		}
		commits = append(commits, hash)
		generations[hash] = commit.Generation
		for _, parent := range commit.Parents {
			if _, isQueued := generations[parent]; !isQueued {
				generations[parent] = 0
				queue = append(queue, parent)
			}
		}
	}
	slices.SortStableFunc(commits, func(a, b object.Hash) int { return cmp.Compare(generations[a], generations[b]) })
	return commits, dependencies, nil
}

// lookUpAncestors adds to closureSlices the target's closure slice, or nil, for one batch of commits: the
// start of queue, and then those of its ancestors that the clone has.
func (s *step) lookUpAncestors(
	ctx context.Context, target *replica, queue []object.Hash, closureSlices map[object.Hash]*closureSlice,
) error {
	var batch []object.Hash
	var keys []lengthlog.ID
	for pending := slices.Clone(queue); len(pending) > 0 && len(batch) < rebuildBatchSize; pending = pending[1:] {
		hash := pending[0]
		if _, isKnown := closureSlices[hash]; isKnown {
			continue
		}
		closureSlices[hash] = nil
		batch = append(batch, hash)
		keys = append(keys, remote.GetCommitID(hash))
		if commit, err := object.ReadCommit(ctx, s.local.Store, hash); err == nil {
			pending = append(pending, commit.Parents...)
		}
	}
	found, err := target.findClosureSlices(ctx, keys)
	for index, hash := range batch {
		closureSlices[hash] = found[keys[index]]
	}
	return err
}
