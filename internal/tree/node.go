package tree

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"unicode/utf8"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// entryLevel is the level of an item that is an entry. Leaves have level 0.
	entryLevel = -1
	// unknownLevel marks a root that has not been read. Its key range is unknown too.
	unknownLevel = maxLevel + 1
)

// item is one element of a node: an entry in a leaf, and otherwise a subtree.
type item struct {
	// first and last are the smallest and largest key. In an entry both are its key.
	first, last []byte
	// hash addresses the subtree's node or the entry's value. size is the value's size.
	hash  object.Hash
	size  int64
	level int
	// hasSuccessor is set on a subtree that is known to end by the boundary rule, and not merely
	// because its tree ends.
	hasSuccessor bool
}

// nodeBuffer is reusable memory for one node.
type nodeBuffer struct {
	items []item
	// data holds the keys of a decoded node, or the body of an encoded one.
	data []byte
}

var bufferPool = sync.Pool{New: func() any { return new(nodeBuffer) }}

func acquireBuffer() *nodeBuffer { return bufferPool.Get().(*nodeBuffer) }

func newEntryItem(key []byte, ref value.Ref) item {
	return item{first: key, last: key, hash: ref.Hash, size: ref.Size, level: entryLevel}
}

func (i *item) getValue() value.Ref { return value.Ref{Hash: i.hash, Size: i.size} }

// countKeyBytes returns the length of the keys that i's parent stores for it, before compression.
func (i *item) countKeyBytes() int {
	if i.level == entryLevel {
		return len(i.last)
	}
	return len(i.first) + len(i.last)
}

// endsAtBoundary reports whether more keys can follow the subtree i without changing it.
func (i *item) endsAtBoundary() bool { return i.hasSuccessor || computeRank(i.last) > i.level }

// areEqual reports whether two items, each possibly nil, have the same contents.
func areEqual(left, right *item) bool {
	if left == nil || right == nil {
		return left == right
	}
	return left.hash == right.hash && left.size == right.size && left.level == right.level &&
		bytes.Equal(left.first, right.first) && bytes.Equal(left.last, right.last)
}

// findFirstReaching returns the index of the first of the sorted items whose last key is at least key.
func findFirstReaching(items []item, key []byte) int {
	return sort.Search(len(items), func(index int) bool { return bytes.Compare(items[index].last, key) >= 0 })
}

// selectOverlapping returns the sorted items that intersect the closed key range [first, last].
func selectOverlapping(items []item, first, last []byte) []item {
	items = items[findFirstReaching(items, first):]
	return items[:sort.Search(len(items), func(index int) bool { return bytes.Compare(items[index].first, last) > 0 })]
}

// appendNode appends the body of the node that holds items, of which there is at least one.
func appendNode(body []byte, items []item) []byte {
	keyBytes := 0
	for index := range items {
		keyBytes += items[index].countKeyBytes()
	}
	body = codec.AppendInt(codec.AppendInt(codec.AppendInt(body, items[0].level+1), len(items)), keyBytes)
	var previous []byte
	for index := range items {
		child := &items[index]
		body = append(appendKey(body, previous, child.first), child.hash[:]...)
		if child.level == entryLevel {
			body = codec.AppendInt(body, child.size)
		} else {
			body = appendKey(body, child.first, child.last)
		}
		previous = child.last
	}
	return body
}

// appendKey appends the length of the longest prefix that key shares with previous, then the rest.
func appendKey(body, previous, key []byte) []byte {
	shared := 0
	for limit := min(len(previous), len(key)); shared < limit && previous[shared] == key[shared]; {
		shared++
	}
	return codec.AppendBytes(codec.AppendInt(body, shared), key[shared:])
}

// keyDecoder expands the prefix-compressed keys of one node into keys, without exceeding its capacity.
type keyDecoder struct {
	keys, previous []byte
}

// readKey returns the next key, which must exceed the previous key or, if canRepeat, equal it.
func (k *keyDecoder) readKey(decoder *codec.Decoder, canRepeat bool) []byte {
	shared := decoder.ReadBounded(len(k.previous))
	suffix := decoder.ReadRaw(decoder.ReadBounded(MaxKeySize - shared))
	isOrdered := canRepeat && shared == len(k.previous)
	if len(suffix) > 0 {
		isOrdered = shared == len(k.previous) || suffix[0] > k.previous[shared]
	}
	start, end := len(k.keys), len(k.keys)+shared+len(suffix)
	if !isOrdered || end > cap(k.keys) || (shared == 0 && len(suffix) > 0 && !utf8.RuneStart(suffix[0])) {
		decoder.Fail()
		return nil
	}
	k.keys = append(append(k.keys, k.previous[:shared]...), suffix...)
	k.previous = k.keys[start:end:end]
	return k.previous
}

