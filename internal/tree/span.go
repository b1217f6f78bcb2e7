package tree

import (
	"bytes"
	"context"
	"sort"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// maxTreeCount is the number of trees in a three-way merge.
const maxTreeCount = 3

// keyRange is the set of keys above lower and at most upper.
type keyRange struct{ lower, upper []byte }

// newPrefixRange returns the range of the keys that start with prefix. No key contains 0xff.
func newPrefixRange(prefix []byte) keyRange {
	keys := keyRange{upper: append(bytes.Clone(prefix), 0xff)}
	if bytes.IndexByte(prefix, 0) >= 0 {
		keys.lower = keys.upper
	} else if len(prefix) > 0 {
		keys.lower = bytes.Clone(keys.upper)
		keys.lower[len(prefix)-1]--
	}
	return keys
}

// selectItems returns the sorted items that intersect r.
func (r keyRange) selectItems(items []item) []item {
	if len(items) > 0 && bytes.Compare(items[0].last, r.lower) <= 0 {
		items = items[sort.Search(len(items), func(index int) bool { return bytes.Compare(items[index].last, r.lower) > 0 }):]
	}
	if len(items) > 0 && bytes.Compare(items[len(items)-1].first, r.upper) > 0 {
		items = items[:sort.Search(len(items), func(index int) bool { return bytes.Compare(items[index].first, r.upper) > 0 })]
	}
	return items
}

func (r keyRange) containsItem(candidate *item) bool {
	return bytes.Compare(candidate.first, r.lower) > 0 && bytes.Compare(candidate.last, r.upper) <= 0
}

// span is the task of Scan, Diff, Apply and Merge: a key range that intersects at most one item of
// each tree. An item can extend beyond the range, and then belongs to several spans.
type span struct {
	keyRange
	// items holds the item of each tree, or nil if the tree has no key in the range.
	items [maxTreeCount]*item
	// edits holds Apply's edits within the range.
	edits []Entry
	// isSelected marks the items that the next expansion reads. isFinal says that only entries remain after it.
	isSelected [maxTreeCount]bool
	isFinal    bool

	// A complete span has the result of Apply or Merge in output, and that of Scan or Diff in changes.
	complete bool
	output   []item
	changes  []Change
}

func (s *span) isComplete() bool { return s.complete }

func (s *span) getWeight() int { return 1 + len(s.edits) + len(s.output) + len(s.changes) }

func (s *span) appendReads(hashes []object.Hash) []object.Hash {
	for index, current := range s.items {
		if s.isSelected[index] {
			hashes = append(hashes, current.hash)
		}
	}
	return hashes
}

// selectReads sets isSelected and isFinal. A subtree strictly inside another item's key range is
// postponed, because it may lie between two of that item's keys and then needs no read. Of the
// others, the highest are read, so that equal subtrees meet at the same level.
func (s *span) selectReads() {
	highestLevel := 0
	for index, current := range s.items {
		if current != nil && current.level != entryLevel && !s.isEnclosed(current) {
			s.isSelected[index], highestLevel = true, max(highestLevel, current.level)
		}
	}
	s.isFinal = highestLevel == 0
	for index, current := range s.items {
		if s.isSelected[index] {
			s.isSelected[index] = current.level == highestLevel
		} else if current != nil && current.level != entryLevel {
			s.isFinal = false
		}
	}
}

func (s *span) isEnclosed(inner *item) bool {
	for _, outer := range s.items {
		if outer != nil && outer != inner && bytes.Compare(outer.first, inner.first) < 0 && bytes.Compare(inner.last, outer.last) < 0 {
			return true
		}
	}
	return false
}

// itemLists holds, for each tree, its sorted items within one span.
type itemLists [maxTreeCount][]item

// findSmallestLast returns the smallest last key among the lists' first items, or nil if all are empty.
func (l *itemLists) findSmallestLast() (smallest []byte) {
	for index := range l {
		if list := l[index]; len(list) > 0 && (smallest == nil || bytes.Compare(list[0].last, smallest) < 0) {
			smallest = list[0].last
		}
	}
	return smallest
}

// popEntry removes the smallest key from lists of entries, and stores its value in each tree in
// values. It returns nil if all lists are empty.
func (l *itemLists) popEntry(values *[maxTreeCount]value.Ref) []byte {
	key := l.findSmallestLast()
	for index := range l {
		if list := l[index]; len(list) > 0 && bytes.Equal(list[0].last, key) {
			values[index], l[index] = list[0].getValue(), list[1:]
		} else {
			values[index] = value.Ref{}
		}
	}
	return key
}

// spanExpander holds the steps that differ between the operations on spans.
type spanExpander struct {
	reader object.Reader
	// classify simplifies or completes a new span without reading, and reports whether to keep it.
	classify func(*span) bool
	// joinEntries computes the result of a span from its entries. It must not retain the lists or their keys.
	joinEntries func(*span, *itemLists) error
	// isApply says that the only tree is at leftIndex, and that its unedited items are taken over.
	isApply bool
}

// expandSpan reads the selected items of parent, and completes or splits parent.
func (e spanExpander) expandSpan(ctx context.Context, parent *span) ([]*span, error) {
	var lists itemLists
	for index, current := range parent.items {
		if !parent.isSelected[index] {
			if current != nil {
				lists[index] = []item{*current}
			}
			continue
		}
		var buffer *nodeBuffer
		if parent.isFinal {
			buffer = acquireBuffer()
			defer bufferPool.Put(buffer)
		}
		children, err := readChildren(ctx, e.reader, current, buffer)
		if err != nil {
			return nil, err
		}
		lists[index] = parent.selectItems(children)
	}
	if !parent.isFinal {
		return e.splitSpan(parent, lists), nil
	}
	err := e.joinEntries(parent, &lists)
	if len(parent.output) == 0 && len(parent.changes) == 0 {
		return nil, err
	}
	return []*span{{complete: true, output: parent.output, changes: parent.changes}}, err
}

// splitSpan divides parent after the last key of every item in lists.
func (e spanExpander) splitSpan(parent *span, lists itemLists) []*span {
	var children []*span
	child := new(span)
	lower, edits := parent.lower, parent.edits
	for isLast := false; !isLast; {
		if list := lists[leftIndex]; e.isApply {
			if count := countUnedited(list, keyRange{lower, parent.upper}, edits); count > 0 {
				children = append(children, &span{complete: true, output: list[:count:count]})
				lists[leftIndex], lower = list[count:], list[count-1].last
			}
		}
		upper := lists.findSmallestLast()
		if isLast = upper == nil || bytes.Compare(upper, parent.upper) >= 0; isLast {
			upper = parent.upper
		}
		*child = span{keyRange: keyRange{lower, upper}}
		for index, list := range lists {
			if len(list) > 0 && bytes.Compare(list[0].first, upper) <= 0 {
				child.items[index] = &list[0]
				if bytes.Equal(list[0].last, upper) {
					lists[index] = list[1:]
				}
			}
		}
		editCount := sort.Search(len(edits), func(index int) bool { return bytes.Compare(edits[index].Key, upper) > 0 })
		child.edits, edits, lower = edits[:editCount], edits[editCount:], upper
		if !e.classify(child) {
			continue
		}
		if !child.complete {
			child.selectReads()
			children, child = append(children, child), new(span)
			continue
		}
		// Consecutive items that are taken over share one complete span.
		if len(children) == 0 || !children[len(children)-1].complete {
			children = append(children, &span{complete: true})
		}
		run := children[len(children)-1]
		run.output = append(run.output, *child.items[leftIndex])
	}
	return children
}

// newTraversal returns a traversal that expands spans with e.
func (e spanExpander) newTraversal(ctx context.Context, emit func(*span) error) traversal[*span] {
	return traversal[*span]{reader: e.reader, emit: emit, expand: func(parent *span) ([]*span, error) { return e.expandSpan(ctx, parent) }}
}

// newRootSpans returns the spans that cover keys in the trees with the given roots.
func (e spanExpander) newRootSpans(keys keyRange, roots []*item) []*span {
	var lists itemLists
	for index, root := range roots {
		if root != nil {
			lists[index] = keys.selectItems([]item{*root})
		}
	}
	return e.splitSpan(&span{keyRange: keys}, lists)
}

// takeItem makes source, which may be nil, the only item of s, and completes s if no part of source
// lies outside it. It reports whether s is non-empty.
func (s *span) takeItem(source *item) bool {
	if source == nil {
		return false
	}
	s.items = [maxTreeCount]*item{leftIndex: source}
	s.complete = s.containsItem(source)
	return true
}
