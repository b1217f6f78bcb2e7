package graph

import (
	"cmp"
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

// WithOwnChanges lets merge bases rely on selectUnpublished, which returns those of commits that no remote has had. It returns g, whose
// forks do not inherit this.
func (g *Graph) WithOwnChanges(selectUnpublished func(ctx context.Context, commits []object.Hash) ([]object.Hash, error)) *Graph {
	g.selectUnpublished = selectUnpublished
	return g
}

// RecordUnpublished precedes the publication of the commits that heads add to known. It stores that the unpublished ones are no
// ancestors of the gaps, which no later query could tell. It reads no commit unless a gap has unknown parents.
func (g *Graph) RecordUnpublished(ctx context.Context, heads, known []object.Hash) error {
	entries, err := g.losses.ListEntries()
	for _, gap := range entries {
		if err != nil || !hasUnknownParents(gap) || g.selectUnpublished == nil {
			continue
		}
		var commits []object.Hash
		if commits, err = g.listPossibleAncestors(ctx, gap, heads, known); err == nil {
			commits, err = g.selectUnpublished(ctx, commits)
		}
		var newer []loss.Entry
		isNewer := map[object.Hash]bool{}
		for index := 0; err == nil && index < len(commits); index++ {
			var commit *unindexedCommit
			if commit, err = g.readCommit(ctx, commits[index]); err != nil {
				break
			}
			// A descendant of a newer commit needs no entry. Another clone may have published an equal merge.
			isNewer[commit.hash] = slices.ContainsFunc(commit.parents, func(parent object.Hash) bool { return isNewer[parent] })
			if !isNewer[commit.hash] && len(commit.parents) < 2 {
				isNewer[commit.hash], newer = true, append(newer, loss.Entry{Commit: commit.hash, Object: gap.Object, IsNewer: true})
			}
		}
		err = cmp.Or(err, g.losses.Add(newer...))
	}
	return err
}

func hasUnknownParents(gap loss.Entry) bool {
	return gap.IsGap() && !gap.IsLocal && gap.Witness != gap.Object
}

// listPossibleAncestors returns the commits that heads add to bases, parents first, except those that descend from gap or from a newer commit.
func (g *Graph) listPossibleAncestors(ctx context.Context, gap loss.Entry, heads, bases []object.Hash) ([]object.Hash, error) {
	commits, _, err := g.ListNew(ctx, heads, bases)
	entries, _ := g.losses.ListEntries() // The caller has read gap from them.
	for _, entry := range entries {
		if newer := cmp.Or(entry.Commit, entry.Object); entry.Object == gap.Object && (entry.IsNewer || (entry.IsGap() && g.Contains(newer))) {
			commits = slices.DeleteFunc(commits, func(commit object.Hash) bool {
				isNewer, _ := g.IsAncestor(ctx, newer, commit) // A failure keeps the commit.
				return isNewer
			})
		}
	}
	return commits, err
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
		if !hasUnknownParents(gap) || gap.MaxGeneration < int64(found.minGeneration) {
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
	if len(bases) != 1 || g.selectUnpublished == nil {
		return true, nil
	}
	commits, err := g.listPossibleAncestors(ctx, gap, others, bases)
	if err != nil {
		return true, err
	}
	unpublished, err := g.selectUnpublished(ctx, commits)
	return len(unpublished) < len(commits), err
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
