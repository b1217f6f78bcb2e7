package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestObjectsBecomeVisibleAtFlush(t *testing.T) {
	disk := newInitializedDisk(t)
	writer, reader := mustOpen(t, disk), mustOpen(t, disk.NewProcess())
	writer.limits.batchSize = 2000
	requireNoError(t, writeObjects(writer, 0, 10_000))
	requireObjects(t, writer, 0, 10_000)
	_, _, err := reader.Read(t.Context(), getHash(0))
	requireErrorIs(t, err, object.ErrMissing)
	requireNoError(t, writer.Flush())
	requireObjects(t, reader, 0, 10_000)

	packPath := writer.Files.getNumberedPath(packDirectory, 0)
	committedLength := len(mustReadPath(t, disk, packPath))
	mustCommitObjects(t, reader, 0, 10_000)
	requireNoError(t, writeObjects(writer, 10_000, 20_000))
	requireNoError(t, writer.Close())
	if found, err := reader.Has(getHash(10_000)); found || err != nil {
		t.Fatalf("Has of a discarded object: %t, %v", found, err)
	}
	if len(mustReadPath(t, disk, packPath)) != committedLength || len(mustListDirectory(t, reader, packDirectory)) != 1 {
		t.Fatal("duplicate or discarded objects take space")
	}
	_, err = writer.Write(object.KindBlob, nil)
	requireErrorIs(t, err, fs.ErrClosed)
	_, err = writer.Has(getHash(0))
	requireErrorIs(t, err, fs.ErrClosed)
}

func TestRecordsAreCopiedUnchanged(t *testing.T) {
	s := mustOpen(t, newInitializedDisk(t))
	var expected []byte
	var hashes []object.Hash
	for _, size := range []int{0, 1, 5000, object.MaxSize} {
		kind, body := object.KindBlob+object.Kind(size%3), make([]byte, size)
		hash, record := object.ComputeHash(kind, body), pack.AppendRecord(nil, kind, body)
		requireNoError(t, s.WriteRecord(hash, record))
		if size, err := s.GetRecordSize(hash); size != len(record) || err != nil {
			t.Fatalf("GetRecordSize is %d, %v; expected %d", size, err, len(record))
		}
		expected, hashes = append(expected, record...), append(hashes, hash)
	}
	requireNoError(t, s.Flush())
	buffer := make([]byte, 0, len(expected)+RecordChecksumSize)
	for _, hash := range hashes {
		var err error
		buffer, err = s.AppendRecord(buffer, hash)
		requireNoError(t, err)
	}
	if !bytes.Equal(buffer, expected) || cap(buffer) != len(expected)+RecordChecksumSize {
		t.Fatal("AppendRecord changed the records or grew the buffer")
	}
	_, err := s.Write(object.KindBlob, make([]byte, object.MaxSize+1))
	requireErrorIs(t, err, failure.ErrInvalid)
}

func TestFindByPrefixAndWalkHashesMatchSortedList(t *testing.T) {
	s := mustOpenSmall(t, newInitializedDisk(t))
	var sorted []object.Hash
	for id := range 500 {
		sorted = append(sorted, getHash(id))
	}
	slices.SortFunc(sorted, object.Hash.Compare)
	mustCommitObjects(t, s, 0, 494)
	mustCommitObjects(t, s, 494, 497)
	requireNoError(t, writeObjects(s, 497, 500))
	for id := 490; id < 500; id++ {
		for _, length := range []int{0, 1, 2, 3, 63, 64} {
			prefix := getHash(id).String()[:length]
			expected := slices.DeleteFunc(slices.Clone(sorted), func(hash object.Hash) bool { return !strings.HasPrefix(hash.String(), prefix) })
			found, err := s.FindByPrefix(strings.ToUpper(prefix), 5)
			if err != nil || !slices.Equal(found, expected[:min(5, len(expected))]) {
				t.Fatalf("prefix %q: %v, %v", prefix, found, err)
			}
		}
	}
	_, err := s.FindByPrefix("xyz", 1)
	requireErrorIs(t, err, failure.ErrInvalid)

	requireNoError(t, s.Flush())
	var walked []object.Hash
	requireNoError(t, s.WalkHashes(t.Context(), func(hash object.Hash) error { walked = append(walked, hash); return nil }))
	if !slices.Equal(walked, sorted) {
		t.Fatal("WalkHashes differs from the sorted hashes")
	}
}

