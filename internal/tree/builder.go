package tree

import (
	"bytes"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// writeLeaves sets the output of s to entries, with each run that forms a whole leaf replaced by that
// leaf. This moves most encoding and hashing from the sequential builder to the concurrent spans.
// Whether the first entry starts a leaf is a prediction: if it is wrong, the builder reads that leaf
// back, and the leaf stays unreferenced.
func (s *span) writeLeaves(writer object.Writer, entries []item) error {
	isAligned := len(s.lower) == 0 || computeRank(s.lower) > 0
	for _, source := range s.items {
		isAligned = isAligned && (source == nil || bytes.Compare(source.first, s.lower) > 0)
	}
	var detector boundaryDetector
	start := 0
	for index := range entries {
		if !isAligned {
			s.output = append(s.output, entries[index].cloneKeys())
			start, isAligned = index+1, computeRank(entries[index].last) > 0
		} else if detector.addItem(&entries[index]) {
			leaf, err := writeNode(writer, entries[start:index+1])
			if err != nil {
				return err
			}
			s.output, start = append(s.output, leaf), index+1
		}
	}
	s.output = slices.Grow(s.output, len(entries)-start)
	for _, entry := range entries[start:] {
		s.output = append(s.output, entry.cloneKeys())
	}
	return nil
}

// builder assembles the canonical tree from an ascending sequence of entries and subtrees. It reuses
// a subtree that starts and ends at boundaries of the new tree, and descends into any other.
type builder struct {
	objects object.ReadWriter
	// queue delays items, so that the descents into them are prefetched together.
	queue []item
	// previous is the item that preceded the queue.
	previous item
	// levels holds the unfinished node of each level.
	levels []unfinishedNode
}

type unfinishedNode struct {
	*nodeBuffer
	detector boundaryDetector
}

func (b *builder) queueItems(ctx context.Context, items []item) error {
	if len(b.queue) >= limits.weight/8 && len(items) > 0 {
		if err := b.flushQueue(ctx, false); err != nil {
			return err
		}
	}
	// Until an item needs a read, there is nothing to prefetch.
	for ; len(b.queue) == 0 && len(items) > 0 && !b.needsDescent(&items[0], false); items = items[1:] {
		if err := b.appendToParent(&items[0]); err != nil {
			return err
		}
		b.previous = items[0]
	}
	b.queue = append(b.queue, items...)
	return nil
}

// flushQueue adds the queued items. isEnd says that no item will follow them.
func (b *builder) flushQueue(ctx context.Context, isEnd bool) error {
	if err := b.prefetchEdges(ctx, isEnd); err != nil {
		return err
	}
	for index := range b.queue {
		if err := b.addItem(ctx, &b.queue[index], isEnd && index == len(b.queue)-1); err != nil {
			return err
		}
		b.previous = b.queue[index]
	}
	b.queue = b.queue[:0]
	return nil
}

// edge is a subtree into which the builder is predicted to descend, along its first or last children.
type edge struct {
	subtree item
	// alignedLevelCount is the number of levels that have a boundary just before the subtree.
	alignedLevelCount int
	isLast            bool
}

// isReusable reports whether i stays intact when it follows a boundary of alignedLevelCount levels.
func (i *item) isReusable(alignedLevelCount int, isLast bool) bool {
	return i.level == entryLevel || (i.level < alignedLevelCount && (isLast || i.endsAtBoundary()))
}

// prefetchEdges prefetches, level by level, the nodes that adding the queue will read. The
// prediction is exact, except after a node that ended at a size limit.
func (b *builder) prefetchEdges(ctx context.Context, isEnd bool) error {
	var edges []edge
	appendEdge := func(previous, current *item, alignedLevelCount int, isLast bool) {
		if current.level == entryLevel {
			return
		}
		if previous.last != nil {
			alignedLevelCount = computeRank(previous.last)
			if previous.hasSuccessor {
				alignedLevelCount = max(alignedLevelCount, previous.level+1)
			}
		}
		if !current.isReusable(alignedLevelCount, isLast) {
			edges = append(edges, edge{*current, alignedLevelCount, isLast})
		}
	}
	appendEdges := func(previous *item, items []item, alignedLevelCount int, isLast bool) {
		for index := range items {
			appendEdge(previous, &items[index], alignedLevelCount, isLast && index == len(items)-1)
			previous = &items[index]
		}
	}
	appendEdges(&b.previous, b.queue, unknownLevel, isEnd)
	for len(edges) > 0 {
		parents := edges
		edges = nil
		hashes := make([]object.Hash, len(parents))
		for index := range parents {
			hashes[index] = parents[index].subtree.hash
		}
		if err := prefetchNodes(ctx, b.objects, hashes); err != nil {
			return err
		}
		for _, parent := range slices.DeleteFunc(parents, func(parent edge) bool { return parent.subtree.level == 0 }) {
			children, err := readChildren(ctx, b.objects, &parent.subtree, nil)
			if err != nil {
				return err
			}
			appendEdges(&item{}, children, parent.alignedLevelCount, parent.isLast)
		}
	}
	return nil
}

// needsDescent reports whether added, as the next item, cannot be reused whole.
func (b *builder) needsDescent(added *item, isLast bool) bool {
	alignedLevelCount := 0
	for alignedLevelCount <= added.level && (alignedLevelCount >= len(b.levels) || len(b.levels[alignedLevelCount].items) == 0) {
		alignedLevelCount++
	}
	return !added.isReusable(alignedLevelCount, isLast)
}

func (b *builder) addItem(ctx context.Context, added *item, isLast bool) error {
	if !b.needsDescent(added, isLast) {
		return b.appendToParent(added)
	}
	children, err := readChildren(ctx, b.objects, added, nil)
	for index := 0; err == nil && index < len(children); index++ {
		err = b.addItem(ctx, &children[index], isLast && index == len(children)-1)
	}
	return err
}

func (b *builder) appendToParent(child *item) error {
	level := child.level + 1
	for len(b.levels) <= level {
		buffer := acquireBuffer()
		buffer.items = buffer.items[:0]
		b.levels = append(b.levels, unfinishedNode{nodeBuffer: buffer})
	}
	parent := &b.levels[level]
	parent.items = append(parent.items, *child)
	if parent.detector.addItem(child) {
		return b.finishNode(level)
	}
	return nil
}

func (b *builder) finishNode(level int) error {
	items := b.levels[level].items
	b.levels[level].items, b.levels[level].detector = items[:0], boundaryDetector{}
	node, err := writeNode(b.objects, items)
	if err != nil {
		return err
	}
	return b.appendToParent(&node)
}

// finishRoot writes the unfinished nodes, and returns the root: the node of the lowest level that has
// only one. The builder cannot be used afterwards.
func (b *builder) finishRoot(ctx context.Context) (object.Hash, error) {
	defer func() {
		for _, node := range b.levels {
			bufferPool.Put(node.nodeBuffer)
		}
	}()
	if err := b.flushQueue(ctx, true); err != nil {
		return object.Hash{}, err
	}
	for level := 0; level < len(b.levels); level++ {
		items := b.levels[level].items
		if level > 0 && level == len(b.levels)-1 && len(items) == 1 {
			return b.skipSingleChildren(ctx, items[0])
		}
		if len(items) > 0 {
			if err := b.finishNode(level); err != nil {
				return object.Hash{}, err
			}
		}
	}
	return EmptyRoot, nil
}

// skipSingleChildren descends from top to the first node that is a leaf or has several children.
func (b *builder) skipSingleChildren(ctx context.Context, top item) (object.Hash, error) {
	for top.level > 0 {
		children, err := readChildren(ctx, b.objects, &top, nil)
		if err != nil {
			return object.Hash{}, err
		}
		if len(children) > 1 {
			break
		}
		top = children[0]
	}
	return top.hash, nil
}
