package tree

import (
	"bytes"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// comparison has the items of one key range: first those of a tree, and then the distinct lists of its parents. A key that both the first
// list and another lack is unchanged. Every other key of the range is in the lists as it is in the trees.
type comparison [][]item

// ListChangedKeys returns, in order, the keys whose value under root differs from that under each of parents. It reads no subtree that
// root shares with a parent, and gives up if it needs more than nodeLimit nodes.
func ListChangedKeys(ctx context.Context, reader object.Reader, root object.Hash, parents []object.Hash, nodeLimit int) (keys []string, isWithinLimit bool, _ error) {
	if len(parents) == 0 {
		parents = []object.Hash{EmptyRoot}
	}
	if slices.Contains(parents, root) {
		return nil, true, nil
	}
	roots, err := readRoots(ctx, reader, append([]object.Hash{root}, parents...)...)
	if err != nil {
		return nil, false, err
	}
	whole, level := make(comparison, len(roots)), entryLevel
	for index, top := range roots {
		if top != nil {
			whole[index], level = []item{*top}, max(level, top.level)
		}
	}
	pending := whole.splitChanges()
	for ; level > entryLevel && len(pending) > 0; level-- {
		var hashes []object.Hash
		for _, c := range pending {
			for _, node := range slices.Concat(c...) {
				if node.level == level {
					hashes = append(hashes, node.hash)
				}
			}
		}
		if nodeLimit -= len(hashes); nodeLimit < 0 {
			return nil, false, nil
		} else if err := prefetchNodes(ctx, reader, hashes); err != nil {
			return nil, false, err
		}
		var next []comparison
		for _, c := range pending {
			if err := c.expandLevel(ctx, reader, level); err != nil {
				return nil, false, err
			} else if level > 0 {
				next = append(next, c.splitChanges()...)
				continue
			}
			for _, entries := range c.splitChanges() {
				keys = append(keys, string(slices.Concat(entries...)[0].last))
			}
			clear(c)
		}
		pending = next
	}
	return keys, true, nil
}

// expandLevel replaces each subtree of level by its children.
func (c comparison) expandLevel(ctx context.Context, reader object.Reader, level int) error {
	for index, list := range c {
		if len(list) > 0 && list[0].level == level {
			c[index] = nil
			for _, parent := range list {
				children, err := readChildren(ctx, reader, &parent, nil)
				if c[index] = append(c[index], children...); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// removeUnchanged removes each item of the first list that another list has too, from both. It then removes the items whose ranges
// both the first list and another lack.
func (c comparison) removeUnchanged() {
	c[0] = slices.DeleteFunc(c[0], func(next item) bool {
		for index := 1; index < len(c); index++ {
			if position := findFirstReaching(c[index], next.first); position < len(c[index]) && areEqual(&c[index][position], &next) {
				c[index] = slices.Delete(c[index], position, position+1)
				return true
			}
		}
		return false
	})
	for index := 1; index < len(c); index++ {
		c[index] = slices.DeleteFunc(slices.Clone(c[index]), func(next item) bool {
			lacksRange := func(list []item) bool { return len(selectOverlapping(list, next.first, next.last)) == 0 }
			return lacksRange(c[0]) && slices.ContainsFunc(c[1:], lacksRange)
		})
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
