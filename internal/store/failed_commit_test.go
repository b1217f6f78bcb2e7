package store

import (
	"cmp"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/vfs"
)

// limitedDisk fails with ENOSPC each write that makes a file longer, after the first *growthCount of them.
type limitedDisk struct {
	vfs.FS
	growthCount *int
}

func (d limitedDisk) OpenFile(path string, flag int) (vfs.File, error) {
	file, err := d.FS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return limitedFile{file, d.growthCount}, nil
}

type limitedFile struct {
	vfs.File
	growthCount *int
}

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	if info, err := f.Stat(); err == nil && offset+int64(len(data)) > info.Size {
		if *f.growthCount--; *f.growthCount < 0 {
			return 0, syscall.ENOSPC
		}
	}
	return f.File.WriteAt(data, offset)
}

// requireExactCommit checks that the store holds acknowledged, and not the next commit.
func requireExactCommit(t *testing.T, disk *vfs.Memory, acknowledged int) {
	t.Helper()
	if actual := requireConsistent(t, disk, acknowledged); actual != acknowledged {
		t.Fatalf("commit %d has failed, but the store holds it", actual)
	}
}

func TestCommitThatFailsOnAFullDiskChangesNothing(t *testing.T) {
	const lastCommit = 6 // with the small limits, these include appends and rewrites
	for limit, acknowledged := 0, 0; acknowledged < lastCommit; limit++ {
		disk := newInitializedDisk(t)
		acknowledged = openAndRunWorkload(limitedDisk{disk, new(limit)}, 0, lastCommit)
		requireExactCommit(t, disk, acknowledged)
	}
}

func TestCommitThatFailsOnOneErrorChangesNothing(t *testing.T) {
	forEachFault(t, newInitializedDisk(t), failOnce, func(process *vfs.Memory, faultIndex int) func() {
		acknowledged := openAndRunWorkload(process, 0, 6)
		return func() {
			requireExactCommit(t, process, acknowledged)
			requireSurvivesPowerLoss(t, process, acknowledged, faultIndex)
		}
	})
}

func TestCommitThatFailsVisiblySaysSo(t *testing.T) {
	forEachFault(t, newInitializedDisk(t), fillDisk, func(process *vfs.Memory, _ int) func() {
		s, err := Open(process, testDirectory)
		requireNoError(t, err)
		err = errors.Join(writeCommit(s, 1), s.Close())
		return func() {
			if isApplied := requireConsistent(t, process, 0) == 1; isApplied != (err == nil || errors.Is(err, errVisible)) {
				t.Fatalf("the commit returned %v, and its effect is %t", err, isApplied)
			}
		}
	})
}

func TestUnreadableSideFileIsCorruptAndCanBeReplaced(t *testing.T) {
	disk := newInitializedDisk(t)
	s := mustOpen(t, disk)
	requireNoError(t, s.WriteFile("state", []byte("old"), true))
	disk.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasSuffix(path, "state.data") {
			return syscall.EIO
		}
		return nil
	})
	_, err := s.Files.ReadFile("state")
	requireErrorIs(t, err, failure.ErrCorrupt)
	requireNoError(t, s.WriteFile("state", []byte("new"), false))
	disk.SetFaultHook(nil)
	if data, err := s.Files.ReadFile("state"); err != nil || string(data) != "new" {
		t.Fatalf("ReadFile is %q, %v", data, err)
	}
}

func TestCorruptVersionDigitLosesNothing(t *testing.T) {
	disk := newDiskWithCommits(t, 2)
	mustFlipBit(t, disk, testManifestPath, len(formatPrefix))
	mustCommitObjects(t, mustOpen(t, disk), 1000, 1001)
	requireConsistent(t, disk, 2)
}

// overwriteFiles overwrites the files at paths with those of backup, as cp does.
func overwriteFiles(t *testing.T, disk, backup *vfs.Memory, paths ...string) {
	for _, path := range paths {
		file, err := disk.OpenFile(path, os.O_RDWR|os.O_TRUNC)
		requireNoError(t, err)
		_, err = file.WriteAt(mustReadPath(t, backup, path), 0)
		requireNoError(t, errors.Join(err, file.Close()))
	}
}

