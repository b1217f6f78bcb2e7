package store

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

const (
	testManifestPath     = testDirectory + "/" + manifestName
	testManifestCopyPath = testDirectory + "/" + indexDirectory + "/" + manifestCopyName
)

func TestLostManifestIsNotAnEmptyStore(t *testing.T) {
	_, err := Open(vfs.NewMemory(), testDirectory)
	requireErrorIs(t, err, fs.ErrNotExist)

	disk := newInitializedDisk(t)
	openAndRunWorkload(disk, 0, 2)
	requireErrorIs(t, Init(disk, testDirectory), fs.ErrExist)
	original := mustReadPath(t, disk, testManifestPath)
	requireNoError(t, disk.Remove(testManifestCopyPath))
	for _, contents := range [][]byte{nil, make([]byte, len(original)), original[:len(formatLine)], original[:len(formatLine)+10]} {
		requireNoError(t, vfs.ReplaceFile(disk, testManifestPath, contents, true))
		_, err = Open(disk, testDirectory)
		requireErrorIs(t, err, failure.ErrCorrupt)
	}
	requireNoError(t, disk.Remove(testManifestPath))
	_, err = Open(disk, testDirectory)
	requireErrorIs(t, err, failure.ErrCorrupt)
	requireErrorIs(t, Init(disk, testDirectory), failure.ErrCorrupt)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk := newInitializedDisk(t)
	newer := bytes.Replace(mustReadPath(t, disk, testManifestPath), []byte(formatLine), []byte(formatPrefix+"3\n"), 1)
	// A newer release was killed after it had replaced the primary file.
	requireNoError(t, vfs.ReplaceFile(disk, testManifestPath, append(newer, "a new snapshot"...), true))
	for _, path := range []string{testManifestCopyPath, testManifestPath, ""} {
		if _, err := Open(disk, testDirectory); !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), "format version 3") {
			t.Fatalf("error is %v", err)
		}
		if path != "" {
			requireNoError(t, vfs.ReplaceFile(disk, path, newer, true))
		}
	}
}

func TestDamageToAManifestWithoutCopyNeverUndoesACommit(t *testing.T) {
	original := newInitializedDisk(t)
	s := mustOpen(t, original)
	for commit := 1; commit <= 3; commit++ {
		requireNoError(t, writeCommit(s, commit))
	}
	requireNoError(t, original.Remove(testManifestCopyPath))
	for offset := range mustReadPath(t, original, testManifestPath) {
		disk := original.Clone()
		mustFlipBit(t, disk, testManifestPath, offset)
		if _, err := Open(disk, testDirectory); err == nil {
			requireConsistent(t, disk, 3)
		} else if !errors.Is(err, failure.ErrInvalid) {
			requireErrorIs(t, err, failure.ErrCorrupt)
		}
	}
}

func TestDamagedRecordIsReportedAndSuperseded(t *testing.T) {
	disk := newInitializedDisk(t)
	s := mustOpenSmall(t, disk)
	mustCommitObjects(t, s, 0, 100)
	hash := getHash(5)
	stored, _, err := s.requireLocation(hash)
	requireNoError(t, err)
	mustFlipBit(t, disk, s.Files.getNumberedPath(packDirectory, stored.pack), int(stored.offset)+5)
	_, err = s.ReadRecord(hash)
	requireErrorIs(t, err, failure.ErrCorrupt)
	if report, err := s.Verify(t.Context()); err != nil || len(report.Problems) != 1 || report.Problems[0].Hash != hash {
		t.Fatalf("report is %v, error %v", report, err)
	}

	requireNoError(t, s.ReplaceRecord(hash, pack.AppendRecord(nil, object.KindBlob, makeBody(5))))
	for id := 100; id < 1000; id += 3 {
		requireObjects(t, s, 5, 6)
		mustCommitObjects(t, s, id, id+3)
	}
	_, err = s.Maintain(t.Context())
	requireNoError(t, err)
	requireObjects(t, mustOpen(t, disk), 0, 1000)
	requireIntact(t, s)
}

