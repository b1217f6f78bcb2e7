package tree

import (
	"bytes"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

const nodesPerComparisonStep = 256

// comparison has the items of one key range: first those of a tree, and then the distinct lists of its parents. A key that both the first
// list and another lack is unchanged. Every other key of the range is in the lists as it is in the trees.
type comparison [][]item

// ListChangedKeys returns, in order, the keys whose value under root differs from that under each of parents. It reads no subtree that
// root shares with a parent, and gives up if it needs more than nodeLimit nodes.
func ListChangedKeys(ctx context.Context, reader object.Reader, root object.Hash, parents []object.Hash, nodeLimit int) (keys []string, isWithinLimit bool, err error) {
	if isWithinLimit, err = VisitChangedKeys(ctx, reader, root, parents, nodeLimit, func(key string) bool {
		keys = append(keys, key)
		return true
	}); !isWithinLimit {
		keys = nil
	}
	return keys, isWithinLimit, err
}

// VisitChangedKeys is ListChangedKeys, and also gives up once visit returns false.
func VisitChangedKeys(ctx context.Context, reader object.Reader, root object.Hash, parents []object.Hash, nodeLimit int, visit func(key string) bool) (isComplete bool, _ error) {
	if len(parents) == 0 {
		parents = []object.Hash{EmptyRoot}
	}
	if slices.Contains(parents, root) {
		return true, nil
	}
	roots, err := readRoots(ctx, reader, append([]object.Hash{root}, parents...)...)
	if err != nil {
		return false, err
	}
	whole, level := make(comparison, len(roots)), entryLevel
	for index, top := range roots {
		if top != nil {
			whole[index], level = []item{*top}, max(level, top.level)
		}
	}
	search := keySearch{reader: reader, remainingNodeCount: nodeLimit, visit: visit}
	if err := search.compareParts(ctx, whole.splitChanges(), level); err != nil || search.remainingNodeCount < 0 {
		return false, err
	}
	return true, nil
}

// keySearch is one call of VisitChangedKeys. It has given up once remainingNodeCount is negative.
type keySearch struct {
	reader             object.Reader
	remainingNodeCount int
	visit              func(key string) bool
}

// compareParts visits the changed keys of parts, whose items have at most level. It is depth-first, so that it holds the children of about
// nodesPerComparisonStep nodes on each level.
func (s *keySearch) compareParts(ctx context.Context, parts []comparison, level int) error {
	for ; level == entryLevel && len(parts) > 0; parts = parts[1:] {
		if !s.visit(string(slices.Concat(parts[0]...)[0].last)) {
			s.remainingNodeCount = -1
			return nil
		}
	}
	for len(parts) > 0 {
		var hashes []object.Hash
		count := 0
		for ; count < len(parts) && len(hashes) < pipeline.SelectBufferSize(nodesPerComparisonStep, nodesPerComparisonStep/4); count++ {
			for _, list := range parts[count] {
				for index := 0; index < len(list) && list[index].level == level; index++ {
					hashes = append(hashes, list[index].hash)
				}
			}
		}
		if s.remainingNodeCount -= len(hashes); s.remainingNodeCount < 0 {
			return nil
		} else if err := prefetchNodes(ctx, s.reader, hashes); err != nil {
			return err
		}
		var next []comparison
		for _, c := range parts[:count] {
			if err := c.expandLevel(ctx, s.reader, level); err != nil {
				return err
			}
			next = append(next, c.splitChanges()...)
			clear(c)
		}
		if err := s.compareParts(ctx, next, level-1); err != nil {
			return err
		}
		parts = parts[count:]
	}
	return nil
}

// expandLevel replaces each subtree of level by its children.
func (c comparison) expandLevel(ctx context.Context, reader object.Reader, level int) error {
	for index, list := range c {
		if len(list) > 0 && list[0].level == level {
			c[index] = nil
			for _, parent := range list {
				children, err := decodeChildren(ctx, reader, &parent, new(nodeBuffer)) // removeUnchanged modifies them
				if err != nil {
					return err
				} else if c[index] != nil {
					children = append(c[index], children...)
				}
				c[index] = children
			}
		}
	}
	return nil
}

// removeUnchanged removes each item of the first list that another list has too, from both. It then removes the items whose ranges
// both the first list and another lack.
func (c comparison) removeUnchanged() {
	rests, keptCounts := slices.Clone(c), make([]int, len(c))
	keepItems := func(index, count int) {
		keptCounts[index] += copy(c[index][keptCounts[index]:], rests[index][:count])
		rests[index] = rests[index][count:]
	}
	c[0] = slices.DeleteFunc(c[0], func(next item) bool {
		for index := 1; index < len(c); index++ {
			for len(rests[index]) > 0 && bytes.Compare(rests[index][0].last, next.first) < 0 {
				keepItems(index, 1)
			}
			if len(rests[index]) > 0 && areEqual(&rests[index][0], &next) {
				rests[index] = rests[index][1:]
				return true
			}
		}
		return false
	})
	for index := 1; index < len(c); index++ {
		keepItems(index, len(rests[index]))
		c[index] = c[index][:keptCounts[index]]
	}
	for index := 1; index < len(c) && len(c) > 2; index++ {
		var kept []item
		for _, next := range c[index] {
			lacksRange := func(list []item) bool { return len(selectOverlapping(list, next.first, next.last)) == 0 }
			if !lacksRange(c[0]) || !slices.ContainsFunc(c[1:], lacksRange) {
				kept = append(kept, next)
			}
		}
		c[index] = kept
	}
}

// splitChanges divides c wherever no item spans two keys, and returns the parts in which the first list equals no other.
func (c comparison) splitChanges() (parts []comparison) {
	c.removeUnchanged()
	areListsEqual := func(left, right []item) bool {
		return slices.EqualFunc(left, right, func(a, b item) bool { return areEqual(&a, &b) })
	}
	for rest, lengths := slices.Clone(c), make([]int, len(c)); ; clear(lengths) {
		var last []byte // of the part
		for _, list := range rest {
			if len(list) > 0 && (last == nil || bytes.Compare(list[0].last, last) < 0) {
				last = list[0].last
			}
		}
		if last == nil {
			return parts
		}
		for hasGrown := true; hasGrown; {
			hasGrown = false
			for index, list := range rest {
				for ; lengths[index] < len(list) && bytes.Compare(list[lengths[index]].first, last) <= 0; lengths[index]++ {
					if next := list[lengths[index]].last; bytes.Compare(next, last) > 0 {
						last, hasGrown = next, true
					}
				}
			}
		}
		var part comparison
		isUnchanged := false
		for index, length := range lengths {
			list := rest[index][:length]
			if rest[index] = rest[index][length:]; !isUnchanged {
				equalIndex := slices.IndexFunc(part, func(other []item) bool { return areListsEqual(other, list) })
				if isUnchanged = equalIndex == 0; equalIndex < 0 {
					part = append(part, list)
				}
			}
		}
		if !isUnchanged {
			parts = append(parts, part)
		}
	}
}
