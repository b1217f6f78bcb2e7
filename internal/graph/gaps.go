package graph

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
)

// A gap is a commit whose loss has been accepted. The graph gives it the ancestors of its loss.Entry as parents, and the
// lowest generation that they permit. Every ancestry that the graph reports is therefore true, but it may miss some.
//
// An index is valid only while its gaps are known and open, so their digest is part of its checksums. Without that, a gap would pass for
// an ordinary commit once its entry is lost, and in a release that knows no gaps.

// WithLosses makes g, which has not been used, cross the gaps in losses. It returns g.
func (g *Graph) WithLosses(losses *loss.Set) *Graph {
	g.losses = losses
	return g
}

// WithOwnChanges lets merge bases rely on areUnpublished, which reports whether no remote has had the commits that heads add
// to bases. It returns g, whose forks do not inherit this.
func (g *Graph) WithOwnChanges(areUnpublished func(ctx context.Context, heads, bases []object.Hash) (bool, error)) *Graph {
	g.areUnpublished = areUnpublished
	return g
}

// GetLosses returns the argument of WithLosses, or nil. g may be nil.
func (g *Graph) GetLosses() *loss.Set {
	if g == nil {
		return nil
	}
	return g.losses
}

// hasGap reports whether g may have a gap.
func (g *Graph) hasGap() bool {
	entries, err := g.losses.ListEntries()
	return err != nil || slices.ContainsFunc(entries, loss.Entry.IsGap)
}

// readCommitOrGap returns a gap with the generation 0. A reader that downloads adds to the losses when it fails.
func (g *Graph) readCommitOrGap(ctx context.Context, hash object.Hash) (commit *unindexedCommit, err error) {
	gap, isGap := g.losses.FindGap(hash)
	if !isGap {
		if commit, err = g.readCommit(ctx, hash); errors.Is(err, failure.ErrCorrupt) {
			gap, isGap = g.losses.FindGap(hash)
		}
	}
	if isGap {
		return &unindexedCommit{hash: hash, parents: gap.Ancestors}, nil
	}
	return commit, err
}

// setGapGenerations sets the generations of gaps, also in generations. It leaves a wrong one in a cycle.
func setGapGenerations(gaps map[object.Hash]*unindexedCommit, generations map[object.Hash]uint32) {
	var setGeneration func(gap *unindexedCommit)
	setGeneration = func(gap *unindexedCommit) {
		if gap == nil || gap.generation != 0 {
			return
		}
		gap.generation = 1
		for _, parent := range gap.parents {
			setGeneration(gaps[parent])
			gap.generation = max(gap.generation, generations[parent]+1)
		}
		generations[gap.hash] = gap.generation
	}
	for _, gap := range gaps {
		setGeneration(gap)
	}
}

// runAcrossGaps runs query, whose walker can cross a gap only within the index. If that may explain a failure, it repeats
// query on a fork that has indexed heads.
func runAcrossGaps[T any](ctx context.Context, g *Graph, heads []object.Hash, query func(*Graph) (T, error)) (T, error) {
	result, err := query(g)
	if !errors.Is(err, failure.ErrCorrupt) || g.losses.IsEmpty() {
		return result, err
	}
	fork := g.Fork(g.reader)
	if err := fork.Add(ctx, heads...); err != nil {
		return result, err
	}
	return query(fork)
}

// checkMergeBases fails if an unknown parent of a gap could give lefts and rights other merge bases than those found.
func (g *Graph) checkMergeBases(ctx context.Context, lefts, rights []object.Hash, found mergeBases) error {
	entries, err := g.losses.ListEntries()
	if err != nil {
		return err
	}
	for _, gap := range entries {
		if !gap.IsGap() || gap.IsLocal || gap.MaxGeneration < int64(found.minGeneration) || gap.Witness == gap.Object {
			continue
		}
		for _, sides := range [][2][]object.Hash{{lefts, rights}, {rights, lefts}} {
			if isAffected, err := g.mayChangeBases(ctx, gap, sides[0], sides[1], found.commits); err != nil {
				return err
			} else if isAffected {
				return failure.Errorf(failure.ErrCorrupt, "the merge base is unknown, because commit %s is lost with the list of its parents; "+
					"copy the changes with `bkv cherry-pick` or `bkv restore`", gap.Object)
			}
		}
	}
	return nil
}

// mayChangeBases reports whether gap is in the history of heads, and may hide that they include more of others than bases.
func (g *Graph) mayChangeBases(ctx context.Context, gap loss.Entry, heads, others, bases []object.Hash) (bool, error) {
	if len(bases) == 1 && slices.Equal(others, bases) {
		return false, nil // a fast-forward
	}
	if count, err := g.countDescendants(ctx, gap.Object, heads); count == 0 || err != nil {
		return false, err
	}
	if !gap.Witness.IsZero() {
		if count, err := g.countDescendants(ctx, gap.Witness, heads); count > 0 || err != nil {
			return false, err
		}
	}
	count, err := g.countDescendants(ctx, gap.Object, bases)
	if err != nil || (count > 0 && count == len(bases)) {
		return false, err
	}
	if len(bases) != 1 || g.areUnpublished == nil {
		return true, nil
	}
	areUnpublished, err := g.areUnpublished(ctx, others, bases)
	return !areUnpublished, err
}

// countDescendants returns the number of commits for which IsAncestor(ancestor) returns true.
func (g *Graph) countDescendants(ctx context.Context, ancestor object.Hash, commits []object.Hash) (count int, err error) {
	for _, commit := range commits {
		if isAncestor, err := g.IsAncestor(ctx, ancestor, commit); err != nil {
			return 0, err
		} else if isAncestor {
			count++
		}
	}
	return count, nil
}
