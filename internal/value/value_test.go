package value

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

func mustSucceed(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func mustWrite(t testing.TB, writer object.Writer, data []byte) Ref {
	t.Helper()
	ref, err := WriteBytes(writer, data)
	mustSucceed(t, err)
	return ref
}

// recordingStore records the objects that are written, and the reads that were not prefetched.
type recordingStore struct {
	object.Memory
	mutex                 sync.Mutex
	written               map[object.Hash]object.Kind
	prefetched            map[object.Hash]bool
	missCount, batchCount int
}

func newRecordingStore() *recordingStore {
	return &recordingStore{written: map[object.Hash]object.Kind{}, prefetched: map[object.Hash]bool{}}
}

func (s *recordingStore) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash, err := s.Memory.Write(kind, body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.written[hash] = kind
	return hash, err
}

func (s *recordingStore) Prefetch(_ context.Context, hashes []object.Hash) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchCount++
	for _, hash := range hashes {
		s.prefetched[hash] = true
	}
	return nil
}

func (s *recordingStore) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.prefetched[hash] {
		s.missCount++
	}
	return s.Memory.Read(ctx, hash)
}

func TestRoundTrip(t *testing.T) {
	for _, size := range []int{0, 1, minChunkSize, MaxBlobSize, MaxBlobSize + 1, MaxBlobSize + 2, 2 * MaxBlobSize, 5<<20 + 7} {
		for _, data := range [][]byte{generateBytes(size), make([]byte, size)} {
			objects := &object.Memory{}
			ref := mustWrite(t, objects, data)
			kind, _, err := objects.Read(t.Context(), ref.Hash)
			if err != nil || kind != ref.GetKind() || ref.Size != int64(size) || ref.IsZero() {
				t.Errorf("size %d: ref %v addresses a %v, error %v", size, ref, kind, err)
			}
			if streamed, err := Write(objects, iotest.DataErrReader(iotest.HalfReader(bytes.NewReader(data)))); err != nil || streamed != ref {
				t.Errorf("size %d: Write with short reads = %v, %v, expected %v", size, streamed, err, ref)
			}
			if actual, err := ReadAll(t.Context(), objects, ref, int64(size)); err != nil || !bytes.Equal(actual, data) {
				t.Errorf("size %d: ReadAll returned %d different bytes, error %v", size, len(actual), err)
			}
			if _, err := ReadAll(t.Context(), objects, ref, int64(size)-1); !errors.Is(err, failure.ErrInvalid) {
				t.Errorf("size %d: ReadAll past the limit returned %v, expected ErrInvalid", size, err)
			}
		}
	}
}

func TestGoldenHashes(t *testing.T) {
	for size, expected := range map[int]string{
		0:               "4bf5122f344554c53bde2ebb8cd2b7e3d1600ad631c385a5d7cce23c7785459a",
		MaxBlobSize:     "42d756ac2d0984b2165e3f7d6db379fcbe789d1dac6522be6f4a154a25a1bbed",
		MaxBlobSize + 1: "57292d5dad35b928e9ead7ccd59aff875ccd08c1d1f7a06ba4faf339f8735085",
		80 << 20:        "3f05c92d72b60be8bcaafd744b52b1d8b3cf37167cdba011a614353bb43cc3cb",
	} {
		if actual := mustWrite(t, hashingWriter{}, generateBytes(size)).Hash.String(); actual != expected {
			t.Errorf("size %d: hash is %s, expected %s", size, actual, expected)
		}
	}
}

// hashingWriter computes addresses and stores nothing.
type hashingWriter struct{}

func (hashingWriter) Write(kind object.Kind, body []byte) (object.Hash, error) {
	return object.ComputeHash(kind, body), nil
}

func mustWalk(t *testing.T, reader object.Reader, added, base Ref) map[object.Hash]object.Kind {
	t.Helper()
	visited := map[object.Hash]object.Kind{}
	walker := NewWalker(reader, func(hash object.Hash, kind object.Kind, _ BlobSet) error {
		if visited[hash] != 0 {
			t.Errorf("object %s was visited twice", hash)
		}
		visited[hash] = kind
		return nil
	})
	walker.AddBase(base)
	mustSucceed(t, walker.AddValue(t.Context(), added, nil))
	mustSucceed(t, walker.Flush(t.Context()))
	return visited
}

func TestLargeValue(t *testing.T) {
	objects, data := newRecordingStore(), generateBytes(80<<20)
	ref := mustWrite(t, objects, data)
	if actual, err := ReadAll(t.Context(), objects, ref, ref.Size); err != nil || !bytes.Equal(actual, data) {
		t.Fatalf("ReadAll returned %d different bytes, error %v", len(actual), err)
	}
	if objects.missCount > 0 || objects.batchCount > 6 {
		t.Errorf("Copy caused %d misses and %d batches, expected 0 and at most 6", objects.missCount, objects.batchCount)
	}
	if visited := mustWalk(t, objects, ref, Ref{}); !maps.Equal(visited, objects.written) {
		t.Errorf("walk visited %d objects, expected the %d written", len(visited), len(objects.written))
	}

	known := maps.Clone(objects.written)
	edited := mustWrite(t, objects, slices.Insert(data, 30<<20, []byte("inserted")...))
	maps.DeleteFunc(objects.written, func(hash object.Hash, _ object.Kind) bool { return known[hash] != 0 })
	if len(objects.written) > 6 {
		t.Errorf("an insertion wrote %d new objects, expected at most 6", len(objects.written))
	}
	if visited := mustWalk(t, objects, edited, ref); !maps.Equal(visited, objects.written) {
		t.Errorf("walk visited %d objects, expected the %d new ones", len(visited), len(objects.written))
	}
}

