package store

import (
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// checkObjectsReadable returns the first error of reading the objects from start to end in a new process.
func checkObjectsReadable(t *testing.T, disk *vfs.Memory, start, end int) error {
	reader := mustOpen(t, disk.NewProcess())
	for id := start; id < end; id++ {
		if _, err := object.ReadBody(t.Context(), reader, getHash(id), object.KindBlob); err != nil {
			return err
		}
	}
	return nil
}

func TestKnownIssueLateWriteAfterThePackLockIsDeleted(t *testing.T) {
	disk := newInitializedDisk(t)
	process := disk.NewProcess()
	owner := mustOpen(t, process)
	runBeforeOperation(t, process, vfs.OperationWrite, testPackPath, func() {
		requireNoError(t, disk.Remove(testPackLockPath))
		mustCommitObjects(t, mustOpen(t, disk.NewProcess()), 80, 88)
	})
	requireNoError(t, writeObjects(owner, 0, 10))
	_ = owner.Flush() // either result is valid; only the other writer's objects are checked
	knownissue.ExpectFailure(t, "TW3", "checksum", checkObjectsReadable(t, disk, 80, 88))
}

func TestKnownIssueAllLocksAreDeletedDuringACommit(t *testing.T) {
	disk := newInitializedDisk(t)
	process := disk.NewProcess()
	owner, other := mustOpen(t, process), mustOpenSmall(t, disk.NewProcess())
	runBeforeOperation(t, process, vfs.OperationWrite, manifestName, func() {
		requireNoError(t, disk.Remove(testPackLockPath))
		requireNoError(t, disk.Remove(owner.getLockPath(manifestLock)))
		requireNoError(t, writeObjects(other, 80, 88)) // enough to open a pack, and too few to flush
	})
	requireNoError(t, writeObjects(owner, 0, 10))
	var readErr error
	if owner.Flush() == nil { // a commit that fails promises nothing
		readErr = checkObjectsReadable(t, disk, 0, 10)
	}
	knownissue.ExpectFailure(t, "TW3", "checksum", readErr)
}
