package tree

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

// The tree takes each parent's edits in turn, and has some of its own.
func TestListChangedKeysAgreesWithTheModel(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, g generator) {
		objects, base := &object.Memory{}, g.generateContents()
		merged, allKeys := base, maps.Clone(base)
		var parents []model
		var roots []object.Hash
		for range g.IntN(5) {
			edits := g.generateEdits()
			parent := base.applyEdits(edits)
			if g.IntN(8) == 0 {
				parent = g.generateContents()
			}
			maps.Copy(allKeys, parent)
			merged, parents, roots = merged.applyEdits(edits), append(parents, parent), append(roots, mustBuildReference(t, objects, parent))
		}
		merged = merged.applyEdits(g.generateEdits())
		maps.Copy(allKeys, merged)
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(allKeys)), func(key string) bool {
			return len(parents) == 0 && merged[key].IsZero() || slices.ContainsFunc(parents, func(parent model) bool { return parent[key] == merged[key] })
		})
		keys, isWithinLimit, err := ListChangedKeys(t.Context(), objects, mustBuildReference(t, objects, merged), roots, math.MaxInt)
		if err != nil || !isWithinLimit || !slices.Equal(keys, expected) {
			t.Fatalf("%d keys differ from %d parents, expected %d: %v, %v", len(keys), len(parents), len(expected), isWithinLimit, err)
		}
	})
}

func TestHasChangeAgreesWithDiff(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, g generator) {
		objects, base := &object.Memory{}, g.generateContents()
		oldRoot, newRoot := mustBuildReference(t, objects, base), mustBuildReference(t, objects, base.applyEdits(g.generateEdits()))
		keys := append(slices.Sorted(maps.Keys(base)), "")
		for range 10 {
			key := keys[g.IntN(len(keys))]
			prefix := []byte(key[:g.IntN(len(key)+1)])
			_, expected, _ := pipeline.FindFirst(Diff(t.Context(), objects, oldRoot, newRoot, prefix))
			if actual, err := HasChange(t.Context(), objects, oldRoot, newRoot, prefix); err != nil || actual != expected {
				t.Fatalf("HasChange of the prefix %q is %t, %v; expected %t", prefix, actual, err, expected)
			}
		}
	})
}

// The only leaf of the small parent spans all keys of the large ones.
func TestListChangedKeysSkipsSharedSubtrees(t *testing.T) {
	t.Parallel()
	objects, small, large := &object.Memory{}, model{"a": newRef(1), "z": newRef(2)}, model{}
	for index := range 50_000 {
		large[fmt.Sprintf("lab/%05d", index)] = newRef(index + 1)
	}
	parents := []object.Hash{mustBuildReference(t, objects, small), mustBuildReference(t, objects, large), mustBuildReference(t, objects, large.applyEdits(model{"b": newRef(3)}))}
	root := mustBuildReference(t, objects, large.applyEdits(small).applyEdits(model{"lab/00007": newRef(1)}))
	if keys, _, err := ListChangedKeys(t.Context(), objects, root, parents, 30); err != nil || !slices.Equal(keys, []string{"lab/00007"}) {
		t.Errorf("the changed keys within 30 nodes are %q, %v", keys, err)
	}
	if _, isWithinLimit, err := ListChangedKeys(t.Context(), objects, root, parents[:1], 30); err != nil || isWithinLimit {
		t.Errorf("50,000 keys are within 30 nodes: %v", err)
	}
}
