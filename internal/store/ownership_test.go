package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

const (
	testPackPath     = testDirectory + "/" + packDirectory + "/000000"
	testPackLockPath = testDirectory + "/" + lockDirectory + "/" + packLockPrefix + "000000"
)

func TestIdleStoreContinuesAfterItsPackOrLockIsDeleted(t *testing.T) {
	for _, path := range []string{testPackPath, testPackLockPath} {
		disk := newInitializedDisk(t)
		idle := mustOpen(t, disk)
		mustCommitObjects(t, idle, 0, 10)
		requireNoError(t, disk.Remove(path))
		other := mustOpen(t, disk.NewProcess())
		mustCommitObjects(t, other, 10, 20)
		requireNoError(t, other.Close())
		mustCommitObjects(t, idle, 20, 30)
		requireNoError(t, idle.Close())
		requireObjects(t, mustOpen(t, disk.NewProcess()), 10, 30)
	}
}

func TestAppendingStoreFailsAfterItsPackOrLockIsDeleted(t *testing.T) {
	for _, path := range []string{testPackPath, testPackLockPath} {
		for _, objectCount := range []int{1, 8} { // in memory only, and partly written
			disk := newInitializedDisk(t)
			appending := mustOpenSmall(t, disk)
			mustCommitObjects(t, appending, 0, 2)
			requireNoError(t, writeObjects(appending, 80, 80+objectCount))
			requireNoError(t, disk.Remove(path))
			mustCommitObjects(t, mustOpen(t, disk.NewProcess()), 10, 20)
			requireErrorIs(t, appending.Flush(), ErrReplaced)
			requireNoError(t, appending.Close())
			requireObjects(t, mustOpen(t, disk.NewProcess()), 10, 20)
		}
	}
}

func TestFailedSyncOfAPackAsksForANewStore(t *testing.T) {
	disk := newInitializedDisk(t)
	s := mustOpen(t, disk)
	disk.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && strings.HasSuffix(path, testPackPath) {
			return syscall.ENOSPC
		}
		return nil
	})
	requireErrorIs(t, writeCommit(s, 1), syscall.ENOSPC)
	disk.SetFaultHook(nil)
	requireErrorIs(t, writeCommit(s, 1), ErrReplaced)
	_, err := s.GetState() // a watcher polls this
	requireErrorIs(t, err, ErrReplaced)
}

func TestPackIsNotTruncatedDuringItsOwnersCommit(t *testing.T) {
	disk := newInitializedDisk(t)
	process := disk.NewProcess()
	owner, other := mustOpen(t, process), mustOpenSmall(t, disk.NewProcess())
	runBeforeOperation(t, process, vfs.OperationWrite, manifestName, func() {
		requireNoError(t, disk.Remove(testPackLockPath))
		requireNoError(t, writeObjects(other, 80, 88)) // enough to open a pack, and too few to flush
	})
	mustCommitObjects(t, owner, 0, 10)
	requireNoError(t, other.Flush())
	reader := mustOpen(t, disk.NewProcess())
	requireObjects(t, reader, 0, 10)
	requireObjects(t, reader, 80, 88)
}
