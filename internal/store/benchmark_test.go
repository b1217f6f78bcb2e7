package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// newBodyGenerator returns a function that yields size bytes of numeric CSV, distinct for each
// id. Its result is valid until the next call.
func newBodyGenerator(size int) func(id int) []byte {
	body, random := make([]byte, size), newRandom(size)
	for rest := body; len(rest) > 0; {
		rest = rest[copy(rest, fmt.Sprintf("%d,%.3f,%.3f\n", 1_700_000_000+len(rest), 20+random.NormFloat64(), random.Float64())):]
	}
	return func(id int) []byte {
		binary.LittleEndian.PutUint64(body, uint64(id))
		return body
	}
}

// runInParallel calls visit on every core for the ids below count, with bodies of the given size.
func runInParallel(b *testing.B, count, size int, visit func(body []byte) error) {
	const batchSize = 100
	var next atomic.Int64
	var workers errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() error {
			generateBody := newBodyGenerator(size)
			for end := int(next.Add(batchSize)); end-batchSize < count; end = int(next.Add(batchSize)) {
				for id := end - batchSize; id < min(end, count); id++ {
					if err := visit(generateBody(id)); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	requireNoError(b, workers.Wait())
}

func importObjects(b *testing.B, directory string, kind object.Kind, count, size int) {
	requireNoError(b, Init(vfs.OS, directory))
	s := mustOpenAt(b, vfs.OS, directory)
	runInParallel(b, count, size, func(body []byte) error {
		_, err := s.Write(kind, body)
		return err
	})
	requireNoError(b, errors.Join(s.Flush(), s.Close()))
}

func BenchmarkImport(b *testing.B) {
	for _, load := range []struct{ count, size int }{{1_000_000, 100}, {50_000, 37_000}} {
		b.Run(fmt.Sprintf("%dx%dB", load.count, load.size), func(b *testing.B) {
			for b.Loop() {
				directory := b.TempDir()
				importObjects(b, directory, object.KindBlob, load.count, load.size)
				b.StopTimer()
				requireNoError(b, os.RemoveAll(directory))
				b.StartTimer()
			}
		})
	}
}

// BenchmarkTreeMerge reads 50,000 nodes of 4 KiB and writes 16,000.
func BenchmarkTreeMerge(b *testing.B) {
	directory := b.TempDir()
	importObjects(b, directory, object.KindNode, 50_000, 4096)
	for iteration := 1; b.Loop(); iteration++ {
		s := mustOpenAt(b, vfs.OS, directory)
		runInParallel(b, 50_000, 4096, func(body []byte) error {
			_, _, err := s.Read(b.Context(), object.ComputeHash(object.KindNode, body))
			if err == nil && binary.LittleEndian.Uint64(body) < 16_000 {
				_, err = s.Write(object.KindNode, binary.AppendUvarint(body, uint64(iteration)))
			}
			return err
		})
		requireNoError(b, errors.Join(s.Flush(), s.Close()))
	}
}

// BenchmarkCommand measures the store's share of a command, from Open to Close, with 600 refs and
// BKV_BENCH_OBJECTS objects (default 1,000,000).
func BenchmarkCommand(b *testing.B) {
	directory, objectCount := b.TempDir(), 1_000_000
	if count, err := strconv.Atoi(os.Getenv("BKV_BENCH_OBJECTS")); err == nil {
		objectCount = count
	}
	importObjects(b, directory, object.KindBlob, objectCount, 16)
	var refs []RefUpdate
	for id := range 600 {
		refs = append(refs, RefUpdate{Name: fmt.Sprint("remotes/origin/lab-", id), New: getHash(id)})
	}
	requireNoError(b, mustOpenAt(b, vfs.OS, directory).UpdateRefs(refs))

	random, generateValue, generateNode := newRandom(1), newBodyGenerator(16), newBodyGenerator(4096)
	runCommand := func(name string, readCount int, finish func(s *Store) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s, err := Open(vfs.OS, directory)
				requireNoError(b, err)
				_, _, err = s.GetRef(refs[300].Name)
				requireNoError(b, err)
				for range readCount {
					_, err := s.ReadRecord(object.ComputeHash(object.KindBlob, generateValue(random.IntN(objectCount))))
					requireNoError(b, err)
				}
				requireNoError(b, errors.Join(finish(s), s.Close()))
			}
		})
	}
	runCommand("get", 7, func(*Store) error { return nil })
	runCommand("push", 60, func(s *Store) error {
		return errors.Join(s.UpdateRefs(refs[:1], WithoutSync()),
			s.WriteFile("first", generateNode(random.Int()), false), s.WriteFile("second", generateNode(random.Int()), false))
	})
	runCommand("commit", 7, func(s *Store) error {
		for range 7 {
			if _, err := s.Write(object.KindNode, generateNode(random.Int())); err != nil {
				return err
			}
		}
		return s.UpdateRefs(refs[:1])
	})
}
