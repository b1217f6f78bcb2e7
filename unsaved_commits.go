package bkv

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
)

// unknownCommitTime stands for the time of a commit that a lazy clone lacks. No commit is older.
var unknownCommitTime = time.Unix(0, 0).UTC()

// listUnsavedCommits returns the ancestors of head, inclusive, that none of state.SeenHeads contains. isComplete is false if a
// lazy clone may lack some of them.
func (r *localRepository) listUnsavedCommits(
	ctx context.Context, head Hash, state backend.SavedState,
) (unsaved []Hash, isComplete bool, err error) {
	saved := state.SeenHeads
	// ListNew does not search the history of a member of saved that is not indexed.
	isLazy := r.objects.IsLazy()
	if !isLazy || !slices.ContainsFunc(saved, func(hash Hash) bool { return !r.graph.Contains(hash) }) {
		unsaved, _, err = r.graph.ListNew(ctx, []Hash{head}, saved)
		if !isLazy || !errors.Is(err, object.ErrMissing) {
			return unsaved, true, err
		}
	}
	return r.listLocalUnsavedCommits(ctx, head, saved, state.DeferredAncestors)
}

// listLocalUnsavedCommits is listUnsavedCommits for a deferred history. It visits the local commits in descending order
// of generation. isComplete is false if an unsaved one has an absent parent that is not known to be saved.
func (r *localRepository) listLocalUnsavedCommits(
	ctx context.Context, head Hash, saved []Hash, deferredAncestors map[Hash]Hash,
) (unsaved []Hash, isComplete bool, err error) {
	var queue []repo.Commit
	isSaved, unsavedCount := map[Hash]bool{}, 0
	isAbsentSaved := map[Hash]bool{}
	enqueueCommits := func(hashes []Hash, areSaved bool) error {
		for _, hash := range hashes {
			wasSaved, isQueued := isSaved[hash]
			if isQueued {
				if areSaved && !wasSaved {
					isSaved[hash], unsavedCount = true, unsavedCount-1
				}
				continue
			}
			commit, err := r.core.LoadCommit(ctx, hash)
			if errors.Is(err, object.ErrMissing) {
				isAbsentSaved[hash] = isAbsentSaved[hash] || areSaved
				continue
			} else if err != nil {
				return err
			}
			index, _ := slices.BinarySearchFunc(queue, commit, func(a, b repo.Commit) int { return cmp.Compare(a.Generation, b.Generation) })
			if queue, isSaved[hash] = slices.Insert(queue, index, commit), areSaved; !areSaved {
				unsavedCount++
			}
		}
		return nil
	}
	err = errors.Join(enqueueCommits(saved, true), enqueueCommits([]Hash{head}, false))
	for err == nil && unsavedCount > 0 {
		commit := queue[len(queue)-1]
		if queue = queue[:len(queue)-1]; !isSaved[commit.Hash] {
			unsaved, unsavedCount = append(unsaved, commit.Hash), unsavedCount-1
		}
		if ancestor, found := deferredAncestors[commit.Hash]; found {
			commit.Parents = append(slices.Clip(commit.Parents), ancestor)
		}
		err = enqueueCommits(commit.Parents, isSaved[commit.Hash])
	}
	return unsaved, !slices.Contains(slices.Collect(maps.Values(isAbsentSaved)), false), err
}

// countDeferredUnsaved returns a lower bound on the number of ancestors of head, inclusive, that none of saved contains. head has
// an ancestor of every lower generation, so the bound is exact for a linear history.
func (r *localRepository) countDeferredUnsaved(ctx context.Context, head Hash, saved []Hash) (int, error) {
	commit, err := r.core.LoadCommit(ctx, head)
	count := commit.Generation
	for _, hash := range saved {
		savedCommit, err := r.core.LoadCommit(ctx, hash)
		if errors.Is(err, object.ErrMissing) {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		count = min(count, commit.Generation-savedCommit.Generation)
	}
	return int(count), err
}

// findOldestTime returns the earliest time at which one of commits can have been made, or zero if there is none.
func (r *localRepository) findOldestTime(ctx context.Context, commits []Hash) (oldest time.Time, err error) {
	isListed := make(map[Hash]bool, len(commits))
	for _, hash := range commits {
		isListed[hash] = true
	}
	for _, hash := range commits {
		commit, err := r.loadCommitOrGap(ctx, hash)
		if err == nil && commit.Time.IsZero() {
			if slices.ContainsFunc(commit.Parents, func(parent Hash) bool { return isListed[parent] }) {
				continue
			}
			commit.Time, err = r.findNewestTime(ctx, commit.Parents)
		}
		if err != nil {
			return oldest, err
		}
		if oldest.IsZero() || commit.Time.Before(oldest) {
			oldest = commit.Time
		}
	}
	return oldest, nil
}

// loadCommitOrGap is loadCommit. For a commit whose loss has been accepted, it returns no time, and its known ancestors as parents.
func (r *localRepository) loadCommitOrGap(ctx context.Context, hash Hash) (repo.Commit, error) {
	if gap, isGap := r.graph.GetLosses().FindGap(hash); isGap {
		return repo.Commit{Hash: hash, Parents: gap.Ancestors}, nil
	}
	return r.core.LoadCommit(ctx, hash)
}

// findNewestTime returns the latest time among parents. For a merge, which has no time, it uses that merge's parents.
func (r *localRepository) findNewestTime(ctx context.Context, parents []Hash) (time.Time, error) {
	newest, isVisited := unknownCommitTime, map[Hash]bool{}
	for queue := slices.Clone(parents); len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		}
		isVisited[queue[0]] = true
		switch commit, err := r.loadCommitOrGap(ctx, queue[0]); {
		case err != nil && !errors.Is(err, object.ErrMissing):
			return newest, err
		case commit.Time.IsZero():
			queue = append(queue, commit.Parents...)
		case commit.Time.After(newest):
			newest = commit.Time
		}
	}
	return newest, nil
}
