package branchsync_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// refusedPushTransport calls pushRival before an append to a pack.
type refusedPushTransport struct {
	transport.Transport
	pushRival func()
}

func (r refusedPushTransport) Append(ctx context.Context, path string, data []byte) error {
	if strings.HasSuffix(path, ".data") {
		r.pushRival()
	}
	return r.Transport.Append(ctx, path, data)
}

// The clock is simulated.
func TestCancelledSyncDoesNotReportItsOfferAsRefused(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		rival := r.CloneThrough(NewFastLink())
		SaveNewCommit(t, rival, "base")
		for step := range 16 {
			link := NewFastLink()
			ctx, cancel := context.WithCancel(t.Context())
			pushRival := sync.OnceFunc(func() {
				CommitKey(t, rival, "rival", fmt.Sprint(step))
				MustReturn(rival.Sync(t.Context(), bkv.SyncOptions{}))
				time.AfterFunc(time.Duration(2*step+1)*link.RoundTripTime/4, cancel)
			})
			lab := r.WithLinks(link).WithTransport(0, func(server transport.Transport) transport.Transport {
				return refusedPushTransport{server, pushRival}
			}).OpenClone(false)
			CommitKey(t, lab, fmt.Sprint("lab", step), "value")
			result, err := lab.Sync(ctx, bkv.SyncOptions{})
			if cancel(); errors.Is(err, bkv.ErrRefused) || result.Status == bkv.PushRefused {
				t.Errorf("step %d: Sync = %q, %v; expected no refusal", step, result.Status, err)
			}
			time.Sleep(time.Hour) // the offer expires
		}
	})
}
