package tree

import (
	"bytes"
	"context"
	"iter"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// editsPerSpan is the unit in which the leaves of a bulk load are written concurrently.
	editsPerSpan = 1024
	// maxBatchKeyBytes bounds the memory of the edits in one batch when their keys are long.
	maxBatchKeyBytes = 16 << 20
)

// Apply returns the root of the tree that results from edits, whose keys must be valid and strictly
// ascending. It consumes edits as a stream, and copies their keys. Deleting an absent key has no effect.
func Apply(ctx context.Context, objects object.ReadWriter, root object.Hash, edits iter.Seq2[Entry, error]) (object.Hash, error) {
	return ApplyAndCount(ctx, objects, root, edits, &ChangeCounts{})
}

// ChangeCounts counts the edits that changed a tree.
type ChangeCounts struct {
	Added, Modified, Deleted atomic.Int64
}

// ApplyAndCount is Apply, which also adds the effective edits to counts.
func ApplyAndCount(ctx context.Context, objects object.ReadWriter, root object.Hash, edits iter.Seq2[Entry, error],
	counts *ChangeCounts) (object.Hash, error) {
	roots, err := readRoots(ctx, objects, root)
	if err != nil {
		return object.Hash{}, err
	}
	output := builder{objects: objects}
	expander := spanExpander{
		reader:      objects,
		isApply:     true,
		classify:    func(s *span) bool { return len(s.edits) > 0 || s.takeItem(s.items[leftIndex]) },
		joinEntries: func(s *span, entries *itemLists) error { return applyEdits(objects, s, entries[leftIndex], counts) },
	}
	spans := batch[*span]{traversal: expander.newTraversal(ctx, func(result *span) error { return output.queueItems(ctx, result.output) })}
	defer spans.stopPrefetch()

	var pending editBuffer
	var lower []byte
	batchKeyBytes := 0
	submitEdits := func(upper []byte) error {
		parent := &span{keyRange: keyRange{lower, upper}, edits: pending.edits}
		lower, batchKeyBytes = upper, batchKeyBytes+pending.keyBytes
		pending = editBuffer{previous: pending.previous}
		var lists itemLists
		if roots[0] != nil {
			lists[leftIndex] = parent.selectItems([]item{*roots[0]})
		}
		for _, child := range expander.splitSpan(parent, lists) {
			if err := spans.addTask(ctx, child); err != nil {
				return err
			}
		}
		if batchKeyBytes < maxBatchKeyBytes {
			return nil
		}
		batchKeyBytes = 0
		return spans.flushTasks(ctx)
	}
	for edit, err := range edits {
		if err == nil && len(pending.edits) == editsPerSpan {
			err = submitEdits(pending.previous)
		}
		if err == nil {
			err = pending.addEdit(edit)
		}
		if err != nil {
			return object.Hash{}, err
		}
	}
	if err := submitEdits(newPrefixRange(nil).upper); err != nil {
		return object.Hash{}, err
	}
	if err := spans.flushTasks(ctx); err != nil {
		return object.Hash{}, err
	}
	return output.finishRoot(ctx)
}

// editBuffer holds validated copies of consecutive edits.
type editBuffer struct {
	edits []Entry
	// arena is the current allocation for keys. previous is the latest key.
	arena, previous []byte
	keyBytes        int
}

func (b *editBuffer) addEdit(edit Entry) error {
	if err := ValidateKey(edit.Key); err != nil {
		return err
	}
	if bytes.Compare(edit.Key, b.previous) <= 0 {
		return failure.Errorf(failure.ErrInvalid, "edit of key %q follows key %q; keys must be strictly ascending", edit.Key, b.previous)
	}
	if ref := edit.Value; !ref.IsZero() && (ref.Hash.IsZero() || ref.Size < 0 || ref.Size > codec.MaxInt) {
		return failure.Errorf(failure.ErrInvalid, "edit of key %q has an invalid value: hash %s, size %d", edit.Key, ref.Hash, ref.Size)
	}
	if b.edits == nil && b.previous != nil {
		b.edits = make([]Entry, 0, editsPerSpan)
	}
	if len(b.arena)+len(edit.Key) > cap(b.arena) {
		b.arena = make([]byte, 0, min(2*(b.keyBytes+len(edit.Key)), 2*MaxKeySize))
	}
	b.arena = append(b.arena, edit.Key...)
	b.previous = b.arena[len(b.arena)-len(edit.Key):]
	b.edits = append(b.edits, Entry{b.previous, edit.Value})
	b.keyBytes += len(edit.Key)
	return nil
}

// countUnedited returns the number of leading items that lie within keys and before the first edit.
func countUnedited(items []item, keys keyRange, edits []Entry) int {
	if len(items) == 0 || !keys.containsItem(&items[0]) {
		return 0
	}
	if len(edits) > 0 {
		return findFirstReaching(items, edits[0].Key)
	}
	return findFirstReaching(items, keys.upper)
}

// applyEdits computes the output of s from the existing entries in its range.
func applyEdits(writer object.Writer, s *span, entries []item, counts *ChangeCounts) error {
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	edited := buffer.items[:0]
	var addedCount, modifiedCount, deletedCount int64
	for _, edit := range s.edits {
		var oldValue value.Ref
		for len(entries) > 0 {
			order := bytes.Compare(entries[0].last, edit.Key)
			if order > 0 {
				break
			}
			if order < 0 {
				edited = append(edited, entries[0])
			} else {
				oldValue = entries[0].getValue()
			}
			entries = entries[1:]
		}
		if !edit.Value.IsZero() {
			edited = append(edited, newEntryItem(edit.Key, edit.Value))
		}
		switch {
		case edit.Value == oldValue:
		case oldValue.IsZero():
			addedCount++
		case edit.Value.IsZero():
			deletedCount++
		default:
			modifiedCount++
		}
	}
	counts.Added.Add(addedCount)
	counts.Modified.Add(modifiedCount)
	counts.Deleted.Add(deletedCount)
	edited = append(edited, entries...)
	buffer.items = edited
	return s.writeLeaves(writer, edited)
}
