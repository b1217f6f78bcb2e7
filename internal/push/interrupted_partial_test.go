package push_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestPartialPushRestoresTheCorruptUploadOfAnInterruptedOne(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	var isDown atomic.Bool
	servers = servers.WithRequestErrors(1, func(transport.Request) error {
		if isDown.Load() {
			return transport.ErrRejected
		}
		return nil
	})
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var isArmed, hasAppendedEntry atomic.Bool
	author := servers.WithRequestErrors(0, func(request transport.Request) error {
		if !isArmed.Load() || request.Path != "lengths" {
			return nil
		}
		if hasAppendedEntry.Load() {
			interrupt()
			return transport.ErrRejected
		}
		hasAppendedEntry.Store(request.Operation == transport.OperationAppend && len(request.Data) > 100) // a barrier is shorter
		return nil
	}).CloneFrom()
	SaveNewCommit(t, author, "base")
	isDown.Store(true)
	CommitRandomValues(t, author, "new", 1, 30_000)
	isArmed.Store(true)
	if result, _ := author.Push(ctx, bkv.PushOptions{}); result.Status != bkv.PushUnknown {
		t.Fatalf("the interrupted push is %q, expected %q", result.Status, bkv.PushUnknown)
	}
	isArmed.Store(false)
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": MustReturn(author.Resolve(t.Context(), "main"))})
	expected := ReadAllValues(t, author, "main")["new/0"]
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), expected[10_000:11_000])

	_, _ = author.Fetch(t.Context(), bkv.FetchOptions{}) // it is partial, and shows the head, so that the push uploads nothing
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	reader, _, err := bkv.Clone(t.Context(), servers.URLs, t.TempDir(), bkv.CloneOptions{Options: servers.Options, Lazy: true})
	if reader == nil {
		t.Fatalf("Clone = %v, expected a clone of the reachable server", err)
	}
	defer reader.Close()
	if actual, err := reader.Get(t.Context(), "main", "new/0"); err != nil || string(actual) != expected {
		t.Errorf("the server returned %d bytes and %v, expected the pushed value", len(actual), err)
	}
}
