package tree

import (
	"bytes"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// nodesPerSearchStep is the number of nodes that FindKeysInTrees prefetches together.
	nodesPerSearchStep = 1024
	// maxVisitedNodeCount bounds the memory of FindKeysInTrees. Past it, shared nodes are read again.
	maxVisitedNodeCount = 1 << 20
)

// FindKeysInTrees returns those of keys that at least one of roots holds with a value that isMatch accepts. It reads a node that several trees share once.
func FindKeysInTrees(ctx context.Context, reader object.Reader, roots []object.Hash, keys []string,
	isMatch func(key string, ref value.Ref) bool) (map[string]bool, error) {
	sortedKeys := make([][]byte, len(keys))
	for index, key := range slices.Sorted(slices.Values(keys)) {
		sortedKeys[index] = []byte(key)
	}
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	isFound, isVisited := map[string]bool{}, map[object.Hash]bool{}
	var pending []item
	for len(pending)+len(roots) > 0 {
		if len(pending) == 0 {
			count := min(len(roots), nodesPerSearchStep)
			for _, root := range roots[:count] {
				if root != EmptyRoot {
					pending = append(pending, item{hash: root, level: unknownLevel})
				}
			}
			roots = roots[count:]
		}
		start := max(0, len(pending)-nodesPerSearchStep)
		parents := slices.Clone(pending[start:])
		pending = pending[:start]
		hashes := make([]object.Hash, len(parents))
		for index := range parents {
			hashes[index] = parents[index].hash
		}
		if err := prefetchNodes(ctx, reader, hashes); err != nil {
			return nil, err
		}
		if len(isVisited) > maxVisitedNodeCount {
			clear(isVisited)
		}
		for index := range parents {
			children, err := readChildren(ctx, reader, &parents[index], buffer)
			if err != nil {
				return nil, err
			}
			for _, child := range children {
				keyIndex, _ := slices.BinarySearchFunc(sortedKeys, child.first, bytes.Compare)
				switch {
				case keyIndex == len(sortedKeys) || bytes.Compare(sortedKeys[keyIndex], child.last) > 0:
				case child.level == entryLevel:
					if key := string(child.first); isMatch(key, child.getValue()) {
						isFound[key] = true
					}
				case !isVisited[child.hash]:
					isVisited[child.hash], pending = true, append(pending, child.cloneKeys())
				}
			}
		}
	}
	return isFound, nil
}

// HasPrefix reports whether a key of the tree starts with prefix. It reads only the nodes whose ranges contain all such keys.
func HasPrefix(ctx context.Context, reader object.Reader, root object.Hash, prefix string) (found bool, err error) {
	if root == EmptyRoot {
		return false, nil
	}
	_, err = readPath(ctx, reader, root, func(items []item) int {
		index := findFirstReaching(items, []byte(prefix))
		if found = index < len(items) && bytes.HasPrefix(items[index].last, []byte(prefix)); found {
			return -1
		}
		return index
	})
	return found, err
}