// Chunk counts around the list limits, and a value above 4 GiB. The chunks are not stored.
func TestChunkListShapes(t *testing.T) {
	for _, chunkCount := range []int{2, minListLength, maxListLength, maxListLength + 1, 2 * maxListLength, 100_000} {
		for _, distinctCount := range []int{1, 251} {
			objects := &object.Memory{}
			var distinct, expected []Ref
			for index := range distinctCount {
				distinct = append(distinct, Ref{object.ComputeHash(object.KindBlob, []byte{byte(index)}), MaxBlobSize})
			}
			lists, random := listBuilder{writer: objects}, rand.New(rand.NewPCG(1, 1))
			for range chunkCount {
				expected = append(expected, distinct[random.IntN(distinctCount)])
				mustSucceed(t, lists.addChild(0, expected[len(expected)-1]))
			}
			root, err := lists.finishRoot()
			mustSucceed(t, err)
			var actual []Ref
			for next, err := range listChunks(t.Context(), objects, root) {
				mustSucceed(t, err)
				actual = append(actual, next)
			}
			if !slices.Equal(actual, expected) || root.Size != int64(chunkCount)*MaxBlobSize {
				t.Errorf("%d chunks: listed %d, total size %d", chunkCount, len(actual), root.Size)
			}
		}
	}
}

func mustWriteList(t *testing.T, writer object.Writer, level int, children ...Ref) (list Ref) {
	t.Helper()
	hash, err := writer.Write(object.KindChunkList, encodeList(level, children))
	mustSucceed(t, err)
	for _, child := range children {
		list.Size += child.Size
	}
	list.Hash = hash
	return list
}

func TestWalkReadsRepeatedListOnce(t *testing.T) {
	objects := &object.Memory{}
	ref := Ref{object.Hash{1}, 1}
	for level := range 5 {
		ref = mustWriteList(t, objects, level, slices.Repeat([]Ref{ref}, maxListLength)...)
	}
	if visited := mustWalk(t, objects, ref, Ref{}); len(visited) != 6 {
		t.Errorf("walk visited %d objects, expected 6", len(visited))
	}
}

func TestCopyRejectsInconsistentValue(t *testing.T) {
	objects := &object.Memory{}
	blob := mustWrite(t, objects, make([]byte, MaxBlobSize))
	list := mustWriteList(t, objects, 0, blob, blob)
	for name, ref := range map[string]Ref{
		"blob size":     {blob.Hash, 1},
		"list size":     {list.Hash, list.Size + 1},
		"blob as list":  {blob.Hash, list.Size},
		"chunk size":    mustWriteList(t, objects, 0, blob, Ref{blob.Hash, 1}),
		"skipped level": mustWriteList(t, objects, 2, list),
		"list as chunk": mustWriteList(t, objects, 0, list),
		"empty chunk":   mustWriteList(t, objects, 0, blob, blob, mustWrite(t, objects, nil)),
		"missing chunk": mustWriteList(t, objects, 0, blob, Ref{object.Hash{1}, 1}),
	} {
		if err := Copy(t.Context(), io.Discard, objects, ref); !errors.Is(err, failure.ErrCorrupt) {
			t.Errorf("%s: Copy returned %v, expected ErrCorrupt", name, err)
		}
	}
}

type failingWriter struct{ failingKind object.Kind }

func (w failingWriter) Write(kind object.Kind, body []byte) (object.Hash, error) {
	if kind == w.failingKind {
		return object.Hash{}, io.ErrShortWrite
	}
	return object.ComputeHash(kind, body), nil
}

func TestErrorsArePropagated(t *testing.T) {
	data := generateBytes(4 << 20)
	for _, size := range []int{10, len(data)} {
		truncated := io.MultiReader(bytes.NewReader(data[:size]), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := Write(hashingWriter{}, truncated); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("source truncated at %d: Write returned %v", size, err)
		}
	}
	for _, kind := range []object.Kind{object.KindBlob, object.KindChunkList} {
		if _, err := WriteBytes(failingWriter{kind}, data); !errors.Is(err, io.ErrShortWrite) {
			t.Errorf("failed write of a %s: WriteBytes returned %v", kind, err)
		}
	}
	objects := &object.Memory{}
	ref := mustWrite(t, objects, data)
	pipeReader, pipeWriter := io.Pipe()
	mustSucceed(t, pipeReader.Close())
	if err := Copy(t.Context(), pipeWriter, objects, ref); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("closed destination: Copy returned %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Copy(ctx, io.Discard, objects, ref); !errors.Is(err, context.Canceled) {
		t.Errorf("canceled context: Copy returned %v", err)
	}
}

func FuzzDecodeList(f *testing.F) {
	f.Add(encodeList(0, []Ref{{object.Hash{1}, 1}, {object.Hash{2}, MaxBlobSize}}))
	f.Add(encodeList(3, []Ref{{object.Hash{1}, 1 << 40}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if list, err := decodeList(body); err == nil && !bytes.Equal(encodeList(list.level, list.children), body) {
			t.Errorf("accepted the non-canonical encoding %x", body)
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	data := generateBytes(256 << 20)
	b.SetBytes(int64(len(data)))
	b.ReportAllocs()
	for b.Loop() {
		mustWrite(b, hashingWriter{}, data)
	}
}
