package value

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

// chunkBuffer holds one chunk, plus the byte that shows whether a value exceeds one blob.
type chunkBuffer [MaxBlobSize + 1]byte

// chunk is the first length bytes of buffer.
type chunk struct {
	buffer *chunkBuffer
	length int
}

var bufferPool = sync.Pool{New: func() any { return new(chunkBuffer) }}

// WriteBytes stores data as a value.
func WriteBytes(writer object.Writer, data []byte) (Ref, error) {
	if len(data) > MaxBlobSize {
		return Write(writer, bytes.NewReader(data))
	}
	return writeBlob(writer, data)
}

// Write stores the bytes of source, up to io.EOF, as a value. Its memory does not depend on their
// count. The chunks of a large value are written concurrently.
func Write(writer object.Writer, source io.Reader) (Ref, error) {
	input := chunkReader{source: source, buffer: bufferPool.Get().(*chunkBuffer)}
	defer func() { bufferPool.Put(input.buffer) }()
	if err := input.fillBuffer(); err != nil {
		return Ref{}, err
	}
	if input.length <= MaxBlobSize {
		return writeBlob(writer, input.buffer[:input.length])
	}

	lists := listBuilder{writer: writer}
	for ref, err := range pipeline.Map(context.Background(), input.readChunks, func(_ context.Context, next chunk) (Ref, error) {
		defer bufferPool.Put(next.buffer)
		return writeBlob(writer, next.buffer[:next.length])
	}) {
		if err == nil {
			err = lists.addChild(0, ref)
		}
		if err != nil {
			return Ref{}, err
		}
	}
	return lists.finishRoot()
}

func writeBlob(writer object.Writer, data []byte) (Ref, error) {
	hash, err := writer.Write(object.KindBlob, data)
	if err != nil {
		return Ref{}, err
	}
	return Ref{hash, int64(len(data))}, nil
}

// chunkReader splits source into chunks. The first length bytes of buffer are read but not yet taken.
type chunkReader struct {
	source io.Reader
	buffer *chunkBuffer
	length int
	isEOF  bool
}

// fillBuffer reads until the buffer is full or the source ends. io.ReadFull is not usable here: it
// reports a normal end as io.ErrUnexpectedEOF, which is also the error of a truncated source.
func (r *chunkReader) fillBuffer() error {
	for !r.isEOF && r.length < len(r.buffer) {
		count, err := r.source.Read(r.buffer[r.length:])
		r.length += count
		r.isEOF = err == io.EOF //nolint:errorlint // io.Reader signals a normal end with the unwrapped error.
		if err != nil && !r.isEOF {
			return fmt.Errorf("read value: %w", err)
		}
	}
	return nil
}

// readChunks yields the remaining chunks, each in a buffer that the consumer owns. fillBuffer must
// have been called.
func (r *chunkReader) readChunks(yield func(chunk, error) bool) {
	for r.length > 0 {
		next := chunk{r.buffer, findChunkEnd(r.buffer[:r.length])}
		r.buffer = bufferPool.Get().(*chunkBuffer)
		r.length = copy(r.buffer[:], next.buffer[next.length:r.length])
		if !yield(next, nil) {
			return
		}
		if err := r.fillBuffer(); err != nil {
			yield(chunk{}, err)
			return
		}
	}
}
