package merge

import (
	"context"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// A base from a lab that never pulls lacks the whole history, so a replay would read all of that. But a replay computes its value from
// recent edits, and needs the others only to choose between that value and the fold. If those two are equal, the choice does not matter, and
// the cache ends the recursion of the fold.

// A divergence is long if it has more than minLongCommitCount commits, and minLongFactor times as many as each level of a fold reads.
// Neither affects a result, and tests lower both.
var minLongCommitCount, minLongFactor = 64, 2

// maxShortcutDepth bounds the levels that a merge folds instead of replaying, so that an empty cache costs a few replays.
const maxShortcutDepth = 4

// window has the commits of some members that are no ancestors of floor.
type window struct {
	*divergence
	floor object.Hash
}

// findWindow returns window number index of d, each of which reaches about twice as far back as the previous one. It returns nil unless d is
// long against that window.
func (m *merger) findWindow(ctx context.Context, d *divergence, index int) (*window, error) {
	for m.bases != nil && index >= len(d.windows) && !d.hasAllWindows {
		next, err := m.buildNextWindow(ctx, d)
		if err != nil {
			return nil, err
		} else if d.hasAllWindows = next == nil; next != nil {
			d.windows = append(d.windows, next)
		}
	}
	if index >= len(d.windows) {
		return nil, nil
	}
	return d.windows[index], nil
}

func (m *merger) buildNextWindow(ctx context.Context, d *divergence) (*window, error) {
	if isLong, err := m.exceedsCommitCount(ctx, d, minLongCommitCount); !isLong || err != nil {
		return nil, err
	}
	floor, candidates := object.Hash{}, d.members
	if len(d.windows) > 0 {
		candidates = []object.Hash{d.windows[len(d.windows)-1].floor}
	}
	for range 1 + 1<<len(d.windows) {
		if err := m.cache.readCommits(ctx, candidates); len(candidates) == 0 || err != nil {
			return nil, err
		}
		reference, err := m.selectReference(ctx, candidates)
		if err != nil {
			return nil, err
		}
		floor, candidates = reference.Others[0], m.cache.commits[reference.Others[0]].Parents
	}
	recent := graph.Range{Heads: d.members, Others: []object.Hash{floor}}
	count, err := m.indexedGraph.CountCommits(ctx, recent, math.MaxInt32)
	if err != nil {
		return nil, err
	} else if isLong, err := m.exceedsCommitCount(ctx, d, minLongFactor*count); !isLong || err != nil {
		return nil, err
	}
	steps, err := m.planBaseSteps(ctx, d.members)
	if err != nil {
		return nil, err
	}
	nestedCount := len(slices.DeleteFunc(slices.Clone(steps), func(inner step) bool { return len(inner.bases) < 2 }))
	if isLong, err := m.exceedsCommitCount(ctx, d, minLongFactor*count*(1+nestedCount)); !isLong || err != nil {
		return nil, err
	}
	next := &window{&divergence{members: d.members}, floor}
	return next, m.loadCommitsOfRange(ctx, next.divergence, recent)
}

func (m *merger) exceedsCommitCount(ctx context.Context, d *divergence, limit int) (bool, error) {
	commits, err := m.findDivergentRange(ctx, d)
	if err != nil {
		return false, err
	}
	count, err := m.getIndexedGraph().CountCommits(ctx, commits, limit)
	return count > limit, err
}

// predictReplay returns the value that replayEdits has for d unless it fails, or a conflict if it certainly fails. It reads only a window.
func (c *contentMerger) predictReplay(ctx context.Context, d *divergence, values []value.Ref) (_ value.Ref, isPredicted bool, _ error) {
	for index := 0; ; index++ {
		recent, err := c.merger.findWindow(ctx, d, index)
		if recent == nil || err != nil {
			return value.Ref{}, false, err
		}
		edits, err := c.listEdits(ctx, recent.divergence)
		if err != nil {
			return value.Ref{}, false, err
		}
		// A member that has the floor lacks no older edit, so no other member lacks fewer in the whole divergence either.
		start := recent.findFullestMember(edits)
		if hasFloor, err := c.merger.indexedGraph.IsAncestor(ctx, recent.floor, d.members[start]); err != nil {
			return value.Ref{}, false, err
		} else if hasFloor {
			merged, err := c.applyEdits(ctx, recent.divergence, values, edits, start)
			return merged, true, err
		}
	}
}
