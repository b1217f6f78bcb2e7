package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// copyResult is the result of copyClosures.
type copyResult struct {
	// closureSlices has the target's closure slice of each root whose closure it now has, and causes says why it lacks
	// each of the others.
	closureSlices map[lengthlog.ID]*closureSlice
	causes        map[lengthlog.ID]error
	// sliceCount is the number of slices that were written.
	sliceCount int
}

var errNoCopy = errors.New("neither a server nor this clone has an intact copy")

// copyClosures gives target the closures of roots. It copies whole slices wherever a server has them,
// and writes the other commits object by object. It moves no ref.
func (s *step) copyClosures(ctx context.Context, target *replica, roots []reference) (copyResult, error) {
	result := copyResult{closureSlices: map[lengthlog.ID]*closureSlice{}, causes: map[lengthlog.ID]error{}}
	isRebuilt := map[lengthlog.ID]bool{}
	for {
		plan, err := newCopyPlan(ctx, target, roots)
		if err != nil {
			return result, err
		}
		copier := &sliceCopier{step: s, plan: plan, parts: map[sourceSlice]lengthlog.Slice{}}
		err = copier.copyNodes(ctx, plan.sortNodes(roots))
		result.sliceCount += copier.sliceCount
		if errors.Is(err, errUncopyable) {
			continue // plan again, without the slices that are now in uncopyable
		} else if err != nil {
			return result, err
		}

		roots = slices.DeleteFunc(slices.Clone(roots), func(root reference) bool {
			found := plan.getClosureSlice(root.Commit)
			if found != nil {
				result.closureSlices[root.Commit] = found
			}
			return found != nil
		})
		// Rebuild the commits that no slice can supply. The next plan can then copy the slices that depend on them.
		isSettled := func(next reference) bool { return next.hash.IsZero() || isRebuilt[next.Commit] }
		pending := slices.DeleteFunc(slices.Clone(plan.unavailable), isSettled)
		if len(pending) == 0 {
			pending = slices.DeleteFunc(plan.listSeparableCommits(), isSettled)
		}
		if len(pending) == 0 {
			for _, root := range roots {
				result.causes[root.Commit] = cmp.Or(result.causes[root.Commit], errNoCopy)
			}
			return result, nil
		}
		for _, next := range pending {
			isRebuilt[next.Commit] = true
			if err := s.rebuildCommit(ctx, target, next.hash); remote.IsUnavailable(err) {
				result.causes[next.Commit] = err
			} else if err != nil {
				return result, err
			} else {
				result.sliceCount++
			}
		}
	}
}
