package value

import (
	"bytes"
	"context"
	"io"
	"math"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// chunkBatchSize is the number of chunks in one Prefetch call: about 24 MiB before compression.
const chunkBatchSize = 256

// maxPreallocation bounds the memory that ReadAll allocates on the basis of an unverified Ref.Size.
const maxPreallocation = 64 << 20

// Copy writes the value that ref addresses to destination. Its memory does not depend on ref.Size.
// After an error, destination holds a prefix of the value.
func Copy(ctx context.Context, destination io.Writer, reader object.Reader, ref Ref) error {
	writeChunk := func(chunk []byte) error {
		_, err := destination.Write(chunk)
		return err
	}
	if ref.GetKind() == object.KindBlob {
		body, err := readBlob(ctx, reader, ref)
		if err != nil {
			return err
		}
		return writeChunk(body)
	}

	chunks := pipeline[[]byte]{consume: writeChunk}
	defer chunks.discardResults()
	var batch []Ref
	submitBatch := func() error {
		hashes := make([]object.Hash, len(batch))
		for index, chunk := range batch {
			hashes[index] = chunk.Hash
		}
		if err := prefetchObjects(ctx, reader, hashes); err != nil {
			return err
		}
		for _, chunk := range batch {
			if err := chunks.submitJob(func() ([]byte, error) { return readBlob(ctx, reader, chunk) }); err != nil {
				return err
			}
		}
		batch = batch[:0]
		return nil
	}
	err := walkLists(ctx, reader, []listRef{{ref, anyLevel}}, func(listRef) bool { return true },
		func(_ listRef, list chunkList) error {
			if list.level > 0 {
				return nil
			}
			for _, chunk := range list.children {
				if len(batch) == chunkBatchSize {
					if err := submitBatch(); err != nil {
						return err
					}
				}
				batch = append(batch, chunk)
			}
			return nil
		})
	if err != nil {
		return err
	}
	if err := submitBatch(); err != nil {
		return err
	}
	return chunks.consumeResults(0)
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
