package objectindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transport"
)

// memoryServer implements the operations that the index uses, and counts them.
type memoryServer struct {
	transport.Transport
	latency time.Duration

	mutex       sync.Mutex
	files       map[string][]byte
	directories map[string]bool

	requestCount, readBytes, writtenBytes atomic.Int64
}

func newMemoryServer() *memoryServer {
	return &memoryServer{files: map[string][]byte{}, directories: map[string]bool{".": true}}
}

func (s *memoryServer) clone() *memoryServer {
	return &memoryServer{files: maps.Clone(s.files), directories: maps.Clone(s.directories)}
}

func (s *memoryServer) beginRequest() (unlock func()) {
	time.Sleep(s.latency)
	s.requestCount.Add(1)
	s.mutex.Lock()
	return s.mutex.Unlock
}

// takeCounts returns the counters and resets them.
func (s *memoryServer) takeCounts() (requestCount, readBytes, writtenBytes int64) {
	return s.requestCount.Swap(0), s.readBytes.Swap(0), s.writtenBytes.Swap(0)
}

func (s *memoryServer) getSize() (size int64) {
	for _, data := range s.files {
		size += int64(len(data))
	}
	return size
}

func (s *memoryServer) List(_ context.Context, directory string) (files []transport.FileInfo, err error) {
	defer s.beginRequest()()
	if !s.directories[directory] {
		return nil, fs.ErrNotExist
	}
	for name, data := range s.files {
		files = append(files, transport.FileInfo{Name: path.Base(name), Size: int64(len(data))})
		s.readBytes.Add(int64(len(name)))
	}
	return files, nil
}

