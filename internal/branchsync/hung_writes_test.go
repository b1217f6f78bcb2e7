package branchsync_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// hungAppendTransport answers every request except an append.
type hungAppendTransport struct{ transport.Transport }

func (hungAppendTransport) Append(ctx context.Context, _ string, _ []byte) error {
	<-ctx.Done()
	return context.Cause(ctx)
}

func TestRacedSyncWaitsOnceForAServerWhoseWritesHang(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const retryTimeout = 30 * time.Second
		r.Options.Remote.RetryTimeout = retryTimeout
		rival := r.CloneThrough(&Link{BytesPerSecond: 1 << 30, RoundTripTime: time.Millisecond})
		CommitKey(t, rival, "base", "1")
		ExpectPush(t, rival, bkv.PushSaved, nil)
		CommitKey(t, rival, "offset", "1")

		var hasRaced atomic.Bool
		lab := r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
			return hungAppendTransport{server}
		}).WithAppendHook(1, func(string, []byte) error {
			if !hasRaced.Swap(true) { // the push begins
				ExpectPush(t, rival, bkv.PushSaved, nil)
			}
			return nil
		}).OpenClone(false)
		CommitKey(t, lab, "gain", "1")

		start := time.Now()
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrPartial) {
			t.Fatalf("the sync = %v, expected a partial one", err)
		}
		if duration := time.Since(start); duration > 2*retryTimeout {
			t.Errorf("the sync took %s, expected about 1.5 times the retry timeout of %s", duration, retryTimeout)
		}
		if values := ReadAllValues(t, r.CloneThrough(NewFastLink()), "main"); len(values) != 3 {
			t.Errorf("main has %v, expected a merge with the rival's push", values)
		}
	})
}