// decodeNode returns the items of a non-empty node. They and their keys are stored in buffer.
func decodeNode(body []byte, buffer *nodeBuffer) ([]item, error) {
	decoder := codec.NewDecoder(body)
	level := decoder.ReadBounded(maxLevel) - 1
	itemCount := decoder.ReadBounded(maxItemCount)
	keyBytes := decoder.ReadBounded(keyBytesThreshold + 2*MaxKeySize)
	buffer.items, buffer.data = slices.Grow(buffer.items[:0], itemCount), slices.Grow(buffer.data[:0], keyBytes)
	items, keys := buffer.items[:itemCount], keyDecoder{keys: buffer.data[:0:keyBytes]}
	for index := range items {
		child := &items[index]
		child.level, child.hasSuccessor, child.size = level, true, 0
		child.first = keys.readKey(decoder, false)
		decoder.ReadInto(child.hash[:])
		if level == entryLevel {
			child.last, child.size = child.first, decoder.ReadInt()
		} else {
			child.last = keys.readKey(decoder, true)
		}
		if child.hash.IsZero() {
			decoder.Fail()
		}
	}
	// Every key starts at a rune boundary, so each is valid UTF-8 if their concatenation is.
	if itemCount == 0 || len(keys.keys) != keyBytes || bytes.IndexByte(keys.keys, 0) >= 0 || !utf8.Valid(keys.keys) {
		decoder.Fail()
	}
	return items, decoder.Finish("tree node")
}

// summarizeNode returns the item by which a parent refers to the node that holds items.
func summarizeNode(hash object.Hash, items []item) item {
	return item{first: items[0].first, last: items[len(items)-1].last, hash: hash, level: items[0].level + 1}
}

// checkChildren verifies that the node holding children has the level and key range that parent records.
func checkChildren(parent *item, children []item) error {
	if actual := summarizeNode(parent.hash, children); parent.level != unknownLevel && !areEqual(parent, &actual) {
		return failure.Errorf(failure.ErrCorrupt, "tree node %s does not match the level and key range in its parent", parent.hash)
	}
	return nil
}

// readChildren returns the items of the subtree parent. They are read-only, and may be stored in buffer unless that is nil.
func readChildren(ctx context.Context, reader object.Reader, parent *item, buffer *nodeBuffer) ([]item, error) {
	if caching, isCaching := reader.(CachingReader); isCaching && caching.GetNodeCache() != nil {
		return caching.GetNodeCache().readChildren(ctx, reader, parent)
	} else if buffer == nil {
		buffer = new(nodeBuffer)
	}
	return decodeChildren(ctx, reader, parent, buffer)
}

// decodeChildren is readChildren for a caller that owns buffer, and so may modify the items.
func decodeChildren(ctx context.Context, reader object.Reader, parent *item, buffer *nodeBuffer) ([]item, error) {
	body, err := object.ReadBody(ctx, reader, parent.hash, object.KindNode)
	if err != nil {
		return nil, err
	}
	children, err := decodeNode(body, buffer)
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", parent.hash, err)
	}
	children[len(children)-1].hasSuccessor = parent.hasSuccessor
	return children, checkChildren(parent, children)
}

// readRoots returns the item of each root, or nil for an empty tree, after one Prefetch call.
func readRoots(ctx context.Context, reader object.Reader, roots ...object.Hash) ([]*item, error) {
	stored := slices.DeleteFunc(slices.Clone(roots), func(root object.Hash) bool { return root == EmptyRoot })
	if err := prefetchNodes(ctx, reader, stored); err != nil {
		return nil, err
	}
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	items := make([]*item, len(roots))
	for index, root := range roots {
		if root == EmptyRoot {
			continue
		}
		children, err := readChildren(ctx, reader, &item{hash: root, level: unknownLevel}, buffer)
		if err != nil {
			return nil, err
		}
		items[index] = new(summarizeNode(root, children).cloneKeys())
	}
	return items, nil
}

// writeNode stores the node that holds items, and returns the item that refers to it.
func writeNode(writer object.Writer, items []item) (item, error) {
	if items[0].level >= maxLevel {
		return item{}, failure.Errorf(failure.ErrCorrupt, "tree node %s is at the maximum level, %d", items[0].hash, maxLevel)
	}
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	buffer.data = appendNode(buffer.data[:0], items)
	hash, err := writer.Write(object.KindNode, buffer.data)
	node := summarizeNode(hash, items)
	node.hasSuccessor = true
	return node.cloneKeys(), err
}

// cloneKeys returns a copy of i whose keys do not alias a nodeBuffer.
func (i item) cloneKeys() item {
	if i.level == entryLevel {
		return newEntryItem(bytes.Clone(i.last), i.getValue())
	}
	keys := slices.Concat(i.first, i.last)
	i.first, i.last = keys[:len(i.first)], keys[len(i.first):]
	return i
}

// ListChildNodes returns the nodes that the node with body refers to: none for a leaf.
func ListChildNodes(body []byte) ([]object.Hash, error) {
	if codec.NewDecoder(body).ReadInt() == 0 {
		return nil, nil
	}
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	children, err := decodeNode(body, buffer)
	hashes := make([]object.Hash, len(children))
	for index := range children {
		hashes[index] = children[index].hash
	}
	return hashes, err
}
