package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A fold sees no equal change if the other head that made it has replaced it again. A step's base can then still
// equal the value of an earlier head by coincidence. This file finds those keys from the bases of the two heads.

// lookupBatchSize is the number of keys that visitCoincidentalBases looks up together.
const lookupBatchSize = 16384

// visitCoincidentalBases visits each key that step index changes from the value that step earlier has set, although
// none of the bases of their two heads has that value.
func (m *merger) visitCoincidentalBases(
	ctx context.Context, folded *fold, earlier, index int, visit func(key []byte, base value.Ref) error,
) error {
	sharedRoots, err := m.findSharedTrees(ctx, folded, folded.steps[index].head, folded.steps[earlier].head)
	if err != nil || len(sharedRoots) == 0 {
		return err
	}
	pair := folded.trees[index-1]
	keepTheirs := func(_ []byte, _, _, theirs value.Ref) (value.Ref, error) { return theirs, nil }
	restored, err := tree.Merge(ctx, m.objects, sharedRoots[0], pair.Side, pair.Base, keepTheirs)
	if err != nil {
		return err
	}
	if earlier > 0 {
		sharedRoots = append(sharedRoots, folded.trees[earlier-1].Base)
	}
	// restored differs from the head in the keys that it changes from a value which the first of sharedRoots lacks.
	for changes, err := range pipeline.Group(tree.Diff(ctx, m.objects, restored, pair.Side, nil), lookupBatchSize, pipeline.CountOne) {
		for index, root := range append([]object.Hash{m.getTree(folded.steps[earlier].head)}, sharedRoots[1:]...) {
			var values map[string]value.Ref
			if err == nil && len(changes) > 0 {
				values, err = tree.GetMany(ctx, m.objects, root, listChangedKeys(changes))
			}
			changes = slices.DeleteFunc(changes, func(change tree.Change) bool { return (values[string(change.Key)] == change.Old) != (index == 0) })
		}
		for _, change := range changes {
			if err == nil {
				err = visit(change.Key, change.Old)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isCoincidentalBase reports whether step index replaces base, the value of key in the tree previousRoot, for good,
// although its head has not seen that value in step earlier.
func (m *merger) isCoincidentalBase(
	ctx context.Context, folded *fold, earlier, index int, previousRoot object.Hash, key []byte, base value.Ref,
) (bool, error) {
	refs, err := tree.GetInTrees(ctx, m.objects, []object.Hash{previousRoot, folded.root}, key)
	if err != nil || refs[0] != base || refs[1] == base {
		return false, err
	}
	root, err := m.findBaseTree(ctx, folded.steps[index].head, folded.steps[earlier].head)
	if err != nil {
		return false, err
	}
	shared, _, err := tree.Get(ctx, m.objects, root, key)
	return shared != base, err
}

// findSharedTrees returns the trees of the bases of head against earlierHead, or none if those are the bases of its step.
func (m *merger) findSharedTrees(ctx context.Context, folded *fold, head, earlierHead object.Hash) ([]object.Hash, error) {
	heads := [2]object.Hash{head, earlierHead}
	if roots, isFound := folded.sharedTrees[heads]; isFound {
		return roots, nil
	}
	bases, err := m.graph.FindMergeBases(ctx, head, earlierHead)
	if err == nil {
		err = m.readCommits(ctx, bases)
	}
	if err != nil {
		return nil, err
	}
	var roots []object.Hash
	if stepBases := folded.steps[slices.Index(listHeads(folded.steps), head)].bases; !slices.Equal(stepBases, bases) {
		if len(bases) == 0 {
			roots = append(roots, tree.EmptyRoot)
		}
		for _, base := range bases {
			// A base of the step most probably has the value that the step replaces, which ends a search.
			if roots = append(roots, m.getTree(base)); slices.Contains(stepBases, base) {
				roots[0], roots[len(roots)-1] = roots[len(roots)-1], roots[0]
			}
		}
	}
	if folded.sharedTrees == nil {
		folded.sharedTrees = map[[2]object.Hash][]object.Hash{}
	}
	folded.sharedTrees[heads] = slices.Clip(roots)
	return folded.sharedTrees[heads], nil
}
