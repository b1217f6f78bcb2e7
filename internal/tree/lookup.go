package tree

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// ReducePrefixes returns prefixes in ascending order, without those that start with another one.
// Scanning the results in turn yields each selected key once, in key order.
func ReducePrefixes(prefixes []string) []string {
	var reduced []string
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(reduced) == 0 || !strings.HasPrefix(prefix, reduced[len(reduced)-1]) {
			reduced = append(reduced, prefix)
		}
	}
	return reduced
}

// GetMany returns the value of each of keys that the tree holds. keys may be in any order. The nodes
// of each level are prefetched together.
func GetMany(ctx context.Context, reader object.Reader, root object.Hash, keys []string) (map[string]value.Ref, error) {
	if len(keys) == 1 {
		ref, found, err := Get(ctx, reader, root, []byte(keys[0]))
		if !found {
			return map[string]value.Ref{}, err
		}
		return map[string]value.Ref{keys[0]: ref}, nil
	}
	// As in Apply, each span carries the requested keys within its range as edits.
	lookups := &span{keyRange: newPrefixRange(nil)}
	for _, key := range slices.Sorted(slices.Values(keys)) {
		lookups.edits = append(lookups.edits, Entry{Key: []byte(key)})
	}
	expander := spanExpander{
		reader:   reader,
		classify: func(s *span) bool { return len(s.edits) > 0 && s.items[leftIndex] != nil },
		joinEntries: func(s *span, entries *itemLists) error {
			for _, lookup := range s.edits {
				for _, match := range selectOverlapping(entries[leftIndex], lookup.Key, lookup.Key) {
					s.output = append(s.output, newEntryItem(lookup.Key, match.getValue()))
				}
			}
			return nil
		},
	}
	refs := make(map[string]value.Ref, len(keys))
	err := visitOutput(ctx, expander, root, lookups, func(entry item) { refs[string(entry.last)] = entry.getValue() })
	return refs, err
}

// VisitNames treats keys as paths, and calls visit with each name directly under prefix, in key
// order. The name of a directory ends in "/". A subtree that lies within one directory is not read.
func VisitNames(ctx context.Context, reader object.Reader, root object.Hash, prefix string, visit func(string)) error {
	getName := func(key []byte) []byte {
		name := key[len(prefix):]
		if index := bytes.IndexByte(name, '/'); index >= 0 {
			return name[:index+1]
		}
		return name
	}
	expander := spanExpander{
		reader: reader,
		classify: func(s *span) bool {
			subtree := s.items[leftIndex]
			if subtree == nil {
				return false
			}
			s.complete = s.containsItem(subtree) && bytes.Equal(getName(subtree.first), getName(subtree.last))
			return true
		},
		joinEntries: func(s *span, entries *itemLists) error {
			for _, entry := range entries[leftIndex] {
				s.output = append(s.output, entry.cloneKeys())
			}
			return nil
		},
	}
	var previous []byte
	return visitOutput(ctx, expander, root, &span{keyRange: newPrefixRange([]byte(prefix))}, func(found item) {
		if name := getName(found.first); !bytes.Equal(name, previous) {
			visit(string(name))
			previous = name
		}
	})
}

// visitOutput traverses the part of one tree that start covers, with that tree at leftIndex, and
// calls visit with each output item in key order.
func visitOutput(ctx context.Context, expander spanExpander, root object.Hash, start *span, visit func(item)) error {
	roots, err := readRoots(ctx, expander.reader, root)
	if err != nil || roots[0] == nil {
		return err
	}
	lists := itemLists{leftIndex: start.selectItems([]item{*roots[0]})}
	return expander.newTraversal(ctx, func(result *span) error {
		for _, found := range result.output {
			visit(found)
		}
		return nil
	}).runTasks(ctx, expander.splitSpan(start, lists))
}

// ReadNeighbors reads the nodes on the paths to the last key before prefix and to the first key after
// the keys that start with it. Apply needs them to move a node boundary at either end of prefix. A boundary at a
// size limit moves with the one before it, so on each level it reads on to the first node that a key's rank ends.
func ReadNeighbors(ctx context.Context, reader object.Reader, root object.Hash, prefix string) error {
	if root == EmptyRoot {
		return nil
	}
	keys := newPrefixRange([]byte(prefix))
	findPredecessor := func(items []item) int { return len(selectOverlapping(items, nil, keys.lower)) - 1 }
	if _, err := readPath(ctx, reader, root, findPredecessor); err != nil {
		return err
	}
	for level, key := 0, keys.upper; ; {
		path, err := readPath(ctx, reader, root, func(items []item) int { return findFirstReaching(items, key) })
		// path ends with an entry, which follows its node of level 0.
		for ; err == nil && level+1 < len(path); level++ {
			if node := path[len(path)-2-level]; computeRank(node.last) <= level {
				key = append(bytes.Clone(node.last), 0)
				break
			}
		}
		if err != nil || level+1 >= len(path) {
			return err
		}
	}
}

// readPath returns the items that findChild selects below root, down to an entry, or none if it selects no child.
func readPath(ctx context.Context, reader object.Reader, root object.Hash, findChild func([]item) int) (path []item, _ error) {
	for node := (item{hash: root, level: unknownLevel}); node.level != entryLevel; path = append(path, node) {
		children, err := readChildren(ctx, reader, &node, nil)
		if err != nil {
			return nil, err
		}
		index := findChild(children)
		if index < 0 || index == len(children) {
			return nil, nil
		}
		node = children[index]
	}
	return path, nil
}
