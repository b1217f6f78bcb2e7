// Package tree implements a prolly tree: an immutable, ordered Merkle B-tree from keys to values.
// Node boundaries depend on the keys alone, so equal contents give an equal root.
//
// Every operation that reads more than one path descends level by level, and announces each level's
// nodes to object.Reader.Prefetch in wide, bounded batches. All functions are safe for concurrent
// use, and validate the nodes that they read.
package tree

import (
	"bytes"
	"context"
	"unicode/utf8"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// MaxKeySize is the length of the longest key in bytes.
const MaxKeySize = 4096

// EmptyRoot is the root of the tree without entries. It is never read, written or visited.
var EmptyRoot = object.Hash{
	0x9d, 0x9f, 0x29, 0x05, 0x27, 0xa6, 0xbe, 0x62, 0x6a, 0x8f, 0x59, 0x85, 0xb2, 0x6e, 0x19, 0xb2,
	0x37, 0xb4, 0x48, 0x72, 0xb0, 0x36, 0x31, 0x81, 0x1d, 0xf4, 0x41, 0x6f, 0xc1, 0x71, 0x31, 0x78,
}

// Entry is a key and its value. As an edit, an Entry with a zero Value deletes its key.
type Entry struct {
	Key   []byte
	Value value.Ref
}

// ValidateKey returns failure.ErrInvalid unless key is 1 to MaxKeySize bytes of UTF-8 without NUL.
func ValidateKey(key []byte) error {
	switch {
	case len(key) == 0:
		return failure.Errorf(failure.ErrInvalid, "key is empty; use 1 to %d bytes", MaxKeySize)
	case len(key) > MaxKeySize:
		return failure.Errorf(failure.ErrInvalid, "key %.40q... has %d bytes; use at most %d", key, len(key), MaxKeySize)
	case bytes.IndexByte(key, 0) >= 0:
		return failure.Errorf(failure.ErrInvalid, "key %.200q contains a NUL byte; remove it", key)
	case !utf8.Valid(key):
		return failure.Errorf(failure.ErrInvalid, "key %.200q is not valid UTF-8; convert it to UTF-8", key)
	}
	return nil
}

// Get returns the value of key, and whether the tree holds key.
func Get(ctx context.Context, reader object.Reader, root object.Hash, key []byte) (value.Ref, bool, error) {
	refs, err := GetInTrees(ctx, reader, []object.Hash{root}, key)
	if err != nil {
		return value.Ref{}, false, err
	}
	return refs[0], !refs[0].IsZero(), nil
}

// GetInTrees returns the value of key under each of roots, or a zero Ref where key is absent. It
// descends all trees together, with one Prefetch call a step, and reads a node that several of them
// share once.
func GetInTrees(ctx context.Context, reader object.Reader, roots []object.Hash, key []byte) ([]value.Ref, error) {
	return GetInIncompleteTrees(ctx, reader, roots, key, func(error) bool { return false })
}

// UnknownSize marks a result of GetInIncompleteTrees that has the hash of a lost node instead of a value. Equal such results stand for equal values.
const UnknownSize = -1

// GetInIncompleteTrees is GetInTrees, except that a read whose error isLost accepts gives a Ref with UnknownSize.
func GetInIncompleteTrees(ctx context.Context, reader object.Reader, roots []object.Hash, key []byte, isLost func(error) bool) ([]value.Ref, error) {
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	// cursors holds the item of each tree that may contain key. A finished one is an entry, zero if absent.
	cursors := make([]item, len(roots))
	for index, root := range roots {
		if cursors[index].level = entryLevel; root != EmptyRoot {
			cursors[index] = item{hash: root, level: unknownLevel}
		}
	}
	type step struct{ parent, child item }
	steps := map[object.Hash]*step{}
	for {
		var hashes []object.Hash
		for index := range cursors {
			if cursors[index].level != entryLevel {
				hashes = append(hashes, cursors[index].hash)
			}
		}
		if len(hashes) == 0 {
			break
		}
		if err := prefetchNodes(ctx, reader, hashes); err != nil && !isLost(err) {
			return nil, err
		}
		for index, parent := range cursors {
			if parent.level == entryLevel {
				continue
			}
			next := steps[parent.hash]
			if next == nil || !areEqual(&next.parent, &parent) {
				children, err := readChildren(ctx, reader, &parent, buffer)
				if err != nil && !isLost(err) {
					return nil, err
				}
				next = &step{parent, item{level: entryLevel}}
				if err != nil {
					next.child.hash, next.child.size = parent.hash, UnknownSize
				} else if children = selectOverlapping(children, key, key); len(children) > 0 {
					next.child = children[0].cloneKeys()
				}
				steps[parent.hash] = next
			}
			cursors[index] = next.child
		}
	}
	refs := make([]value.Ref, len(roots))
	for index := range cursors {
		refs[index] = cursors[index].getValue()
	}
	return refs, nil
}