func TestLostPackIsReportedAndNeverAppendedTo(t *testing.T) {
	for name, damagePack := range map[string]func(vfs.FS, string) error{
		"missing": vfs.FS.Remove,
		"empty":   func(fsys vfs.FS, path string) error { return vfs.ReplaceFile(fsys, path, nil, true) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := newInitializedDisk(t)
			openAndRunWorkload(disk, 0, 1)
			s := mustOpen(t, disk)
			requireNoError(t, damagePack(disk, s.Files.getNumberedPath(packDirectory, 0)))
			mustCommitObjects(t, s, 10, 20)
			requireObjects(t, s, 10, 20)
			if _, err := s.ReadRecord(getHash(0)); !errors.Is(err, failure.ErrCorrupt) || errors.Is(err, object.ErrMissing) {
				t.Fatalf("error is %v", err)
			}
		})
	}
}

// newDiskWithDamagedIndex returns a store of 200 objects with every run damaged by damageRun.
func newDiskWithDamagedIndex(t *testing.T, damageRun func(disk *vfs.Memory, path string)) *vfs.Memory {
	disk := newInitializedDisk(t)
	s := mustOpenSmall(t, disk)
	mustCommitObjects(t, s, 0, 200)
	requireNoError(t, s.Close())
	for _, name := range mustListDirectory(t, s, indexDirectory) {
		damageRun(disk, filepath.Join(s.Files.getPath(indexDirectory), name))
	}
	return disk
}

func TestDamagedIndexIsReportedAndRebuilt(t *testing.T) {
	for name, damageRun := range map[string]func(*vfs.Memory, string){
		"missing":  func(disk *vfs.Memory, path string) { requireNoError(t, disk.Remove(path)) },
		"empty":    func(disk *vfs.Memory, path string) { requireNoError(t, vfs.ReplaceFile(disk, path, nil, true)) },
		"bit flip": func(disk *vfs.Memory, path string) { mustFlipBit(t, disk, path, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			s := mustOpenSmall(t, newDiskWithDamagedIndex(t, damageRun))
			errorCount := 0
			for id := range 200 {
				if found, err := s.Has(getHash(id)); !found {
					requireErrorIs(t, err, failure.ErrCorrupt)
					errorCount++
				}
			}
			if report, err := s.Verify(t.Context()); err != nil || len(report.Problems) == 0 || errorCount == 0 {
				t.Fatalf("%d failed lookups; report %v; error %v", errorCount, report, err)
			}
			if rebuilt, err := s.Maintain(t.Context()); !rebuilt || err != nil {
				t.Fatalf("Maintain is %t, %v", rebuilt, err)
			}
			requireObjects(t, s, 0, 200)
			requireIntact(t, s)
		})
	}
}

func TestRebuildSkipsDamagedRecordsAndSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	var stored location
	initial := newDiskWithDamagedIndex(t, func(disk *vfs.Memory, path string) {
		if found, _, err := mustOpen(t, disk).requireLocation(getHash(0)); err == nil {
			stored = found
		}
		mustFlipBit(t, disk, path, 3)
	})
	lengthFieldOffset := int(stored.offset) + 1
	mustFlipBit(t, initial, newStore(initial, testDirectory).Files.getNumberedPath(packDirectory, stored.pack), lengthFieldOffset)
	forEachFault(t, initial, killProcess, func(process *vfs.Memory, faultIndex int) func() {
		if s, err := Open(process, testDirectory); err == nil {
			_, _ = s.Maintain(t.Context())
		}
		return func() {
			s := mustOpen(t, process.Crash(newRandom(faultIndex)))
			_, err := s.Maintain(t.Context())
			requireNoError(t, err)
			requireObjects(t, s, 1, 200)
			_, err = s.ReadRecord(getHash(0))
			requireErrorIs(t, err, object.ErrMissing)
			requireIntact(t, s)
		}
	})
}

