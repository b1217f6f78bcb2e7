package value

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

type byteCountingReader struct {
	object.Reader
	byteCount atomic.Int64
}

func (r *byteCountingReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := r.Reader.Read(ctx, hash)
	r.byteCount.Add(int64(len(body)))
	return kind, body, err
}

func TestReadRangesReturnsTheBytesAndReadsOnlyOverlappingChunks(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{1})
	random, store := rand.New(source), &object.Memory{}
	var contents [][]byte
	var refs []Ref
	for _, size := range []int{0, 1, MaxBlobSize, MaxBlobSize + 1, rangeBatchSize + 4<<20} { // the last has two levels of lists
		content := make([]byte, size)
		_, _ = source.Read(content)
		ref, err := WriteBytes(store, content)
		if err != nil {
			t.Fatal(err)
		}
		contents, refs = append(contents, content), append(refs, ref)
	}
	for round := range 30 {
		var ranges []Range
		var expected [][]byte
		byteLimit := int64(0)
		for range 1 + random.IntN(6) {
			index := random.IntN(len(refs))
			start := random.Int64N(refs[index].Size + 1)
			end := min(start+random.Int64N(1<<random.IntN(22)), refs[index].Size)
			if round == 0 {
				index, start, end = len(refs)-1, 0, refs[len(refs)-1].Size
			}
			ranges, expected = append(ranges, Range{refs[index], start, end}), append(expected, contents[index][start:end])
			byteLimit += end - start + 3*MaxBlobSize
		}
		reader, rangeIndex := &byteCountingReader{Reader: store}, 0
		for piece, err := range ReadRanges(t.Context(), reader, ranges) {
			if err != nil || piece.Index < rangeIndex || !bytes.HasPrefix(expected[piece.Index], piece.Data) {
				t.Fatalf("round %d: unexpected piece of range %d after range %d: %v", round, piece.Index, rangeIndex, err)
			}
			rangeIndex, expected[piece.Index] = piece.Index, expected[piece.Index][len(piece.Data):]
		}
		if missing := bytes.Join(expected, nil); len(missing) > 0 || reader.byteCount.Load() > byteLimit {
			t.Fatalf("round %d: %d bytes are missing, and %d were read, expected at most %d", round, len(missing), reader.byteCount.Load(), byteLimit)
		}
	}
}
