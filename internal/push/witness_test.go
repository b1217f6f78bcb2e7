package push_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestLossOfAPushThatWasSavedByItsRepetitionIsNoticedOnASingleServer(t *testing.T) {
	servers := StartLocal(t, 1)
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	var isArmed atomic.Bool
	var previousLength int
	lab := servers.WithAppendHook(0, func(path string, data []byte) error {
		if path != remote.LengthsPath || !isArmed.Swap(false) {
			return nil
		}
		servers.EditFiles(0, remote.LengthsPath, func(record []byte) []byte {
			previousLength = len(record)
			return append(record, data...)
		})
		kill()
		return transport.ErrRejected
	}).OpenClone(false)
	SaveNewCommit(t, lab, "first")
	CommitKey(t, lab, "gain", "new")
	isArmed.Store(true)
	if result, _ := lab.Push(ctx, bkv.PushOptions{}); result.Status != bkv.PushUnknown {
		t.Fatalf("the killed push is %q, expected %q", result.Status, bkv.PushUnknown)
	}
	ExpectPush(t, lab, bkv.PushUpToDate, nil)
	servers.EditFiles(0, remote.LengthsPath, func(record []byte) []byte { return record[:previousLength] })
	if _, err := bkv.ListRemote(t.Context(), servers.Roots, servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("the listing = %v, expected ErrCorrupt", err)
	}
}