func TestDamagedSideFileIsReported(t *testing.T) {
	disk := newInitializedDisk(t)
	s := mustOpen(t, disk)
	requireNoError(t, s.WriteFile("config", []byte("contents"), true))
	mustFlipBit(t, disk, s.Files.getFilePath("config"), fileHeaderSize)
	_, err := s.Files.ReadFile("config")
	requireErrorIs(t, err, failure.ErrCorrupt)
	for _, contents := range [][]byte{nil, make([]byte, 100)} {
		requireNoError(t, vfs.ReplaceFile(disk, s.Files.getFilePath("config"), contents, true))
		_, err = s.Files.ReadFile("config")
		requireErrorIs(t, err, failure.ErrCorrupt)
	}
	requireNoError(t, s.WriteFile("config", []byte("new"), false))
	if data, err := s.Files.ReadFile("config"); err != nil || string(data) != "new" {
		t.Fatalf("ReadFile is %q, %v", data, err)
	}
}

// FuzzManifest gives the frames valid checksums, so that their decoders are reached.
func FuzzManifest(f *testing.F) {
	pairs := []pair{{[]byte("rheads/main"), make([]byte, object.HashSize)}}
	first := snapshot{runs: []runDescriptor{{0, 1}}, packLengths: []int64{9}, table: State{}.applyPairs(pairs).buildTable()}
	change := edit{packs: []packLength{{1, 20}}, entries: appendEntry(nil, getHash(0), location{1, 0, 16}), pairs: pairs}
	f.Add(first.encode(), change.encode(frameSyncedEdit))
	f.Fuzz(func(t *testing.T, snapshotBody, editBody []byte) {
		disk := newInitializedDisk(t)
		requireNoError(t, disk.Remove(testManifestCopyPath))
		data := appendFrame(appendFrame([]byte(formatLine), 0, snapshotBody), updateChecksum(0, snapshotBody), editBody)
		requireNoError(t, vfs.ReplaceFile(disk, testManifestPath, data, false))
		s, err := Open(disk, testDirectory)
		if err == nil {
			if _, err = s.ListRefs(""); err == nil {
				_, err = s.ReadRecord(getHash(0))
			}
		}
		requireErrorIs(t, err, failure.ErrCorrupt)
	})
}

// mustReplaceDamagedObject damages the record of an object, and supersedes it in a new run.
func mustReplaceDamagedObject(t *testing.T, s *Store, id int) {
	stored, _, err := s.requireLocation(getHash(id))
	requireNoError(t, err)
	mustFlipBit(t, s.Files.fsys, s.Files.getNumberedPath(packDirectory, stored.pack), int(stored.offset)+5)
	requireNoError(t, s.ReplaceRecord(getHash(id), pack.AppendRecord(nil, object.KindBlob, makeBody(id))))
	requireNoError(t, s.UpdateRefs(nil, WithMetadata("padding", make([]byte, s.limits.logSize))))
}

func TestReplacementSupersedesRecentEntry(t *testing.T) {
	s := mustOpenSmall(t, newInitializedDisk(t))
	mustCommitObjects(t, s, 0, 2)
	mustReplaceDamagedObject(t, s, 1)
	requireObjects(t, s, 0, 2)
}

func TestReplacementSupersedesConcurrentMerge(t *testing.T) {
	disk := newInitializedDisk(t)
	writer, process := mustOpenSmall(t, disk), disk.NewProcess()
	mustCommitObjects(t, writer, 0, 36)
	runBeforeOperation(t, process, vfs.OperationSync, mergeOutputName, func() { mustReplaceDamagedObject(t, writer, 1) })
	_, err := mustOpen(t, process).Maintain(t.Context())
	requireNoError(t, err)
	requireObjects(t, mustOpen(t, disk), 0, 36)
}
