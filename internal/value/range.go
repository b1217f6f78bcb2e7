package value

import (
	"cmp"
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

// rangeBatchSize bounds the bytes of the blobs in one Prefetch call of ReadRanges, and so the memory of a download.
const rangeBatchSize = 64 << 20

// Range is the bytes of Value from Start up to End. Both lie within the value.
type Range struct {
	Value      Ref
	Start, End int64
}

// Piece is consecutive bytes of the range at Index. The caller must not modify Data.
type Piece struct {
	Index int
	Data  []byte
}

// subrange is the part of the range at index that lies under one blob or chunk list.
type subrange struct {
	Range
	index  int
	isBlob bool
	level  int // of a chunk list
}

func (s subrange) getHash() object.Hash { return s.Value.Hash }

// ReadRanges yields the bytes of ranges in order, and nothing for an empty one. It reads only the chunks that they
// overlap, and prefetches those of many ranges together.
func ReadRanges(ctx context.Context, reader object.Reader, ranges []Range) iter.Seq2[Piece, error] {
	var roots []subrange
	for index, next := range ranges {
		if next.Start < next.End {
			roots = append(roots, subrange{next, index, next.Value.GetKind() == object.KindBlob, anyLevel})
		}
	}
	blobs := func(yield func(subrange, error) bool) { yieldBlobs(ctx, reader, roots, yield) }
	return pipeline.Map(ctx, blobs, func(ctx context.Context, blob subrange) (Piece, error) {
		body, err := readBlob(ctx, reader, blob.Value)
		if err != nil {
			return Piece{Index: blob.index}, err
		}
		return Piece{blob.index, body[blob.Start:blob.End]}, nil
	})
}

// yieldBlobs yields the prefetched blobs under parts, and reports whether the iteration continues.
func yieldBlobs(ctx context.Context, reader object.Reader, parts []subrange, yield func(subrange, error) bool) bool {
	getWeight := func(part subrange) int64 {
		if part.isBlob {
			return part.Value.Size
		}
		return part.End - part.Start
	}
	for batch, groupErr := range pipeline.Group(pipeline.IterateSlice(parts), rangeBatchSize, getWeight) {
		children, hasLists, err := expandLists(ctx, reader, batch)
		if err = cmp.Or(groupErr, err); err != nil {
			yield(subrange{}, err)
			return false
		}
		if hasLists && !yieldBlobs(ctx, reader, children, yield) {
			return false
		}
		for index := 0; !hasLists && index < len(children); index++ {
			if !yield(children[index], nil) {
				return false
			}
		}
	}
	return true
}

// expandLists prefetches parts, and replaces each chunk list by the children that its range overlaps.
func expandLists(ctx context.Context, reader object.Reader, parts []subrange) (expanded []subrange, hasLists bool, _ error) {
	if err := prefetchRefs(ctx, reader, parts); err != nil {
		return nil, false, err
	}
	for _, part := range parts {
		if part.isBlob {
			expanded = append(expanded, part)
			continue
		}
		hasLists = true
		list, err := readList(ctx, reader, listRef{part.Value, part.level})
		if err != nil {
			return nil, false, err
		}
		offset := int64(0)
		for _, child := range list.children {
			if start, end := max(part.Start-offset, 0), min(part.End-offset, child.Size); start < end {
				expanded = append(expanded, subrange{Range{child, start, end}, part.index, list.level == 0, list.level - 1})
			}
			offset += child.Size
		}
	}
	return expanded, hasLists, nil
}
