package push_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// withHookOnEachServer returns the remote whose next clones use fast links, and pass each request to hook.
func withHookOnEachServer(servers *Remote, hook RequestHook) *Remote {
	return servers.WithLinks(NewFastLink(), NewFastLink()).WithRequestHook(0, hook).WithRequestHook(1, hook)
}

func TestKnownIssueInterruptedPushSendsTheFragmentsOfASliceAgain(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		const size, maxRequestLength = 1_000_000, 30_000
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var byteCount atomic.Int64
		lab := withHookOnEachServer(servers, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if len(request.Data) > maxRequestLength {
				return errReset
			} else if byteCount.Add(int64(len(request.Data))) > 2*size*3/4 {
				cancel()
			}
			return send(request)
		}).OpenClone(false)
		CommitRandomValues(t, lab, "large", 1, size)
		if _, err := lab.Push(ctx, bkv.PushOptions{}); err == nil {
			t.Fatal("the push was not interrupted")
		}
		byteCount.Store(0)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		var failure error
		if byteCount.Load() > 2*size*6/10 {
			failure = fmt.Errorf("the second push has sent %d bytes, expected the last quarter of %d", byteCount.Load(), 2*size)
		}
		knownissue.ExpectFailure(t, "N38", "expected the last quarter", failure)
	})
}
