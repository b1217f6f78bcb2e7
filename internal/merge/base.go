package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// maxProjectedKeyCount is the number of keys above which merging whole trees is cheaper than looking
// up each key. It affects no result, and is a variable so that tests can exceed it.
var maxProjectedKeyCount = 16384

// getBaseTree returns the tree of the only base, or the merge of several, in which a conflict stays
// a sentinel.
func (m *merger) getBaseTree(ctx context.Context, bases []object.Hash) (object.Hash, error) {
	switch len(bases) {
	case 0:
		return tree.EmptyRoot, nil
	case 1:
		return m.getTree(bases[0]), nil
	}
	return m.mergeBases(ctx, bases, m.getTree)
}

// findBaseTree returns the base tree of head against otherHeads.
func (m *merger) findBaseTree(ctx context.Context, head object.Hash, otherHeads ...object.Hash) (object.Hash, error) {
	bases, err := m.graph.FindMergeBasesOfSets(ctx, otherHeads, []object.Hash{head})
	if err != nil {
		return object.Hash{}, err
	}
	if err := m.readCommits(ctx, bases); err != nil {
		return object.Hash{}, err
	}
	return m.getBaseTree(ctx, bases)
}

// mergeBases merges the trees that getTree returns for bases.
func (m *merger) mergeBases(ctx context.Context, bases []object.Hash, getTree func(object.Hash) object.Hash) (object.Hash, error) {
	if !slices.ContainsFunc(bases, func(base object.Hash) bool { return getTree(base) != getTree(bases[0]) }) {
		return getTree(bases[0]), nil
	}
	var name []byte
	for _, base := range bases {
		root := getTree(base)
		name = append(append(name, base[:]...), root[:]...)
	}
	if root, found := m.virtualBases[string(name)]; found {
		return root, nil
	}
	steps, err := m.planSteps(ctx, bases)
	if err != nil {
		return object.Hash{}, err
	}
	folded, err := m.foldTrees(ctx, steps, getTree, m.findPartialBase)
	if err != nil {
		return object.Hash{}, err
	}
	folded.isBase = true
	root := folded.root
	err = m.visitBatches(ctx, folded, func() (err error) {
		if err = m.applyRules(ctx, folded); err == nil {
			root, err = m.writeSettledKeys(ctx, folded, root)
		}
		return err
	})
	m.virtualBases[string(name)] = root
	return root, err
}

// findPartialBase is a baseFinder that merges bases only in the keys where left and right differ.
// Branches that keep merging each other have several bases at every level of their history. The
// recursion then ends at the first level that agrees on those keys, and not at the first commit.
func (m *merger) findPartialBase(ctx context.Context, bases []object.Hash, left, right object.Hash) (object.Hash, error) {
	if len(bases) < 2 {
		return m.getBaseTree(ctx, bases)
	}
	keys := []string{RulesKey}
	for change, err := range tree.Diff(ctx, m.objects, left, right, nil) {
		if err != nil {
			return object.Hash{}, err
		}
		if len(keys) > maxProjectedKeyCount {
			return m.getBaseTree(ctx, bases)
		}
		keys = append(keys, string(change.Key))
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)

	projections := map[object.Hash]object.Hash{}
	for _, base := range bases {
		var err error
		if projections[base], err = m.copyKeys(ctx, keys, m.getTree(base), tree.EmptyRoot); err != nil {
			return object.Hash{}, err
		}
	}
	merged, err := m.mergeBases(ctx, bases, func(base object.Hash) object.Hash { return projections[base] })
	if err != nil {
		return object.Hash{}, err
	}
	return m.copyKeys(ctx, keys, merged, left)
}

// copyKeys returns the tree destination with the values that the sorted keys have in the tree source.
func (m *merger) copyKeys(ctx context.Context, keys []string, source, destination object.Hash) (object.Hash, error) {
	entries := make([]tree.Entry, len(keys))
	err := runConcurrently(ctx, len(keys), func(ctx context.Context, index int) (err error) {
		entries[index].Key = []byte(keys[index])
		entries[index].Value, _, err = tree.Get(ctx, m.objects, source, entries[index].Key)
		return err
	})
	if err != nil {
		return object.Hash{}, err
	}
	return applyEntries(ctx, m.objects, destination, entries)
}

func applyEntries(ctx context.Context, objects object.ReadWriter, root object.Hash, entries []tree.Entry) (object.Hash, error) {
	if len(entries) == 0 {
		return root, nil
	}
	return tree.Apply(ctx, objects, root, func(yield func(tree.Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	})
}