func TestRefsMatchMapModel(t *testing.T) {
	disk, random := newInitializedDisk(t), newRandom(1)
	stores := []*Store{mustOpenSmall(t, disk), mustOpenSmall(t, disk.NewProcess())}
	prefixes := []string{"heads/", "heads/A", "heads/a", "tags/../é\n", "u"}
	model := map[string]object.Hash{}
	for step := range 3000 {
		var updates []RefUpdate
		expectsConflict := false
		for range 1 + random.IntN(3) {
			update := RefUpdate{Name: fmt.Sprint(prefixes[random.IntN(len(prefixes))], random.IntN(12))}
			if random.IntN(4) > 0 {
				update.New = getHash(step)
			}
			switch random.IntN(8) {
			case 0:
				update.Old, expectsConflict = new(getHash(-step*97-97)), true
			case 1, 2, 3:
				update.Old = new(model[update.Name])
			}
			updates = append(updates, update)
		}
		err := stores[random.IntN(2)].UpdateRefs(updates, []UpdateOption{WithoutSync()}[:step%2]...)
		if expectsConflict {
			requireErrorIs(t, err, ErrRefChanged)
		} else {
			requireNoError(t, err)
			for _, update := range updates {
				model[update.Name] = update.New
			}
			maps.DeleteFunc(model, func(_ string, hash object.Hash) bool { return hash.IsZero() })
		}

		reader, prefix := stores[random.IntN(2)], append(prefixes, "")[random.IntN(len(prefixes)+1)]
		var expected []Ref
		for _, name := range slices.Sorted(maps.Keys(model)) {
			if strings.HasPrefix(name, prefix) {
				expected = append(expected, Ref{name, model[name]})
			}
		}
		if refs, err := reader.ListRefs(prefix); err != nil || !slices.Equal(refs, expected) {
			t.Fatalf("step %d: ListRefs(%q) is %v, %v; expected %v", step, prefix, refs, err, expected)
		}
		name := updates[0].Name
		if hash, found, err := reader.GetRef(name); err != nil || hash != model[name] || found == hash.IsZero() {
			t.Fatalf("step %d: GetRef(%q) is %v, %t, %v", step, name, hash, found, err)
		}
	}
}

func TestMetadataAndNameLimits(t *testing.T) {
	s := mustOpen(t, newInitializedDisk(t))
	for _, value := range [][]byte{[]byte("main"), make([]byte, MaxMetadataSize), nil} {
		requireNoError(t, s.UpdateRefs(nil, WithMetadata("branch", value)))
		stored, err := s.GetMetadata("branch")
		if refs, _ := s.ListRefs(""); err != nil || !bytes.Equal(stored, value) || len(refs) > 0 {
			t.Fatalf("metadata has %d bytes, expected %d; refs %v; error %v", len(stored), len(value), refs, err)
		}
	}
	requireErrorIs(t, s.UpdateRefs(nil, WithMetadata("branch", make([]byte, MaxMetadataSize+1))), failure.ErrInvalid)
	for _, name := range []string{"", "\xff", strings.Repeat("a", MaxNameLength+1)} {
		requireErrorIs(t, s.UpdateRefs([]RefUpdate{{Name: name, New: getHash(0)}}), failure.ErrInvalid)
	}
}

func TestSideFileNamesAreDistinctAndContained(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, Init(vfs.OS, directory))
	s := mustOpenAt(t, vfs.OS, directory)
	names := []string{"", "a", "A", "_41", "a.data.tmp", "../manifest", strings.Repeat("é", 500), strings.Repeat("é", 501)}
	initialCount := len(mustListDirectory(t, s, fileDirectory))
	for _, name := range names {
		_, err := s.Files.ReadFile(name)
		requireErrorIs(t, err, fs.ErrNotExist)
		requireNoError(t, s.WriteFile(name, []byte(name), false))
	}
	if files := mustListDirectory(t, s, fileDirectory); len(files) != initialCount+len(names) {
		t.Fatalf("files are %v", files)
	}
	for _, name := range names {
		if data, err := s.Files.ReadFile(name); err != nil || string(data) != name {
			t.Fatalf("ReadFile(%q) is %q, %v", name, data, err)
		}
	}
	_, err := s.Files.ReadFile("absent")
	requireErrorIs(t, err, fs.ErrNotExist)
}

