package value

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// The list boundary rule is part of the format: a list ends after a child whose hash starts with a
// zero byte, within these bounds on its length.
const (
	minListLength = 16
	maxListLength = 1024
	// maxListLevel suffices for codec.MaxInt bytes at the minimum chunk size and list length.
	maxListLevel = 11
)

// listBatchSize is the number of chunk lists in one Prefetch call.
const listBatchSize = 256

// anyLevel is the expected level of a value's root list, which its Ref does not record.
const anyLevel = -1

// chunkList is a decoded chunk list. Its children are chunks at level 0, and otherwise lists of the
// next lower level.
type chunkList struct {
	level    int
	children []Ref
	// ref is the list's address, and the sum of its children's sizes.
	ref Ref
}

// getChunks returns the children of l that are chunks.
func (l chunkList) getChunks() []Ref {
	if l.level > 0 {
		return nil
	}
	return l.children
}

func encodeList(level int, children []Ref) []byte {
	body := codec.AppendInt(codec.AppendInt(nil, level), len(children))
	for _, child := range children {
		body = codec.AppendInt(append(body, child.Hash[:]...), child.Size)
	}
	return body
}

func decodeList(body []byte) (chunkList, error) {
	decoder := codec.NewDecoder(body)
	list := chunkList{level: decoder.ReadBounded(maxListLevel)}
	list.children = make([]Ref, decoder.ReadBounded(maxListLength))
	for index := range list.children {
		child := &list.children[index]
		decoder.ReadInto(child.Hash[:])
		child.Size = decoder.ReadInt()
		list.ref.Size += child.Size
		if child.Size == 0 || list.ref.Size > codec.MaxInt || (list.level == 0 && child.Size > MaxBlobSize) {
			decoder.Fail()
		}
	}
	if len(list.children) == 0 {
		decoder.Fail()
	}
	return list, decoder.Finish("chunk list")
}

// listRef addresses a chunk list, with the level that its parent implies.
type listRef struct {
	Ref
	level int
}

func readList(ctx context.Context, reader object.Reader, ref listRef) (chunkList, error) {
	body, err := object.ReadBody(ctx, reader, ref.Hash, object.KindChunkList)
	if err != nil {
		return chunkList{}, err
	}
	list, err := decodeList(body)
	if err != nil {
		return chunkList{}, fmt.Errorf("object %s: %w", ref.Hash, err)
	}
	if list.ref.Size != ref.Size || (ref.level != anyLevel && list.level != ref.level) {
		return chunkList{}, failure.Errorf(failure.ErrCorrupt,
			"chunk list %s (level %d, %d bytes) does not match the reference to it", ref.Hash, list.level, list.ref.Size)
	}
	list.ref = ref.Ref
	return list, nil
}

// walkLists yields lists and their descendant lists, which it prefetches in batches. If shouldRead is
// not nil, it skips the lists for which that returns false. Under one root, the lists of each level
// are in value order. An error is the last element.
func walkLists(ctx context.Context, reader object.Reader, lists []listRef, shouldRead func(listRef) bool) iter.Seq2[chunkList, error] {
	return func(yield func(chunkList, error) bool) {
		if shouldRead != nil {
			lists = slices.DeleteFunc(lists, func(ref listRef) bool { return !shouldRead(ref) })
		}
		for batch := range slices.Chunk(lists, listBatchSize) {
			if err := prefetchRefs(ctx, reader, batch); err != nil {
				yield(chunkList{}, err)
				return
			}
			var children []listRef
			for _, ref := range batch {
				list, err := readList(ctx, reader, ref)
				if !yield(list, err) || err != nil {
					return
				}
				for index := 0; list.level > 0 && index < len(list.children); index++ {
					children = append(children, listRef{list.children[index], list.level - 1})
				}
			}
			for list, err := range walkLists(ctx, reader, children, shouldRead) {
				if !yield(list, err) || err != nil {
					return
				}
			}
		}
	}
}

func (r Ref) getHash() object.Hash { return r.Hash }

func prefetchRefs[R interface{ getHash() object.Hash }](ctx context.Context, reader object.Reader, refs []R) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	hashes := sliceutil.Map(refs, R.getHash)
	return reader.Prefetch(ctx, hashes)
}

// listBuilder builds the chunk lists of one value from its chunks, in order.
type listBuilder struct {
	writer object.Writer
	// pending holds the children of the unfinished list of each level.
	pending [][]Ref
}

func (b *listBuilder) addChild(level int, child Ref) error {
	if level == len(b.pending) {
		b.pending = append(b.pending, nil)
	}
	b.pending[level] = append(b.pending[level], child)
	if length := len(b.pending[level]); length == maxListLength || (length >= minListLength && child.Hash[0] == 0) {
		return b.writeList(level)
	}
	return nil
}

func (b *listBuilder) writeList(level int) error {
	children := b.pending[level]
	b.pending[level] = children[:0]
	hash, err := b.writer.Write(object.KindChunkList, encodeList(level, children))
	if err != nil {
		return err
	}
	list := Ref{Hash: hash}
	for _, child := range children {
		list.Size += child.Size
	}
	return b.addChild(level+1, list)
}

// finishRoot writes the unfinished lists of a value of at least two chunks, and returns its Ref.
func (b *listBuilder) finishRoot() (Ref, error) {
	for level := 0; ; level++ {
		children := b.pending[level]
		if level == len(b.pending)-1 && len(children) == 1 {
			return children[0], nil
		}
		if len(children) > 0 {
			if err := b.writeList(level); err != nil {
				return Ref{}, err
			}
		}
	}
}
