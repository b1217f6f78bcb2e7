package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// step merges one head into the result of the steps before it.
type step struct {
	head object.Hash
	// bases are the best common ancestors of head and the earlier heads, in hash order.
	bases []object.Hash
}

// planSteps drops the heads that are ancestors of others, orders the rest canonically, and reads
// every commit that the steps name.
//
// The head with the most bases against the others comes first. That is the branch into which the
// others were merged before, and starting there leaves each of them with a single base.
func (m *merger) planSteps(ctx context.Context, heads []object.Hash) ([]step, error) {
	heads = slices.Compact(slices.SortedFunc(slices.Values(heads), object.Hash.Compare))
	pending, err := m.findBasesAgainstOthers(ctx, heads)
	if err != nil {
		return nil, err
	}
	isAncestor := func(candidate step) bool { return slices.Contains(candidate.bases, candidate.head) }
	if pending = slices.DeleteFunc(pending, isAncestor); len(pending) < len(heads) {
		// A dropped head must not affect the order.
		heads = heads[:0]
		for _, kept := range pending {
			heads = append(heads, kept.head)
		}
		if pending, err = m.findBasesAgainstOthers(ctx, heads); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(pending, func(a, b step) int { return cmp.Compare(len(b.bases), len(a.bases)) })

	var steps []step
	var merged, commits []object.Hash
	for len(pending) > 0 {
		index, bases, err := m.selectNextStep(ctx, merged, pending)
		if err != nil {
			return nil, err
		}
		steps, merged = append(steps, step{pending[index].head, bases}), append(merged, pending[index].head)
		commits = append(commits, bases...)
		pending = slices.Delete(pending, index, index+1)
	}
	return steps, m.readCommits(ctx, append(commits, merged...))
}

// findBasesAgainstOthers pairs each head with its bases against all the other heads.
func (m *merger) findBasesAgainstOthers(ctx context.Context, heads []object.Hash) ([]step, error) {
	steps := make([]step, len(heads))
	for index, head := range heads {
		steps[index].head = head
	}
	if len(heads) < 2 {
		return steps, nil
	}
	if len(heads) == 2 {
		bases, err := m.graph.FindMergeBases(ctx, heads[0], heads[1])
		steps[0].bases, steps[1].bases = bases, bases
		return steps, err
	}
	if err := m.readCommits(ctx, heads); err != nil {
		return nil, err
	}
	return steps, runConcurrently(ctx, len(heads), func(ctx context.Context, index int) (err error) {
		steps[index].bases, err = m.graph.FindMergeBasesOfSets(ctx, heads[index:index+1], slices.Concat(heads[:index], heads[index+1:]))
		return err
	})
}

// selectNextStep returns the index of the first pending head that is related to a merged one, and
// its bases; otherwise 0 and no bases.
func (m *merger) selectNextStep(ctx context.Context, merged []object.Hash, pending []step) (int, []object.Hash, error) {
	if len(merged) == 0 {
		return 0, nil, nil
	}
	if len(pending) == 1 {
		return 0, pending[0].bases, nil
	}
	for index, candidate := range pending {
		if len(candidate.bases) == 0 {
			break
		}
		bases, err := m.graph.FindMergeBasesOfSets(ctx, merged, []object.Hash{candidate.head})
		if err != nil || len(bases) > 0 {
			return index, bases, err
		}
	}
	return 0, nil, nil
}

func (m *merger) checkRelated(steps []step) error {
	index := slices.IndexFunc(steps[1:], func(s step) bool { return len(s.bases) == 0 })
	if index < 0 || m.options.AllowUnrelated {
		return nil
	}
	unrelated := steps[1+index].head
	if unrelated == m.ours {
		unrelated = steps[0].head
	}
	return failure.Errorf(failure.ErrInvalid, "refusing to merge unrelated histories: %s has no common ancestor with another head; "+
		"`bkv merge --allow-unrelated-histories` merges them", m.getName(unrelated))
}

// prefetchSteps downloads, in a few batches, the nodes that the steps would otherwise miss one step
// after another. A single tree.Merge batches its own reads.
func (m *merger) prefetchSteps(ctx context.Context, steps []step) error {
	if len(steps) < 3 && !m.isVersion2 || !m.options.IsLazy {
		return nil
	}
	// The prediction is most exact for the destination, so that is the head which has probably changed the most keys.
	destination := slices.MaxFunc(steps, func(a, b step) int {
		left, right := m.commits[a.head], m.commits[b.head]
		return cmp.Or(cmp.Compare(len(left.Parents), len(right.Parents)), cmp.Compare(left.Generation, right.Generation))
	}).head
	var pairs []tree.RootPair
	sides := []step{{steps[0].head, steps[1].bases}}
	for index, current := range steps[1:] {
		if !m.isVersion2 || len(current.bases) == 0 {
			sides = append(sides, current)
			continue
		}
		own, err := m.findOwnChanges(ctx, current, listHeads(steps[:index+1]))
		if err != nil {
			return err
		} else if pairs = append(pairs, own.runs...); index == 0 {
			sides = nil
		}
	}
	for _, step := range slices.DeleteFunc(sides, func(side step) bool { return side.head == destination }) {
		if len(step.bases) == 0 {
			pairs = append(pairs, tree.RootPair{Base: tree.EmptyRoot, Side: m.getTree(step.head)})
		}
		for _, base := range step.bases {
			pairs = append(pairs, tree.RootPair{Base: m.getTree(base), Side: m.getTree(step.head)})
		}
	}
	return tree.PrefetchMerges(ctx, m.objects, m.getTree(destination), pairs)
}
