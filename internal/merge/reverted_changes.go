package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A fold sees no equal change if the other head that made it has replaced it again. A step's base can then still
// equal the value of an earlier head by coincidence. This file finds those keys from the bases of the two heads.

// lookupBatchSize is the number of keys that visitCoincidentalBases looks up together.
const lookupBatchSize = 16384

// checkCoincidentalBases finds the keys in which a later step replaces the value of step earlier without having seen it.
func (c *foldChecker) checkCoincidentalBases(ctx context.Context, earlier int) error {
	firstIndex := max(earlier, 1) + 1
	if firstIndex >= len(c.folded.steps) {
		return nil
	}
	heads := append([]object.Hash{c.folded.steps[earlier].head}, listHeads(c.folded.steps[firstIndex:])...)
	bases, err := c.merger.graph.FindBasesOfEach(ctx, heads, graph.FirstHead)
	if err != nil {
		return err
	}
	for index, head := range heads[1:] {
		c.folded.sharedBases[[2]object.Hash{head, heads[0]}] = bases[index+1]
	}
	// Few steps have such a key, so all are first searched concurrently.
	hasKey := make([]bool, len(c.folded.steps))
	err = c.merger.runReads(ctx, len(hasKey), func(ctx context.Context, index int) error {
		if index < firstIndex {
			return nil
		}
		return c.merger.visitCoincidentalBases(ctx, c.folded, earlier, index, func([]byte, value.Ref) error { hasKey[index] = true; return nil })
	})
	for index := range hasKey {
		if err == nil && hasKey[index] {
			err = c.merger.visitCoincidentalBases(ctx, c.folded, earlier, index, func(key []byte, base value.Ref) error {
				return c.checkCoincidentalBase(ctx, earlier, index, key, base)
			})
		}
	}
	return err
}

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
	if earlier > 0 {
		sharedRoots = append(sharedRoots, folded.trees[earlier-1].Base)
	}
	// These changes undo the step in the keys whose base value the first of sharedRoots lacks.
	for changes, err := range pipeline.Group(tree.DiffFromBoth(ctx, m.cache.objects, pair.Side, sharedRoots[0], pair.Base), lookupBatchSize, pipeline.CountOne) {
		for index, root := range append([]object.Hash{m.cache.getTree(folded.steps[earlier].head)}, sharedRoots[1:]...) {
			var values map[string]value.Ref
			if err == nil && len(changes) > 0 {
				values, err = tree.GetMany(ctx, m.cache.objects, root, listChangedKeys(changes))
			}
			changes = slices.DeleteFunc(changes, func(change tree.Change) bool { return (values[string(change.Key)] == change.New) != (index == 0) })
		}
		for _, change := range changes {
			if err == nil {
				err = visit(change.Key, change.New)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkCoincidentalBase makes key contended if step index replaces its value base for good, and the base tree of that step's head
// against the head of step earlier has another value.
func (c *foldChecker) checkCoincidentalBase(ctx context.Context, earlier, index int, key []byte, base value.Ref) error {
	refs, err := tree.GetInTrees(ctx, c.merger.cache.objects, []object.Hash{c.roots[index-1], c.folded.root}, key)
	if err != nil || refs[0] != base || refs[1] == base {
		return err
	}
	shared, err := c.merger.readPairBase(ctx, c.folded.steps[index].head, c.folded.steps[earlier].head, key)
	if err != nil || shared == base {
		return err
	}
	return c.contendReplacedKey(ctx, index, key, base)
}

// findSharedTrees returns the trees of the bases of head against earlierHead, or none if those are the bases of its step. Calls may be concurrent.
func (m *merger) findSharedTrees(ctx context.Context, folded *fold, head, earlierHead object.Hash) (roots []object.Hash, err error) {
	heads := [2]object.Hash{head, earlierHead}
	if found, isFound := folded.sharedTrees.Load(heads); isFound {
		return found.([]object.Hash), nil
	}
	bases, isFound := folded.sharedBases[heads]
	if !isFound {
		bases, err = m.graph.FindMergeBases(ctx, head, earlierHead)
	}
	stepBases := folded.steps[slices.IndexFunc(folded.steps, func(s step) bool { return s.head == head })].bases
	if err != nil {
		return nil, err
	} else if slices.Equal(stepBases, bases) {
		bases = nil
	} else if len(bases) == 0 {
		roots = append(roots, tree.EmptyRoot)
	} else if err := m.cache.objects.Prefetch(ctx, bases); err != nil {
		return nil, err
	}
	stepBaseCount := 0
	for _, base := range bases {
		commit := m.cache.commits[base]
		if commit == nil {
			if commit, err = object.ReadCommit(ctx, m.cache.objects, base); err != nil {
				return nil, err
			}
		}
		// A base of the step most probably has the value that the step replaces, which ends a search.
		if roots = append(roots, commit.Tree); slices.Contains(stepBases, base) {
			roots[stepBaseCount], roots[len(roots)-1] = roots[len(roots)-1], roots[stepBaseCount]
			stepBaseCount++
		}
	}
	folded.sharedTrees.Store(heads, slices.Clip(roots))
	return slices.Clip(roots), nil
}
