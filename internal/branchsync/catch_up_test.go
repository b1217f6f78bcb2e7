package branchsync_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The times are those of a simulated clock. The slow lab needs 200 s to copy the commit of the outage.
func TestFastSyncReplacesASlowHolderOfTheCatchUpLease(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var isDown atomic.Bool
		writer := r.WithLinks(NewFastLink()).WithRequestErrors(1, func(transport.Request) error {
			if isDown.Load() {
				return transport.ErrNoConnection
			}
			return nil
		}).OpenClone(false)
		SaveNewCommit(t, writer, "base")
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
		if len(r.GlobFiles(0, "buckets/catch-up-*")) != 1 {
			t.Error("the slow lab does not hold the catch-up lease")
		}
		CommitKey(t, fast, "fast", "1")
		result, err := fast.Sync(t.Context(), bkv.SyncOptions{})
		cancel()
		slowSync.Wait()
		if result.Status != bkv.PushSaved || err != nil {
			t.Fatalf("the fast sync = %q, %v; expected it to be saved", result.Status, err)
		}
		r.ExpectSaved(fast)
	})
}