func TestFileCountStaysSmall(t *testing.T) {
	t.Parallel()
	const commitCount = 100_000
	disk := newInitializedDisk(t)
	for first := 0; first < commitCount; first += 500 {
		s := mustOpen(t, disk.NewProcess())
		for id := first; id < first+500; id++ {
			requireNoError(t, writeObjects(s, id, id+1))
			requireNoError(t, s.UpdateRefs([]RefUpdate{{Name: "heads/main", New: getHash(id)}}))
		}
		requireNoError(t, s.Close())
		if packs, runs := mustListDirectory(t, s, packDirectory), mustListDirectory(t, s, indexDirectory); len(packs) > 1 || len(runs) > 16 {
			t.Fatalf("%d packs and %d runs after %d commits", len(packs), len(runs), first+500)
		}
	}
	if report := requireIntact(t, mustOpen(t, disk)); report.ObjectCount != commitCount {
		t.Fatalf("ObjectCount is %d", report.ObjectCount)
	}
}

func TestMergeCostIsBoundedAndRunsStayFew(t *testing.T) {
	const budget, flushSize = 50_000, 1200
	runs := []runDescriptor{{entryCount: 40_000_000}}
	overBudgetCount, flushCount := 0, 10_000
	for range flushCount {
		runs = slices.Insert(runs, 0, runDescriptor{entryCount: flushSize})
		if count := countDueRuns(runs, budget); count > 0 {
			var merged runDescriptor
			for _, run := range runs[:count] {
				merged.entryCount += run.entryCount
			}
			if merged.entryCount > budget {
				overBudgetCount++
			}
			runs = slices.Replace(runs, 0, count, merged)
		}
		if len(runs) > 32 || runs[len(runs)-1].entryCount != 40_000_000 {
			t.Fatalf("runs are %v", runs)
		}
	}
	if overBudgetCount > flushCount/100 {
		t.Fatalf("%d of %d flushes merged more than the budget", overBudgetCount, flushCount)
	}
}

func TestHotPathsMakeFewOperations(t *testing.T) {
	disk := newInitializedDisk(t)
	first := mustOpen(t, disk)
	requireNoError(t, writeCommit(first, 1))
	requireNoError(t, first.WriteFile("state", []byte("old"), false))
	requireNoError(t, first.Close())
	counts := map[vfs.Operation]int{}
	disk.SetFaultHook(func(operation vfs.Operation, _ string) error { counts[operation]++; return nil })
	requireMetadataOperations := func(expectedSyncCount int) {
		t.Helper()
		if counts[vfs.OperationSync] != expectedSyncCount || counts[vfs.OperationSyncDirectory]+counts[vfs.OperationCreate]+counts[vfs.OperationRename] > 0 {
			t.Fatalf("operations are %v", counts)
		}
	}
	s := mustOpen(t, disk)
	requireNoError(t, s.Flush())
	requireNoError(t, s.UpdateRefs([]RefUpdate{{Name: "remotes/origin/a", New: getHash(0)}}, WithoutSync()))
	requireNoError(t, s.WriteFile("state", []byte("new"), false))
	requireMetadataOperations(0)
	requireNoError(t, writeCommit(s, 2))
	requireMetadataOperations(3) // the pack, the manifest and its copy
}

func TestReadersDoNotWaitForWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newInitializedDisk(t)
		s, holder := mustOpen(t, disk), disk.NewProcess()
		requireNoError(t, writeCommit(s, 1))
		_, err := mustOpen(t, holder).lockInternal(t.Context(), manifestLock)
		requireNoError(t, err)
		_, err = mustOpen(t, holder).Lock(t.Context(), "write")
		requireNoError(t, err)

		var writers errgroup.Group
		for range 2 {
			writers.Go(func() error { return writeCommit(s, 2) })
		}
		synctest.Wait()
		requireObjects(t, s, 0, getObjectCount(2))
		if commit := requireConsistent(t, disk, 1); commit != 1 {
			t.Fatalf("commit %d bypassed the lock", commit)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = s.Lock(ctx, "write")
		requireErrorIs(t, err, context.DeadlineExceeded)

		holder.Kill()
		requireNoError(t, writers.Wait())
		requireConsistent(t, disk, 2)
		_, err = s.TryLock("write")
		requireNoError(t, err)
	})
}