func TestRestoreInPlaceIsAReplacement(t *testing.T) {
	for _, valueSize := range []int{1, 40 << 10} { // an edit, and a new snapshot
		for laterCommitCount := range 3 {
			disk := newInitializedDisk(t)
			backup, s := disk.Clone(), mustOpen(t, disk)
			requireNoError(t, s.UpdateRefs(nil, WithMetadata("a", make([]byte, valueSize))))
			_, err := s.GetState()
			requireNoError(t, err)
			overwriteFiles(t, disk, backup, testManifestPath, testManifestCopyPath, s.Files.getFilePath(commitMarkerName))
			for range laterCommitCount {
				requireNoError(t, mustOpen(t, disk.NewProcess()).UpdateRefs(nil, WithMetadata("b", []byte{1})))
			}
			_, err = s.Lock(t.Context(), "write")
			requireErrorIs(t, err, ErrReplaced)
		}
	}
}

// If both files lose their last edit, they and the pack have the bytes that a writer leaves when it is killed before that edit.
// One history requires an error and the other forbids it.
func TestTruncationOfBothManifestFilesIsReported(t *testing.T) {
	initial := newDiskWithCommits(t, 1)
	truncated, killed := initial.Clone(), initial.Clone()
	requireNoError(t, writeCommit(mustOpen(t, truncated), 2))
	overwriteFiles(t, truncated, initial, testManifestPath, testManifestCopyPath)
	process := killed.NewProcess()
	process.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationLock && strings.HasSuffix(path, manifestLock) {
			process.Kill()
		}
		return nil
	})
	if writeCommit(mustOpen(t, process), 2) == nil {
		t.Fatal("the killed writer has committed")
	}
	for _, path := range []string{testManifestPath, testManifestCopyPath, newStore(killed, testDirectory).Files.getNumberedPath(packDirectory, 0)} {
		if string(mustReadPath(t, truncated, path)) != string(mustReadPath(t, killed, path)) {
			t.Fatalf("%s distinguishes the two histories", path)
		}
	}
	_, err := Open(truncated, testDirectory)
	requireErrorIs(t, err, failure.ErrCorrupt)
	requireConsistent(t, killed, 1)
	requireNoError(t, truncated.Remove(newStore(truncated, testDirectory).Files.getFilePath(commitMarkerName)))
	requireConsistent(t, truncated, 1)
}

func TestOpenStoreDoesNotOverwriteACommitThatBothManifestFilesHaveLost(t *testing.T) {
	for _, objectCount := range []int{0, 10} {
		disk := newDiskWithCommits(t, 1)
		backup, idle := disk.Clone(), mustOpen(t, disk.NewProcess())
		requireNoError(t, writeCommit(mustOpen(t, disk), 2))
		pack := string(mustReadPath(t, disk, testPackPath))
		overwriteFiles(t, disk, backup, testManifestPath, testManifestCopyPath)
		requireErrorIs(t, cmp.Or(writeObjects(idle, 1000, 1000+objectCount), idle.UpdateRefs(nil, WithMetadata("a", []byte{1}))), failure.ErrCorrupt)
		if string(mustReadPath(t, disk, testPackPath)) != pack {
			t.Error("the pack has lost the objects of commit 2")
		}
	}
}

func TestStoreThatHasFilledTheDiskMustBeReopened(t *testing.T) {
	for _, storedCount := range []int{0, 1, 8} {
		growthCount := storedCount
		s, err := Open(limitedDisk{newInitializedDisk(t), &growthCount}, testDirectory)
		requireNoError(t, err)
		for err == nil {
			if _, _, err = s.appendToPack(make([]byte, 1<<20), nil); err == nil {
				err = s.writeSegments(1)
			}
		}
		requireErrorIs(t, err, syscall.ENOSPC)
		growthCount = 100
		if err := writeCommit(s, 1); errors.Is(err, ErrReplaced) != (storedCount > 0) || (err == nil) != (storedCount == 0) {
			t.Errorf("the commit after a failed write of %d MiB returned %v", storedCount, err)
		}
		_ = s.Close() // it may repeat that error
	}
}

// halfWrittenFile stores half of each write, and returns no count, as os.File does.
type halfWrittenFile struct{ vfs.File }

func (f halfWrittenFile) WriteAt(data []byte, offset int64) (int, error) {
	_, err := f.File.WriteAt(data[:len(data)/2], offset)
	return 0, cmp.Or[error](err, syscall.ENOSPC)
}

func TestPartialWriteThatFillsTheDiskCounts(t *testing.T) {
	s, err := Open(newInitializedDisk(t), testDirectory)
	requireNoError(t, err)
	_, _, err = s.appendToPack(make([]byte, 1<<20), nil)
	requireNoError(t, err)
	file := s.writer.packs[0].file
	file.File = halfWrittenFile{file.File}
	requireErrorIs(t, s.writeSegments(1), ErrReplaced)
	_ = s.Close() // it may repeat that error
}
