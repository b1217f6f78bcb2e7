package lazy_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The writer is killed between its two entries, so the first server shows a push that was sent to both.
func TestLazyCloneCanPushAfterAKilledWriterAndALostDisk(t *testing.T) {
	ctx, pair := t.Context(), StartLocal(t, 2)
	pushContext, kill := context.WithCancel(ctx)
	defer kill()
	var isArmed atomic.Bool
	var killedState string
	writer := pair.WithAppendHook(1, func(path string, data []byte) error {
		if !IsEntryAppend(path, data) || !isArmed.Load() {
			return nil
		}
		if pushContext.Err() == nil {
			killedState = pair.BackUp(0)
			kill()
		}
		return transport.ErrRejected
	}).OpenClone(false)
	SaveNewCommit(t, writer, "saved")
	lazy := pair.OpenClone(true)
	CommitRandomValues(t, writer, "unsaved", 4, UnsavedValueSize)
	isArmed.Store(true)
	if result, _ := writer.Push(pushContext, bkv.PushOptions{}); result.Status == bkv.PushSaved {
		t.Fatal("the killed push is saved")
	}
	pair.ReplaceDisk(0, killedState) // without whatever the writer has appended since

	pair.Servers[1].IsDown.Store(true)
	MustReturn(lazy.Pull(ctx, bkv.PullOptions{}))
	CommitKeys(t, lazy, "result", 0, 1)
	pair.Servers[1].IsDown.Store(false)
	pair.ReplaceDisk(0, "")
	ExpectRepair(t, pair.OpenClone(true), bkv.RepairOptions{}, nil)
	_, err := lazy.Push(ctx, bkv.PushOptions{})
	if err != nil {
		t.Fatalf("the lazy clone's push = %v", err)
	}

	isArmed.Store(false)
	ExpectPush(t, writer, bkv.PushUpToDate, nil)
	ExpectPush(t, lazy, bkv.PushUpToDate, nil)
}
