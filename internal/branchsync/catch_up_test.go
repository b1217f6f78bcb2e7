package branchsync_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// saveBaseCommit saves a commit from a new clone, which cannot reach the second server while isDown is set.
func saveBaseCommit(t *testing.T, r *Remote) (writer *bkv.Repository, isDown *atomic.Bool) {
	isDown = &atomic.Bool{}
	writer = r.WithLinks(NewFastLink()).WithRequestErrors(1, func(transport.Request) error {
		if isDown.Load() {
			return transport.ErrNoConnection
		}
		return nil
	}).OpenClone(false)
	SaveNewCommit(t, writer, "base")
	return writer, isDown
}

// The times are those of a simulated clock. The slow lab needs 200 s to copy the commit of the outage.
func TestFastSyncReplacesASlowHolderOfTheCatchUpLease(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		writer, isDown := saveBaseCommit(t, r)
		isDown.Store(true)
		CommitBytes(t, writer, 10_000_000)
		ExpectPush(t, writer, bkv.PushPartial, bkv.ErrPartial)
		slowLink := NewFastLink()
		slow, fast := r.CloneThrough(slowLink), r.CloneThrough(NewFastLink())
		slowLink.BytesPerSecond = 50_000

		ctx, cancel := context.WithCancel(t.Context())
		var slowSync sync.WaitGroup
		slowSync.Go(func() {
			if _, err := slow.Sync(ctx, bkv.SyncOptions{}); err == nil {
				t.Error("the slow sync has ended before the fast one")
			}
		})
		time.Sleep(3 * time.Second)
		if len(r.GlobFiles(1, "buckets/lease-copy*")) != 1 {
			t.Error("the slow lab does not hold the catch-up lease")
		}
		CommitKey(t, fast, "fast", "1")
		result, err := fast.Sync(t.Context(), bkv.SyncOptions{})
		cancel()
		slowSync.Wait()
		if result.Status != bkv.PushSaved {
			err = errors.Join(fmt.Errorf("the fast sync is %s", result.Status), err)
		}
		if err != nil {
			t.Error(err)
		}
	})
}

// countBacklogCopies returns how often the second server has received the 7 MB of an outage, after 6 labs have synced through
// one link of bytesPerSecond to it. Their syncs start startInterval apart.
func countBacklogCopies(t *testing.T, r *Remote, bytesPerSecond int, startInterval time.Duration) int64 {
	const backlogSize, labCount = 7_000_000, 6
	writer, isDown := saveBaseCommit(t, r)
	sharedLink := NewFastLink()
	var labs []*bkv.Repository
	for index := range labCount {
		labs = append(labs, r.CloneThrough(NewFastLink(), sharedLink))
		CommitKey(t, labs[index], fmt.Sprint("key", index), "1")
	}
	isDown.Store(true)
	CommitBytes(t, writer, backlogSize)
	ExpectPush(t, writer, bkv.PushPartial, bkv.ErrPartial)
	sharedLink.BytesPerSecond = bytesPerSecond

	var syncs sync.WaitGroup
	for index, lab := range labs {
		syncs.Go(func() {
			time.Sleep(time.Duration(index) * startInterval)
			if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
				t.Errorf("the sync of lab %d = %v", index, err)
			}
		})
	}
	syncs.Wait()
	t.Logf("the link has uploaded %d bytes", sharedLink.ByteCount.Load()-sharedLink.ReadByteCount.Load())
	return (sharedLink.ByteCount.Load() - sharedLink.ReadByteCount.Load()) / backlogSize
}

func TestSimultaneousSyncsCopyTheBacklogOnceToASlowServer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		if copyCount := countBacklogCopies(t, r, 200_000, 0); copyCount != 1 {
			t.Errorf("the second server has received %d copies of the backlog, expected 1", copyCount)
		}
	})
}

func TestSyncThatStartsDuringACatchUpWaitsForIt(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		if copyCount := countBacklogCopies(t, r, 200_000, 4*time.Second); copyCount > 1 {
			t.Errorf("the second server has received %d copies of the backlog", copyCount)
		}
	})
}

func TestWaitingSyncsDoNotTakeOverOnALinkThatTheyShareWithTheHolder(t *testing.T) {
	for _, bytesPerSecond := range []int{60_000, 400_000} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				if copyCount := countBacklogCopies(t, r, bytesPerSecond, time.Second); copyCount != 1 {
					t.Errorf("the second server has received %d copies of the backlog, expected 1", copyCount)
				}
			})
		})
	}
}

// The link needs 350 s for the backlog, so a sync that ends its copy after 2 minutes sends less than half of it.
func TestSyncLeavesTheRestOfALongBacklogToLaterOnes(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const backlogSize = 21_000_000
		writer, isDown := saveBaseCommit(t, r)
		link := NewFastLink()
		lab := r.CloneThrough(NewFastLink(), link)
		CommitKey(t, lab, "key", "1")
		isDown.Store(true)
		CommitBytes(t, writer, backlogSize)
		ExpectPush(t, writer, bkv.PushPartial, bkv.ErrPartial)
		link.BytesPerSecond = 60_000
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrPartial) {
			t.Fatalf("Sync = %v, expected ErrPartial", err)
		}
		if sentBytes := link.ByteCount.Load() - link.ReadByteCount.Load(); sentBytes > backlogSize/2 {
			t.Errorf("the sync has waited for %d bytes of a backlog of %d", sentBytes, backlogSize)
		}
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
			t.Fatal(err)
		}
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
			t.Errorf("the third sync = %v, after %d bytes", err, link.ByteCount.Load()-link.ReadByteCount.Load())
		}
		t.Logf("the link has uploaded %d bytes", link.ByteCount.Load()-link.ReadByteCount.Load())
	})
}