// The real file system is used so that a search of an unmapped run would crash the test.
func TestConcurrentWritesReadsAndMerges(t *testing.T) {
	t.Parallel()
	const workerCount, objectCount = 8, 250
	directory := t.TempDir()
	requireNoError(t, Init(vfs.OS, directory))
	var workers errgroup.Group
	for range 2 {
		s := mustOpenAt(t, vfs.OS, directory)
		s.limits = limits{packSize: 20_000, bufferSize: 500, batchSize: 800, pendingEntries: 40, logSize: 2000, mergeEntries: 500}
		for worker := range workerCount {
			workers.Go(func() error {
				for id := worker * objectCount; id < (worker+1)*objectCount; id++ {
					err := writeObjects(s, id, id+1)
					for _, earlier := range []int{id, (id + worker*objectCount) / 2} {
						_, _, readError := s.Read(t.Context(), getHash(earlier))
						err = errors.Join(err, readError)
					}
					if id%50 == 49 {
						err = errors.Join(err, s.Flush())
					}
					err = errors.Join(err, s.WriteFile("state", bytes.Repeat([]byte{byte(id)}, 100+id), false))
					data, readError := s.Files.ReadFile("state")
					if err = errors.Join(err, readError); err != nil || byte(len(data)-100) != data[0] {
						return fmt.Errorf("object %d: side file of %d bytes, error %w", id, len(data), err)
					}
				}
				return nil
			})
		}
	}
	requireNoError(t, workers.Wait())
	if report := requireIntact(t, mustOpenAt(t, vfs.OS, directory)); report.ObjectCount != workerCount*objectCount {
		t.Fatalf("ObjectCount is %d", report.ObjectCount)
	}
}

func TestStaleStoreAppendsAfterAnotherProcessCommit(t *testing.T) {
	disk := newInitializedDisk(t)
	stale, other := mustOpen(t, disk), mustOpen(t, disk.NewProcess())
	mustCommitObjects(t, other, 0, 5)
	requireNoError(t, other.Close())
	mustCommitObjects(t, stale, 5, 10)
	requireObjects(t, mustOpen(t, disk), 0, 10)
}

// runBeforeOperation calls run once, before process's first such operation on a path with pathPart.
func runBeforeOperation(t *testing.T, process *vfs.Memory, expected vfs.Operation, pathPart string, run func()) {
	hasRun := false
	process.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == expected && strings.Contains(path, pathPart) && !hasRun {
			hasRun = true
			run()
		}
		return nil
	})
	t.Cleanup(func() {
		if !hasRun {
			t.Errorf("no %s of %s occurred", expected, pathPart)
		}
	})
}

func TestVerifyRacesWithRemovalOfMergedRuns(t *testing.T) {
	disk := newInitializedDisk(t)
	writer, process := mustOpenSmall(t, disk), disk.NewProcess()
	mustCommitObjects(t, writer, 0, 36)
	reader := mustOpen(t, process)
	runBeforeOperation(t, process, vfs.OperationOpen, indexDirectory, func() {
		_, err := writer.Maintain(t.Context())
		requireNoError(t, err)
	})
	requireIntact(t, reader)
	requireObjects(t, reader, 0, 36)
}

func TestSideFileShrinksWithItsContents(t *testing.T) {
	disk := newInitializedDisk(t)
	s := mustOpen(t, disk)
	for _, size := range []int{1 << 20, 2 << 20, 10} {
		requireNoError(t, s.WriteFile("state", make([]byte, size), false))
	}
	data, err := s.Files.ReadFile("state")
	if fileSize := len(mustReadPath(t, disk, s.Files.getFilePath("state"))); err != nil || len(data) != 10 || fileSize > 100 {
		t.Errorf("read %d bytes from a file of %d: %v", len(data), fileSize, err)
	}
}
