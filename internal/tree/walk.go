package tree

import (
	"context"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// WalkAdded calls visit for every object that is reachable from root and may be unreachable from all
// of bases: nodes, chunk lists and blobs. It never omits one. It can visit an object that a base holds
// under another key, and in a very large walk it can visit a blob twice.
//
// Calls of visit are sequential, in a deterministic order. A node or chunk list is validated before it
// is visited, and no blob is read. The cost follows the difference between root and bases.
func WalkAdded(ctx context.Context, reader object.Reader, root object.Hash, bases []object.Hash,
	visit func(object.Hash, object.Kind) error) error {
	return walkAdded(ctx, reader, root, bases, value.IgnoreReplaced(visit), nil)
}

// WalkChangedValues is WalkAdded with the blobs that each object replaces. It also calls visitAll for at least those objects of the
// added values that visit does not get because a base value has them. If both get an object, visit gets it first.
func WalkChangedValues(ctx context.Context, reader object.Reader, root object.Hash, bases []object.Hash,
	visit value.Visitor, visitAll func(object.Hash, object.Kind) error) error {
	wholeValues := value.NewWalker(reader, value.IgnoreReplaced(visitAll))
	if err := walkAdded(ctx, reader, root, bases, visit, wholeValues); err != nil {
		return err
	}
	return wholeValues.Flush(ctx)
}

// walkAdded is WalkAdded. wholeValues, if not nil, gets each added value that may share an object with a base value.
func walkAdded(ctx context.Context, reader object.Reader, root object.Hash, bases []object.Hash,
	visit value.Visitor, wholeValues *value.Walker) error {
	if root == EmptyRoot || slices.Contains(bases, root) {
		return nil
	}
	roots, err := readRoots(ctx, reader, append([]object.Hash{root}, bases...)...)
	if err != nil {
		return err
	}
	hasBaseValues := false
	cache := &NodeCache{} // A base node can intersect many added nodes.
	values := value.NewWalker(reader, visit)
	err = traversal[*walkTask]{
		reader: reader,
		expand: func(parent *walkTask) ([]*walkTask, error) {
			return parent.expandTask(ctx, reader, cache)
		},
		emit: func(result *walkTask) error {
			for _, replaced := range result.replacedValues {
				values.AddBase(replaced)
				hasBaseValues = true
			}
			err := visit(result.addedNode.hash, object.KindNode, nil)
			for index := 0; err == nil && index < len(result.addedValues); index++ {
				added := result.addedValues[index]
				err = values.AddValue(ctx, added, result.replacedBlobs[index])
				// A large value is queued, so a later base value can affect it.
				if err == nil && wholeValues != nil && (hasBaseValues || added.Size > value.MaxBlobSize) {
					err = wholeValues.AddValue(ctx, added, nil)
				}
			}
			return err
		},
	}.runTasks(ctx, appendWalkTasks(nil, []item{*roots[0]}, slices.DeleteFunc(roots[1:], func(base *item) bool { return base == nil })))
	if err != nil {
		return err
	}
	return values.Flush(ctx)
}

// walkTask is a subtree that may be added, with the base items whose key ranges intersect its own.
type walkTask struct {
	subtree *item
	bases   []*item

	// A complete task has a nil subtree, and describes one added node. For a leaf, replacedValues holds
	// the large base values of the keys of addedValues.
	addedNode                   *item
	addedValues, replacedValues []value.Ref
	// replacedBlobs has the other base values, by the index in addedValues.
	replacedBlobs map[int]value.BlobSet
}

func (t *walkTask) isComplete() bool { return t.subtree == nil }

func (t *walkTask) getWeight() int { return 1 + len(t.bases)/4 + len(t.addedValues) }

// findReadLevel returns the level of the items that the next expansion reads. Higher bases come
// first, because they may contain the subtree.
func (t *walkTask) findReadLevel() int {
	level := t.subtree.level
	for _, base := range t.bases {
		level = max(level, base.level)
	}
	return level
}

func (t *walkTask) appendReads(hashes []object.Hash) []object.Hash {
	if t.isComplete() {
		return hashes
	}
	level := t.findReadLevel()
	if t.subtree.level == level {
		hashes = append(hashes, t.subtree.hash)
	}
	for _, base := range t.bases {
		if base.level == level {
			hashes = append(hashes, base.hash)
		}
	}
	return hashes
}

func (t *walkTask) expandTask(ctx context.Context, reader object.Reader, cache *NodeCache) ([]*walkTask, error) {
	level := t.findReadLevel()
	var bases []*item
	for _, base := range t.bases {
		if base.level != level {
			bases = append(bases, base)
			continue
		}
		children, err := cache.readChildren(ctx, reader, base)
		if err != nil {
			return nil, err
		}
		children = selectOverlapping(children, t.subtree.first, t.subtree.last)
		bases = slices.Grow(bases, len(children))
		for index := range children {
			bases = append(bases, &children[index])
		}
	}
	if t.subtree.level != level {
		return appendWalkTasks(nil, []item{*t.subtree}, bases), nil
	}
	var buffer *nodeBuffer
	if level == 0 {
		buffer = acquireBuffer()
		defer bufferPool.Put(buffer)
	}
	children, err := readChildren(ctx, reader, t.subtree, buffer)
	if err != nil {
		return nil, err
	}
	result := &walkTask{addedNode: t.subtree}
	if level > 0 {
		return appendWalkTasks([]*walkTask{result}, children, bases), nil
	}
	result.replacedBlobs = map[int]value.BlobSet{}
	if len(bases) == 0 {
		result.addedValues = make([]value.Ref, 0, len(children))
	}
	for index, overlapping := range assignBases(children, bases) {
		result.addValue(children[index].getValue(), overlapping)
	}
	return []*walkTask{result}, nil
}

// addValue records added, which replaces the values of bases.
func (t *walkTask) addValue(added value.Ref, bases []*item) {
	var blobs value.BlobSet
	for _, base := range bases {
		if base.size <= value.MaxBlobSize {
			blobs = append(blobs, base.hash)
		} else if added.Size > value.MaxBlobSize {
			t.replacedValues = append(t.replacedValues, base.getValue())
		}
	}
	if len(blobs) > 0 {
		slices.SortFunc(blobs, object.Hash.Compare)
		t.replacedBlobs[len(t.addedValues)] = blobs
	}
	t.addedValues = append(t.addedValues, added)
}

// appendWalkTasks appends a task for each of the sorted subtrees that equals none of bases.
func appendWalkTasks(tasks []*walkTask, subtrees []item, bases []*item) []*walkTask {
	for index, overlapping := range assignBases(subtrees, bases) {
		tasks = append(tasks, &walkTask{subtree: new(subtrees[index]), bases: overlapping})
	}
	return tasks
}

// assignBases yields the index of each of the sorted items that equals none of bases, with the
// distinct bases that intersect it.
func assignBases(items []item, bases []*item) iter.Seq2[int, []*item] {
	return func(yield func(int, []*item) bool) {
		isShared := make([]bool, len(items))
		overlapping := make([][]*item, len(items))
		var unmatched []*item
		next := 0
		for _, base := range bases {
			// Bases mostly follow the order of items, which saves the search.
			if next >= len(items) || !areEqual(&items[next], base) {
				next = findFirstReaching(items, base.first)
				if next == len(items) || !areEqual(&items[next], base) {
					unmatched = append(unmatched, base)
					continue
				}
			}
			isShared[next] = true
			next++
		}
		seen := map[object.Hash]bool{}
		for _, base := range unmatched {
			if base.level != entryLevel {
				if seen[base.hash] {
					continue
				}
				seen[base.hash] = true
			}
			start := findFirstReaching(items, base.first)
			for offset := range selectOverlapping(items[start:], base.first, base.last) {
				if !isShared[start+offset] {
					overlapping[start+offset] = append(overlapping[start+offset], base)
				}
			}
		}
		for index := range items {
			if !isShared[index] && !yield(index, overlapping[index]) {
				return
			}
		}
	}
}
