package merge

import (
	"context"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// VirtualBase is the tree against which a merge into one commit computes the changes of another.
type VirtualBase struct {
	Tree object.Hash
	// Objects reads Tree, also after a dry run.
	Objects object.Reader
	// ConflictingKeys lists the keys on which the merge bases conflict. Tree has the value of ours for those.
	ConflictingKeys []string
}

// ComputeVirtualBase returns the base of head in a merge into ours. Neither may be an ancestor of the other.
func ComputeVirtualBase(ctx context.Context, objects object.ReadWriter, commitGraph *graph.Graph, ours, head object.Hash, options Options) (VirtualBase, error) {
	m := newMerger(objects, ours, []Head{{Commit: head}}, options)
	m.graph = commitGraph
	m.bases = m.newBaseCache()
	defer m.bases.saveEntries(ctx, m.cache.objects)
	steps, err := m.planMerge(ctx, []object.Hash{ours, head})
	if err == nil {
		err = m.readRunsOfSteps(ctx, steps)
	}
	if err != nil {
		return VirtualBase{}, err
	}
	base := VirtualBase{Objects: m.cache.objects}
	if base.Tree, err = m.findBaseTree(ctx, head, ours); err != nil {
		return VirtualBase{}, err
	}
	var replacements []tree.Entry
	for change, err := range tree.Diff(ctx, m.cache.objects, base.Tree, m.cache.getTree(ours), nil) {
		if err != nil {
			return VirtualBase{}, err
		} else if isSentinel(change.Old) {
			key := string(change.Key)
			replacements, base.ConflictingKeys = append(replacements, tree.Entry{Key: []byte(key), Value: change.New}), append(base.ConflictingKeys, key)
		}
	}
	if base.Tree, err = applyEntries(ctx, m.cache.objects, base.Tree, replacements); err == nil && !options.DryRun {
		err = m.cache.objects.storeTree(ctx, base.Tree)
	}
	return base, err
}
