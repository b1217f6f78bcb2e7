package tracking_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestTransferWaitsOnlyForARunningHolderOfTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := MustReturn(bkv.Init("/lab", WithFileSystem(bkv.Options{}, vfs.NewMemory())))
		defer r.Close()
		lock := tracking.Lock{Store: GetStore(r).Local, RemoteName: bkv.DefaultRemote}
		time.AfterFunc(5*time.Minute, MustReturn(lock.Acquire(t.Context())))
		unlock, err := lock.Acquire(t.Context())
		if err != nil {
			t.Fatalf("Acquire behind a running transfer returned %v", err)
		}
		unlock()

		defer MustReturn(GetStore(r).Local.Lock(t.Context(), tracking.GetLockName(bkv.DefaultRemote)))() // This holder has no heartbeat.
		if _, err := lock.Acquire(t.Context()); !errors.Is(err, bkv.ErrUnreachable) {
			t.Errorf("Acquire behind a paused transfer returned %v, expected %v", err, bkv.ErrUnreachable)
		}
	})
}

func TestQueueOfShortTransfersIsNotTakenForAPausedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := MustReturn(bkv.Init("/lab", WithFileSystem(bkv.Options{}, vfs.NewMemory())))
		defer r.Close()
		lock := tracking.Lock{Store: GetStore(r).Local, RemoteName: bkv.DefaultRemote}
		var transfers sync.WaitGroup
		for range 100 {
			transfers.Go(func() {
				unlock, err := lock.Acquire(t.Context())
				if err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Second)
				unlock()
			})
		}
		transfers.Wait()
	})
}

func TestPausedWriterEndsASyncAndSoBlocksNoOtherTransfer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab := r.CloneThrough(NewFastLink())
		SaveNewCommit(t, r.CloneThrough(NewFastLink()), "remote")
		unlock := MustReturn(GetStore(lab).Local.Lock(t.Context(), "write")) // This holder has no heartbeat.
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := lab.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrUnreachable) || !strings.Contains(err.Error(), "has been paused") {
			t.Errorf("Sync behind a paused writer returned %v, expected %v", err, bkv.ErrUnreachable)
		}
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		unlock()

		// A writer that is slow, but runs, only delays the sync.
		var writer sync.WaitGroup
		writer.Go(func() {
			MustSucceed(lab.Update(t.Context(), func(*bkv.Batch) error { time.Sleep(5 * time.Minute); return nil }))
		})
		synctest.Wait()
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		writer.Wait()
	})
}

// runBehindInternalLock reports whether command ends within an hour, while a paused process holds one of the store's own locks.
func runBehindInternalLock(t *testing.T, lockName string, command func(*bkv.Repository) error) (hasEnded bool) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMemory()
		r := MustReturn(bkv.Init("/lab", WithFileSystem(bkv.Options{}, disk)))
		defer r.Close()
		unlock := MustReturn(disk.TryLock(filepath.Join(r.Directory(), ".bkv", "locks", lockName)))
		var isDone atomic.Bool
		var running sync.WaitGroup
		running.Go(func() {
			if err := command(r); err != nil && !errors.Is(err, bkv.ErrUnreachable) {
				t.Error(err)
			}
			isDone.Store(true)
		})
		time.Sleep(time.Hour)
		hasEnded = isDone.Load()
		unlock()
		running.Wait()
	})
	return hasEnded
}

func putKey(r *bkv.Repository) error { return r.PutBytes(context.Background(), "key", []byte("1")) }

func TestPausedWriterOfASideFileDoesNotBlockAPut(t *testing.T) {
	if !runBehindInternalLock(t, "files", putKey) {
		t.Error("the put still waits after an hour")
	}
}

func TestWaitForAPausedWriterOfTheManifestEnds(t *testing.T) {
	if !runBehindInternalLock(t, "manifest", putKey) {
		t.Error("the put still waits after an hour")
	}
}
