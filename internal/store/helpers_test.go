package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

const testDirectory = "/repository/.bkv"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 1)) }

func newInitializedDisk(t testing.TB) *vfs.Memory {
	t.Helper()
	disk := vfs.NewMemory()
	requireNoError(t, Init(disk, testDirectory))
	return disk
}

// openWithSmallLimits opens a store that changes packs, spills, rewrites and merges after a few objects.
func openWithSmallLimits(fsys vfs.FS, directory string) (*Store, error) {
	s, err := Open(fsys, directory)
	if err == nil {
		s.limits = limits{packSize: 1500, bufferSize: 300, batchSize: 320, pendingEntries: 12, logSize: 400, mergeEntries: 100}
	}
	return s, err
}

func mustOpenAt(t testing.TB, fsys vfs.FS, directory string) *Store {
	t.Helper()
	s, err := Open(fsys, directory)
	requireNoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func mustOpen(t testing.TB, fsys vfs.FS) *Store { return mustOpenAt(t, fsys, testDirectory) }

func mustOpenSmall(t testing.TB, fsys vfs.FS) *Store {
	t.Helper()
	s, err := openWithSmallLimits(fsys, testDirectory)
	requireNoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// makeBody returns a distinct body for each id.
func makeBody(id int) []byte {
	return append(fmt.Appendf(nil, "object %d ", id), bytes.Repeat([]byte{byte(id)}, id%97)...)
}

func getHash(id int) object.Hash { return object.ComputeHash(object.KindBlob, makeBody(id)) }

// writeObjects writes the objects with ids in [start, end).
func writeObjects(s *Store, start, end int) error {
	for id := start; id < end; id++ {
		if _, err := s.Write(object.KindBlob, makeBody(id)); err != nil {
			return err
		}
	}
	return nil
}

func mustCommitObjects(t testing.TB, s *Store, start, end int) {
	t.Helper()
	requireNoError(t, writeObjects(s, start, end))
	requireNoError(t, s.Flush())
}

func requireObjects(t testing.TB, s *Store, start, end int) {
	t.Helper()
	for id := start; id < end; id++ {
		body, err := object.ReadBody(t.Context(), s, getHash(id), object.KindBlob)
		if err != nil || !bytes.Equal(body, makeBody(id)) {
			t.Fatalf("object %d: body %q, error %v", id, body, err)
		}
	}
}

func requireIntact(t testing.TB, s *Store) Report {
	t.Helper()
	report, err := s.Verify(t.Context())
	if err != nil || len(report.Problems) > 0 {
		t.Fatalf("Verify: problems %v, error %v", report.Problems, err)
	}
	return report
}

func mustListDirectory(t testing.TB, s *Store, name string) []string {
	t.Helper()
	names, err := s.Files.fsys.ListDirectory(s.Files.getPath(name))
	requireNoError(t, err)
	return names
}

func mustReadPath(t testing.TB, fsys vfs.FS, path string) []byte {
	t.Helper()
	data, err := vfs.ReadFile(fsys, path)
	requireNoError(t, err)
	return data
}

func mustFlipBit(t testing.TB, fsys vfs.FS, path string, offset int) {
	t.Helper()
	file, err := fsys.OpenFile(path, os.O_RDWR)
	requireNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{mustReadPath(t, fsys, path)[offset] ^ 0x04}, int64(offset))
	requireNoError(t, err)
}
