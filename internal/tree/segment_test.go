package tree

import (
	"maps"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

func TestSegmentsVisitTheObjectsOfTheWholeWalk(t *testing.T) {
	runSeeds(t, 72, func(t *testing.T, random generator) {
		objects, contents := &object.Memory{}, random.generateContents()
		bases := []object.Hash{mustBuildReference(t, objects, contents)}[:random.IntN(2)]
		root := mustBuildReference(t, objects, contents.applyEdits(random.generateEdits()))
		actual := map[object.Hash]object.Kind{}
		addObject := func(hash object.Hash, kind object.Kind) error {
			if actual[hash] == object.KindNode {
				t.Errorf("two segments visit the node %s", hash)
			}
			actual[hash] = kind
			return nil
		}
		for segment := (Segment{ObjectCount: 1 + random.IntN(40)}); ; {
			var err error
			segment.After, err = WalkAddedSegment(t.Context(), objects, root, bases, segment, value.IgnoreReplaced(addObject))
			mustSucceed(t, err)
			if segment.After == nil {
				break
			}
		}
		if _, expected := mustWalkAdded(t, objects, root, bases...); !maps.Equal(actual, expected) {
			t.Errorf("the segments visit %d objects, which differ from the %d of the whole walk", len(actual), len(expected))
		}
	})
}
