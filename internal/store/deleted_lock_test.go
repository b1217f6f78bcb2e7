package store

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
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

func TestLateWriteAfterThePackLockIsDeleted(t *testing.T) {
	disk := newInitializedDisk(t)
	process := disk.NewProcess()
	owner := mustOpen(t, process)
	runBeforeOperation(t, process, vfs.OperationWrite, testPackPath, func() {
		requireNoError(t, disk.Remove(testPackLockPath))
		mustCommitObjects(t, mustOpen(t, disk.NewProcess()), 80, 88)
	})
	requireNoError(t, writeObjects(owner, 0, 10))
	_ = owner.Flush() // either result is valid; only the other writer's objects are checked
	requireNoError(t, checkObjectsReadable(t, disk, 80, 88))
}

func TestAllLocksAreDeletedDuringACommit(t *testing.T) {
	disk := newInitializedDisk(t)
	process := disk.NewProcess()
	owner, other := mustOpen(t, process), mustOpenSmall(t, disk.NewProcess())
	runBeforeOperation(t, process, vfs.OperationWrite, manifestName, func() {
		requireNoError(t, disk.Remove(testPackLockPath))
		requireNoError(t, disk.Remove(owner.Files.getLockPath(manifestLock)))
		requireNoError(t, writeObjects(other, 80, 88)) // enough to open a pack, and too few to flush
	})
	requireNoError(t, writeObjects(owner, 0, 10))
	var readErr error
	if owner.Flush() == nil { // a commit that fails promises nothing
		readErr = checkObjectsReadable(t, disk, 0, 10)
	}
	requireNoError(t, readErr)
}

func TestConcurrentCommitsSurviveTheDeletionOfLockFilesAtEachOperation(t *testing.T) {
	for step, isReached := 1, true; isReached; step++ {
		synctest.Test(t, func(t *testing.T) {
			disk := newInitializedDisk(t)
			process := disk.NewProcess()
			owner, other := mustOpen(t, process), mustOpen(t, disk.NewProcess())
			var otherCommit errgroup.Group
			operationCount := 0
			process.SetFaultHook(func(vfs.Operation, string) error {
				if operationCount++; operationCount == step {
					names, err := disk.ListDirectory(owner.Files.getPath(lockDirectory))
					requireNoError(t, err)
					for _, name := range names {
						requireNoError(t, disk.Remove(owner.Files.getLockPath(name)))
					}
					otherCommit.Go(func() error { return cmp.Or(writeObjects(other, 80, 88), other.Flush()) })
					synctest.Wait()
				}
				return nil
			})
			ownerErr := cmp.Or(writeObjects(owner, 0, 10), owner.Flush())
			process.SetFaultHook(nil)
			requireNoError(t, otherCommit.Wait())
			if isReached = operationCount >= step; isReached {
				requireNoError(t, checkObjectsReadable(t, disk, 80, 88))
			}
			if ownerErr == nil {
				requireNoError(t, checkObjectsReadable(t, disk, 0, 10))
			}
		})
	}
}

func TestCommitWaitsForASlowHolderButNotForAPausedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newInitializedDisk(t)
		s, holder := mustOpen(t, disk), mustOpen(t, disk.NewProcess())
		unlock, err := holder.lockInternal(t.Context(), manifestLock)
		requireNoError(t, err)
		time.AfterFunc(time.Hour, unlock)
		requireNoError(t, writeCommit(s, 1))

		unlock, err = holder.Files.tryLockWithoutHeartbeat(manifestLock)
		requireNoError(t, err)
		requireErrorIs(t, writeCommit(s, 2), failure.ErrUnreachable)
		start := time.Now()
		requireErrorIs(t, writeCommit(mustOpen(t, disk.NewProcess()), 2), failure.ErrUnreachable)
		if elapsed := time.Since(start); elapsed != 2*heartbeatInterval {
			t.Errorf("the next waiter failed after %s of virtual time, expected %s", elapsed, 2*heartbeatInterval)
		}
		if commit := requireConsistent(t, disk, 1); commit != 1 {
			t.Fatalf("commit %d bypassed the lock", commit)
		}
		time.AfterFunc(time.Hour, holder.startHeartbeat(manifestLock, unlock)) // the holder resumes
		requireNoError(t, writeCommit(s, 2))
		requireConsistent(t, disk, 2)
	})
}
