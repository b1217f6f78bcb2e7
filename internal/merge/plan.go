package merge

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// step merges one head into the result of the steps before it.
type step struct {
	head object.Hash
	// bases are the best common ancestors of head and the earlier heads, in hash order.
	bases []object.Hash
}

// planSteps drops the heads that are ancestors of others, and orders the rest canonically. It is safe for concurrent use.
//
// The head with the most bases against the others comes first. That is the branch into which the
// others were merged before, and starting there leaves each of them with a single base.
func (m *merger) planSteps(ctx context.Context, heads []object.Hash) ([]step, error) {
	pending, err := m.findIndependentHeads(ctx, heads)
	if err != nil {
		return nil, err
	}
	return m.orderSteps(ctx, pending)
}

// findIndependentHeads returns the heads that are no ancestors of others, with their bases against those, in the order of version 1.
func (m *merger) findIndependentHeads(ctx context.Context, heads []object.Hash) ([]step, error) {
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
	return pending, nil
}

// planNestedSteps is orderSteps for three or more heads of a merge of version 2, in which a step costs what its head adds to the earlier ones.
// The head with the newest base usually has most of the others' history. After a stale lab, it would add a day of the whole fleet.
func (m *merger) planNestedSteps(ctx context.Context, pending []step) ([]step, error) {
	if err := m.cache.readSteps(ctx, pending); err != nil {
		return nil, err
	}
	getRank := func(candidate step) []int64 {
		var generation int64
		for _, base := range candidate.bases {
			generation = max(generation, m.cache.commits[base].Generation)
		}
		return []int64{generation, int64(len(m.cache.commits[candidate.head].Parents))}
	}
	first := slices.MaxFunc(pending, func(a, b step) int { return slices.Compare(getRank(a), getRank(b)) })
	return m.orderSteps(ctx, append([]step{first}, slices.DeleteFunc(pending, func(other step) bool { return other.head == first.head })...))
}

// orderSteps returns a step for each of pending, which has the bases of each head against all the others.
func (m *merger) orderSteps(ctx context.Context, pending []step) (_ []step, err error) {
	pending = slices.Clone(pending)
	var steps []step
	var merged []object.Hash
	// expected has the bases of the next steps, for as long as those take the heads in their order.
	var expected [][]object.Hash
	if len(pending) > 2 {
		if expected, err = m.graph.FindBasesOfEach(ctx, listHeads(pending), graph.EarlierHeads); err != nil {
			return nil, err
		}
	}
	for len(pending) > 0 {
		index, bases := 0, []object.Hash(nil)
		if len(merged) < len(expected) && (len(merged) == 0 || len(expected[len(merged)]) > 0) {
			bases = expected[len(merged)]
		} else if index, bases, err = m.selectNextStep(ctx, merged, pending); err != nil {
			return nil, err
		} else {
			expected = nil
		}
		steps, merged = append(steps, step{pending[index].head, bases}), append(merged, pending[index].head)
		pending = slices.Delete(pending, index, index+1)
	}
	return steps, nil
}

// readSteps reads every commit that steps name.
func (m *commitCache) readSteps(ctx context.Context, steps []step) error {
	commits := listHeads(steps)
	for _, current := range steps {
		commits = append(commits, current.bases...)
	}
	return m.readCommits(ctx, commits)
}

// planMerge returns the steps of a merge of heads, of which it reads the commits, and selects the version.
func (m *merger) planMerge(ctx context.Context, heads []object.Hash) (steps []step, _ error) {
	pending, err := m.findIndependentHeads(ctx, heads)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group // A lazy clone downloads the bases beside the queries that follow. It may not need a corrupt one.
	group.Go(func() error { return failure.Ignore(m.cache.readSteps(ctx, pending), failure.ErrCorrupt) })
	if steps, err = m.orderSteps(ctx, pending); err == nil && len(steps) > 1 {
		if err = m.checkRelated(steps); err == nil {
			m.isVersion2, err = m.hasNestedStep(ctx, steps)
		}
	}
	if err = cmp.Or(err, group.Wait()); err == nil && m.isVersion2 && len(steps) > 2 {
		steps, err = m.planNestedSteps(ctx, pending)
	}
	if err != nil {
		return nil, err
	}
	m.heads = listHeads(steps)
	return steps, m.cache.readSteps(ctx, steps)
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
	bases, err := m.graph.FindBasesOfEach(ctx, heads, graph.AllOthers)
	for index := range bases {
		steps[index].bases = bases[index]
	}
	return steps, err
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
		left, right := m.cache.commits[a.head], m.cache.commits[b.head]
		return cmp.Or(cmp.Compare(len(left.Parents), len(right.Parents)), cmp.Compare(left.Generation, right.Generation))
	}).head
	var pairs []tree.RootPair
	var others [][3]object.Hash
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
		// The own side's tree stands in for the base tree, and the first head's for the result of the earlier steps.
		ownTree, firstTree, common := m.cache.getTree(own.head), m.cache.getTree(steps[0].head), m.commonChanges[index+1]
		for _, run := range own.runs {
			others = append(others, [3]object.Hash{run.Side, ownTree, run.Base}, [3]object.Hash{run.Base, firstTree, run.Side})
		}
		for _, run := range common.runs {
			others = append(others, [3]object.Hash{run.Base, ownTree, run.Side})
		}
		if !common.reference.IsZero() {
			others = append(others, [3]object.Hash{ownTree, firstTree, m.cache.getTree(common.reference)})
		}
	}
	for _, step := range slices.DeleteFunc(sides, func(side step) bool { return side.head == destination }) {
		if len(step.bases) == 0 {
			pairs = append(pairs, tree.RootPair{Base: tree.EmptyRoot, Side: m.cache.getTree(step.head)})
		}
		for _, base := range step.bases {
			pairs = append(pairs, tree.RootPair{Base: m.cache.getTree(base), Side: m.cache.getTree(step.head)})
		}
	}
	return tree.PrefetchMerges(ctx, m.cache.objects, m.cache.getTree(destination), pairs, others...)
}
