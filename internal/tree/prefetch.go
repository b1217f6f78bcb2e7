package tree

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

// maxPrefetchSpanCount bounds the memory of PrefetchMerges. Past it, each merge batches its own reads.
const maxPrefetchSpanCount = 1 << 16

// destinationIndex is the pair index of the destination's own changes, of which only the edges are read.
const destinationIndex = -1

// RootPair is the root of a merge base and the root of one side.
type RootPair struct{ Base, Side object.Hash }

// endpoint is the first or last key of an item that differs between the trees of a pair.
type endpoint struct {
	key       []byte
	pairIndex int
}

// prefetchSpan is a span of the comparison of a pair or, if isMerge is set, of its merge into the destination.
type prefetchSpan struct {
	*span
	pairIndex int
	isMerge   bool
	// isEdge is set on the first and last child of a span. A merge rebuilds both ends of a run that it takes over.
	isEdge bool
}

// mergePrefetcher descends into all trees one level at a time.
type mergePrefetcher struct {
	reader    object.Reader
	next      []prefetchSpan
	endpoints []endpoint
}

// PrefetchMerges prefetches the nodes that merging each side of pairs into destination, one after
// another, is likely to read, with one Prefetch call for a level of all trees. It descends where a side's
// changes meet those of destination or of another side, and skips the subtrees that only one changed.
// others has the base and the two sides of further merges.
func PrefetchMerges(ctx context.Context, reader object.Reader, destination object.Hash, pairs []RootPair, others ...[3]object.Hash) error {
	var hashes []object.Hash
	for _, pair := range pairs {
		hashes = append(hashes, pair.Base, destination, pair.Side)
	}
	for _, trees := range others {
		hashes = append(hashes, trees[:]...)
	}
	roots, err := readRoots(ctx, reader, hashes...)
	if err != nil {
		return err
	}
	p := &mergePrefetcher{reader: reader}
	addRoots := func(kind prefetchSpan, roots ...*item) {
		p.addSpans(kind, p.getExpander(kind).newRootSpans(newPrefixRange(nil), roots))
	}
	for index := range pairs {
		trees := roots[maxTreeCount*index:][:maxTreeCount]
		addRoots(prefetchSpan{pairIndex: index, isMerge: true}, trees...)
		addRoots(prefetchSpan{pairIndex: index}, trees[baseIndex], trees[rightIndex])
		if index == 0 {
			addRoots(prefetchSpan{pairIndex: destinationIndex}, trees[baseIndex], trees[leftIndex])
		}
	}
	for trees := range slices.Chunk(roots[maxTreeCount*len(pairs):], maxTreeCount) {
		addRoots(prefetchSpan{isMerge: true}, trees...)
	}
	for len(p.next) > 0 && len(p.endpoints) < 4*maxPrefetchSpanCount {
		if err := p.descendLevel(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (p *mergePrefetcher) getExpander(kind prefetchSpan) spanExpander {
	if kind.isMerge {
		return spanExpander{reader: p.reader, classify: func(s *span) bool { return classifyMergeSpan(s, true) }}
	}
	return spanExpander{reader: p.reader, classify: hasDifference}
}

func (p *mergePrefetcher) descendLevel(ctx context.Context) error {
	slices.SortFunc(p.endpoints, func(a, b endpoint) int { return bytes.Compare(a.key, b.key) })
	level := slices.DeleteFunc(p.next, func(candidate prefetchSpan) bool {
		return !candidate.isMerge && !candidate.isEdge && (candidate.pairIndex == destinationIndex || !p.hasForeignEndpoint(candidate))
	})
	var hashes []object.Hash
	for _, current := range level {
		hashes = current.appendReads(hashes)
	}
	if err := prefetchNodes(ctx, p.reader, hashes); err != nil {
		return err
	}
	p.next = nil
	level = slices.DeleteFunc(level, func(current prefetchSpan) bool { return current.isFinal })
	groups := pipeline.Group(pipeline.IterateSlice(level), maxGroupSize, pipeline.CountOne)
	for children, err := range pipeline.Flatten(pipeline.Map(ctx, groups, p.expandGroup)) {
		if err != nil || len(p.next) >= maxPrefetchSpanCount {
			return err
		}
		p.addSpans(level[0], children)
		level = level[1:]
	}
	return nil
}

// expandGroup returns the children of each of group.
func (p *mergePrefetcher) expandGroup(ctx context.Context, group []prefetchSpan) (children [][]*span, err error) {
	children = make([][]*span, len(group))
	for index := 0; index < len(group) && err == nil; index++ {
		children[index], err = p.getExpander(group[index]).expandSpan(ctx, group[index].span)
	}
	return children, err
}

// addSpans queues the children of parent, and records the endpoints of a comparison.
func (p *mergePrefetcher) addSpans(parent prefetchSpan, children []*span) {
	// An item that lies between two keys of its enclosing leaf is the only child, and remains part of its run.
	isSameItem := len(children) == 1 && parent.getEnclosingLeaf() != nil
	for index, child := range children {
		if child.complete {
			continue
		}
		isEdge := (index == 0 || index == len(children)-1) && (parent.isEdge || !isSameItem)
		p.next = append(p.next, prefetchSpan{child, parent.pairIndex, parent.isMerge, isEdge})
		for _, current := range child.items {
			if current == nil || parent.isMerge || parent.pairIndex == destinationIndex {
				continue
			}
			for _, key := range [][]byte{current.first, current.last} {
				if bytes.Compare(key, child.lower) > 0 && bytes.Compare(key, child.upper) <= 0 {
					p.endpoints = append(p.endpoints, endpoint{key, parent.pairIndex})
				}
			}
		}
	}
}

// getEnclosingLeaf returns the base's leaf if that is read first, because it encloses the side's item, or else nil.
func (s prefetchSpan) getEnclosingLeaf() *item {
	if s.span == nil || s.isFinal || !s.isSelected[baseIndex] || s.items[baseIndex].level != 0 {
		return nil
	}
	return s.items[baseIndex]
}

// hasForeignEndpoint reports whether the changes of another pair begin or end within candidate or its enclosing leaf,
// or at the lower bound.
func (p *mergePrefetcher) hasForeignEndpoint(candidate prefetchSpan) bool {
	keys := candidate.keyRange
	if leaf := candidate.getEnclosingLeaf(); leaf != nil {
		keys.lower = slices.MinFunc([][]byte{keys.lower, leaf.first}, bytes.Compare)
		keys.upper = slices.MaxFunc([][]byte{keys.upper, leaf.last}, bytes.Compare)
	}
	index := sort.Search(len(p.endpoints), func(index int) bool { return bytes.Compare(p.endpoints[index].key, keys.lower) >= 0 })
	for ; index < len(p.endpoints) && bytes.Compare(p.endpoints[index].key, keys.upper) <= 0; index++ {
		if p.endpoints[index].pairIndex != candidate.pairIndex {
			return true
		}
	}
	return false
}
