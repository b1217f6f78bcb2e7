package merge

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// Labs pull one of three analysts in the middle of each day, so every step has several bases, and own and common runs.
func TestLazyNestedMergeReadsAllStepsTogether(t *testing.T) {
	t.Parallel()
	h := &growthHistory{newFixture(t), 40, 5, 300, false, map[object.Hash][]int{}}
	expected := h.readCommit(h.writeDays(false))
	result, store := h.runRecordedMerge(Options{IsLazy: true, DryRun: true}, expected.Parents[0], expected.Parents[1:])
	if result.Tree != expected.Tree || store.roundTripCount > 60 {
		t.Errorf("the tree %s took %d round trips, expected %s and at most 60", result.Tree, store.roundTripCount, expected.Tree)
	}
}

// The base that has pulled last has neither the highest generation nor the most parents.
func TestReferenceIsTheBaseWithTheMostAncestors(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	root := f.addCommit(contents{"k": "0"})
	var fleet, bases []object.Hash
	for range 200 {
		fleet = append(fleet, f.addCommit(nil, root))
	}
	expected := f.addCommit(nil, f.addCommit(nil, slices.SortedFunc(slices.Values(fleet), object.Hash.Compare)...))
	for length := range 8 {
		bases = append(bases, f.addEmptyCommits(root, 5+length))
	}
	m := newMerger(f.objects, object.Hash{}, nil, Options{})
	m.graph, m.indexedGraph, bases = f.graph, f.graph, append(bases, expected)
	f.check(m.cache.readCommits(t.Context(), bases))
	if common, err := m.selectReference(t.Context(), bases); err != nil || !slices.Equal(common.Others, []object.Hash{expected}) {
		t.Errorf("the reference is %.8s, %v; expected %.8s", common.Others, err, expected)
	}
}
