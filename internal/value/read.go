package value

import (
	"bytes"
	"context"
	"io"
	"iter"
	"math"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

// chunkBatchSize is the number of chunks in one Prefetch call: about 24 MiB before compression.
const chunkBatchSize = 256

// maxPreallocation bounds the memory that ReadAll allocates on the basis of an unverified Ref.Size.
const maxPreallocation = 64 << 20

// Copy writes the value that ref addresses to destination. Its memory does not depend on ref.Size.
// After an error, destination holds a prefix of the value.
func Copy(ctx context.Context, destination io.Writer, reader object.Reader, ref Ref) error {
	if ref.GetKind() == object.KindBlob {
		body, err := readBlob(ctx, reader, ref)
		if err == nil {
			_, err = destination.Write(body)
		}
		return err
	}
	batches := pipeline.Group(listChunks(ctx, reader, ref), chunkBatchSize, func(Ref) int64 { return 1 })
	prefetched := func(yield func([]Ref, error) bool) {
		for batch, err := range batches {
			if err == nil {
				err = prefetchRefs(ctx, reader, batch)
			}
			if !yield(batch, err) {
				return
			}
		}
	}
	for body, err := range pipeline.Map(ctx, pipeline.Flatten(prefetched), func(ctx context.Context, next Ref) ([]byte, error) {
		return readBlob(ctx, reader, next)
	}) {
		if err == nil {
			_, err = destination.Write(body)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listChunks yields the chunks of a large value, in order.
func listChunks(ctx context.Context, reader object.Reader, ref Ref) iter.Seq2[Ref, error] {
	return pipeline.Flatten(pipeline.Convert(walkLists(ctx, reader, []listRef{{ref, anyLevel}}, nil), chunkList.getChunks))
}

// ReadAll returns the value that ref addresses, in a slice that the caller owns. If ref.Size exceeds
// limit, it reads nothing and returns failure.ErrInvalid.
func ReadAll(ctx context.Context, reader object.Reader, ref Ref, limit int64) ([]byte, error) {
	if limit = min(limit, math.MaxInt/2); ref.Size > limit {
		return nil, failure.Errorf(failure.ErrInvalid, "value of %d bytes exceeds the in-memory limit of %d bytes", ref.Size, limit)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(ref.Size, 0), maxPreallocation)))
	if err := Copy(ctx, buffer, reader, ref); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

func readBlob(ctx context.Context, reader object.Reader, ref Ref) ([]byte, error) {
	body, err := object.ReadBody(ctx, reader, ref.Hash, object.KindBlob)
	if err != nil {
		return nil, err
	}
	if int64(len(body)) != ref.Size {
		return nil, failure.Errorf(failure.ErrCorrupt, "blob %s has %d bytes, expected %d", ref.Hash, len(body), ref.Size)
	}
	return body, nil
}
