package tree

import (
	"bytes"
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// The indexes of a merge's trees in span.items.
const (
	baseIndex = iota
	leftIndex
	rightIndex
)

// Merge returns the root of the three-way merge of left and right. It takes over, without reading
// them, the subtrees in which only one side changed.
//
// resolve is called once for each key that the two sides changed differently, concurrently and in no
// particular order. A zero Ref, as an argument or as the result, means that the key is absent. resolve
// owns key. If it returns an error, so does Merge.
func Merge(ctx context.Context, objects object.ReadWriter, base, left, right object.Hash, resolve Resolver) (object.Hash, error) {
	return mergeRoots(ctx, objects, base, left, right, true, resolve)
}

// Patch is Merge, except that resolve is also called for each key that both sides changed equally.
func Patch(ctx context.Context, objects object.ReadWriter, base, left, right object.Hash, resolve Resolver) (object.Hash, error) {
	return mergeRoots(ctx, objects, base, left, right, false, resolve)
}

// Resolver returns the value of a key that both sides of a merge have changed.
type Resolver = func(key []byte, base, left, right value.Ref) (value.Ref, error)

func mergeRoots(
	ctx context.Context, objects object.ReadWriter, base, left, right object.Hash, acceptsEqual bool, resolve Resolver,
) (object.Hash, error) {
	switch {
	case base == left:
		return right, nil
	case base == right || acceptsEqual && left == right:
		return left, nil
	}
	roots, err := readRoots(ctx, objects, base, left, right)
	if err != nil {
		return object.Hash{}, err
	}
	classify := func(s *span) bool { return classifyMergeSpan(s, acceptsEqual) }
	expander := spanExpander{reader: objects, classify: classify, joinEntries: func(s *span, entries *itemLists) error {
		merged := acquireBuffer()
		defer bufferPool.Put(merged)
		merged.items = merged.items[:0]
		var values [maxTreeCount]value.Ref
		for key := entries.popEntry(&values); key != nil; key = entries.popEntry(&values) {
			result := values[leftIndex]
			if result == values[baseIndex] {
				result = values[rightIndex]
			} else if values[rightIndex] != values[baseIndex] && (!acceptsEqual || values[rightIndex] != result) {
				var err error
				if result, err = resolve(bytes.Clone(key), values[baseIndex], result, values[rightIndex]); err != nil {
					return err
				}
			}
			if !result.IsZero() {
				merged.items = append(merged.items, newEntryItem(key, result))
			}
		}
		return s.writeLeaves(objects, merged.items)
	}}
	output := builder{objects: objects}
	err = expander.newTraversal(ctx, func(result *span) error { return output.queueItems(ctx, result.output) }).
		runTasks(ctx, expander.newRootSpans(newPrefixRange(nil), roots))
	if err != nil {
		return object.Hash{}, err
	}
	return output.finishRoot(ctx)
}

func classifyMergeSpan(s *span, acceptsEqual bool) bool {
	base, left, right := s.items[baseIndex], s.items[leftIndex], s.items[rightIndex]
	switch {
	case areEqual(base, left):
		return s.takeItem(right)
	case areEqual(base, right) || acceptsEqual && areEqual(left, right):
		return s.takeItem(left)
	}
	return true
}
