package push_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestEntryToSilentServersTakesOneRetryTimeout(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		const retryTimeout = 30 * time.Second
		var isArmed, isSilent atomic.Bool
		machine := withHookOnEachServer(servers, func(ctx context.Context, request transport.Request, send func(transport.Request) error) error {
			if isSilent.CompareAndSwap(false, isArmed.Load() && isEntry(request)); isSilent.Load() {
				<-ctx.Done()
				return ctx.Err()
			}
			return send(request)
		})
		machine.Options.Remote.RetryTimeout = retryTimeout
		lab := machine.OpenClone(false)
		SaveNewCommit(t, lab, "first")
		CommitKey(t, lab, "second", "value")
		isArmed.Store(true)
		startTime := time.Now()
		if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil {
			t.Fatal("the push has succeeded")
		} else if elapsed := time.Since(startTime); elapsed > retryTimeout*3/2 {
			t.Errorf("the push has taken %s of simulated time, expected about one retry timeout", elapsed)
		}
	})
}