func (s *memoryServer) Read(_ context.Context, name string, offset, length int64) ([]byte, error) {
	defer s.beginRequest()()
	data, found := s.files[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	data = data[min(offset, int64(len(data))):min(offset+length, int64(len(data)))]
	s.readBytes.Add(int64(len(data)))
	return bytes.Clone(data), nil
}

func (s *memoryServer) Replace(_ context.Context, name string, data []byte) error {
	defer s.beginRequest()()
	if !s.directories[path.Dir(name)] {
		return fs.ErrNotExist
	}
	s.files[name] = bytes.Clone(data)
	s.writtenBytes.Add(int64(len(data)))
	return nil
}

func (s *memoryServer) Mkdir(_ context.Context, name string) error {
	defer s.beginRequest()()
	if s.directories[name] {
		return fs.ErrExist
	}
	s.directories[name] = true
	return nil
}

func (s *memoryServer) Delete(_ context.Context, name string) error {
	defer s.beginRequest()()
	if _, found := s.files[name]; !found {
		return fs.ErrNotExist
	}
	delete(s.files, name)
	return nil
}

// testRecord is a catalog with one entry at each offset.
type testRecord struct {
	// The entries from forkOffset on depend on variant.
	forkOffset, variant int64
	// duplicateInterval makes every such entry a second copy of an earlier object.
	duplicateInterval int64
}

func (r testRecord) getCursor(offset int64) Cursor {
	if offset <= r.forkOffset {
		return Cursor{Offset: offset, Token: uint64(offset)}
	}
	return Cursor{Offset: offset, Token: uint64(offset + r.variant<<40)}
}

func (r testRecord) verifyCursor(_ context.Context, cursor Cursor) (bool, error) {
	return cursor == r.getCursor(cursor.Offset), nil
}

func (r testRecord) getEntry(offset int64) Entry {
	entry := Entry{Location: Location{Pack: [8]byte{byte(offset >> 8)}, Offset: offset, Length: int(offset % 1000)}}
	if r.duplicateInterval > 0 && offset%r.duplicateInterval == 0 {
		offset = offset/r.duplicateInterval/2*r.duplicateInterval + 1
	}
	binary.BigEndian.PutUint64(entry.Hash[:], bucket.ComputeKeyDigest(r.getCursor(offset+1).Token))
	return entry
}

func (r testRecord) getEntries(from, to int64) []Entry {
	entries := make([]Entry, to-from)
	for i := range entries {
		entries[i] = r.getEntry(from + int64(i))
	}
	return entries
}

func (r testRecord) addEntries(ctx context.Context, x *Index, from, to int64) error {
	return x.Add(ctx, r.getCursor(from), r.getCursor(to), r.getEntries(from, to))
}

// runUpkeep repairs gaps, indexes the record up to endOffset, and does one merge step if one is due.
// It returns the number of entries that it had to supply.
func (r testRecord) runUpkeep(ctx context.Context, x *Index, endOffset int64) (suppliedCount int64, err error) {
	for {
		gap, found, err := x.FindGap(ctx)
		if err != nil {
			return suppliedCount, err
		}
		if !found {
			gap = Gap{x.GetCursor(), endOffset}
		}
		if gap.From.Offset < gap.EndOffset {
			suppliedCount += gap.EndOffset - gap.From.Offset
			err = r.addEntries(ctx, x, gap.From.Offset, gap.EndOffset)
		}
		if err == nil && found {
			continue
		}
		if err == nil && x.IsMergeDue() {
			err = x.MergeStep(ctx)
		}
		return suppliedCount, err
	}
}

// checkLookup returns an error if Lookup omits one of entries without reporting a gap that holds it.
func checkLookup(ctx context.Context, x *Index, cursor Cursor, entries []Entry) (isComplete bool, err error) {
	locations, err := x.Lookup(ctx, cursor, getHashes(entries))
	incomplete, isIncomplete := errors.AsType[*IncompleteError](err)
	if err != nil && !isIncomplete {
		return false, err
	}
	for i, entry := range entries {
		isInGap := isIncomplete && incomplete.From.Offset <= entry.Offset && entry.Offset < incomplete.EndOffset
		if !isInGap && !slices.Contains(locations[i], entry.Location) {
			return false, errSilentMiss
		}
	}
	return !isIncomplete, nil
}

var errSilentMiss = errors.New("Lookup omitted an entry without reporting a gap")

func getHashes(entries []Entry) []object.Hash {
	hashes := make([]object.Hash, len(entries))
	for i, entry := range entries {
		hashes[i] = entry.Hash
	}
	return hashes
}

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testRunSize makes an index of a few thousand entries split into many partitions.
const testRunSize = 500

func mustOpen(t testing.TB, server transport.Transport, record testRecord) *Index {
	t.Helper()
	x, err := Open(t.Context(), server, Directory, record.verifyCursor)
	mustSucceed(t, err)
	if _, isTest := t.(*testing.T); isTest {
		x.policy.targetEntryCount = testRunSize
	}
	return x
}

// mustGrow indexes record up to endOffset, batchSize entries at a time.
func mustGrow(t testing.TB, x *Index, record testRecord, endOffset, batchSize int64) {
	t.Helper()
	for x.GetCursor().Offset < endOffset {
		_, err := record.runUpkeep(t.Context(), x, min(x.GetCursor().Offset+batchSize, endOffset))
		mustSucceed(t, err)
	}
}

func mustBuild(t testing.TB, record testRecord, endOffset, batchSize int64) (*memoryServer, *Index) {
	t.Helper()
	server := newMemoryServer()
	x := mustOpen(t, server, record)
	mustGrow(t, x, record, endOffset, batchSize)
	return server, x
}

// mustFindAll checks that a new client finds every entry below endOffset.
func mustFindAll(t testing.TB, server transport.Transport, record testRecord, endOffset int64) {
	t.Helper()
	isComplete, err := checkLookup(t.Context(), mustOpen(t, server, record), record.getCursor(endOffset), record.getEntries(0, endOffset))
	if !isComplete {
		t.Fatalf("lookup below offset %d is incomplete, error %v", endOffset, err)
	}
}
