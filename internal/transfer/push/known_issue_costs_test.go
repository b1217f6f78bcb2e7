package push_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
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

func TestKnownIssueListingChecksAnUploadOnceForEachUnconfirmedTag(t *testing.T) {
	const tagCount = 20
	ctx, servers := t.Context(), StartLocal(t, 1)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Part = 10_000 })
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "run", 40, 10_000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	for index := range tagCount {
		MustReturn(lab.CreateTag(ctx, fmt.Sprint("run-", index), "HEAD"))
	}
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	countReads := func() int64 {
		readCount, _ := servers.CountReads(func() {
			expectEqual(t, "the number of tags", len(MustReturn(bkv.ListRemote(ctx, servers.URLs, servers.Options.Remote)).Tags), tagCount)
		})
		return readCount
	}
	confirmedReadCount := countReads()
	for index := range tagCount {
		servers.HideAcknowledgement(fmt.Sprint(backend.TagPrefix, "run-", index))
	}
	var failure error
	if readCount := countReads(); readCount > 3*confirmedReadCount {
		failure = fmt.Errorf("the listing has taken %d reads, against %d for confirmed tags", readCount, confirmedReadCount)
	}
	knownissue.ExpectFailure(t, "SL6", "for confirmed tags", failure)
}
