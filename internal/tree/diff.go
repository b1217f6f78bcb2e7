package tree

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// Change is a key whose value differs between two trees. Old or New is zero where the key is absent.
type Change struct {
	Key      []byte
	Old, New value.Ref
}

// errStopped ends a traversal whose consumer has left its loop.
var errStopped = errors.New("iteration stopped")

// Scan yields the entries whose keys start with prefix, in key order. An error is the last element.
// The caller owns the keys.
func Scan(ctx context.Context, reader object.Reader, root object.Hash, prefix []byte) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for change, err := range Diff(ctx, reader, EmptyRoot, root, prefix) {
			if !yield(Entry{change.Key, change.New}, err) {
				return
			}
		}
	}
}

// Diff yields the changed keys that start with prefix, in key order, without reading the subtrees
// that both trees share. An error is the last element. The caller owns the keys.
func Diff(ctx context.Context, reader object.Reader, oldRoot, newRoot object.Hash, prefix []byte) iter.Seq2[Change, error] {
	return diffRoots(ctx, reader, prefix, oldRoot, newRoot)
}

// DiffFromBoth is Diff without the keys in which newRoot equals otherRoot. It reads no subtree that those two share.
func DiffFromBoth(ctx context.Context, reader object.Reader, oldRoot, otherRoot, newRoot object.Hash) iter.Seq2[Change, error] {
	return diffRoots(ctx, reader, nil, oldRoot, newRoot, otherRoot)
}

// diffRoots yields the keys in which the second of two or three trees differs from both the first and the last other one.
func diffRoots(ctx context.Context, reader object.Reader, prefix []byte, hashes ...object.Hash) iter.Seq2[Change, error] {
	otherIndex := 2 * (len(hashes) - 2)
	return func(yield func(Change, error) bool) {
		if hashes[1] == hashes[0] || hashes[1] == hashes[otherIndex] {
			return
		}
		roots, err := readRoots(ctx, reader, hashes...)
		if err == nil {
			expander := spanExpander{
				reader: reader,
				classify: func(s *span) bool {
					return hasDifference(s) && (otherIndex == 0 || !areEqual(s.items[otherIndex], s.items[1]))
				},
				joinEntries: func(s *span, entries *itemLists) error { return collectChanges(s, entries, otherIndex) },
			}
			err = expander.newTraversal(ctx, func(result *span) error {
				for _, change := range result.changes {
					if !yield(change, nil) {
						return errStopped
					}
				}
				return nil
			}).runTasks(ctx, expander.newRootSpans(newPrefixRange(prefix), roots))
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(Change{}, err)
		}
	}
}

// HasChange reports whether Diff yields a change. It descends into one differing subtree at a time, where Diff would read a batch of them.
func HasChange(ctx context.Context, reader object.Reader, oldRoot, newRoot object.Hash, prefix []byte) (bool, error) {
	if oldRoot == newRoot {
		return false, nil
	}
	roots, err := readRoots(ctx, reader, oldRoot, newRoot)
	if err != nil {
		return false, err
	}
	expander := spanExpander{reader: reader, classify: hasDifference, joinEntries: func(s *span, entries *itemLists) error { return collectChanges(s, entries, 0) }}
	for pending := expander.newRootSpans(newPrefixRange(prefix), roots); len(pending) > 0; {
		next := pending[0]
		if pending = pending[1:]; len(next.changes) > 0 {
			return true, nil
		} else if next.isComplete() {
			continue
		} else if err := prefetchNodes(ctx, reader, next.appendReads(nil)); err != nil {
			return false, err
		}
		children, err := expander.expandSpan(ctx, next)
		if pending = append(children, pending...); err != nil {
			return false, err
		}
	}
	return false, nil
}

func hasDifference(s *span) bool { return !areEqual(s.items[0], s.items[1]) }

func collectChanges(s *span, entries *itemLists, otherIndex int) error {
	if oldCount, newCount := len(entries[0]), len(entries[1]); oldCount == 0 || newCount == 0 {
		s.changes = make([]Change, 0, oldCount+newCount)
	}
	var values [maxTreeCount]value.Ref
	keyBytes := 0
	for key := entries.popEntry(&values); key != nil; key = entries.popEntry(&values) {
		if values[0] != values[1] && values[otherIndex] != values[1] {
			s.changes, keyBytes = append(s.changes, Change{key, values[0], values[1]}), keyBytes+len(key)
		}
	}
	keys := make([]byte, 0, keyBytes)
	for index := range s.changes {
		change := &s.changes[index]
		keys = append(keys, change.Key...)
		change.Key = slices.Clip(keys[len(keys)-len(change.Key):])
	}
	return nil
}
