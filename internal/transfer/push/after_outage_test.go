package push_test

import (
	"context"
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestFirstPushAfterAShortOutageTakesFewRoundTrips(t *testing.T) {
	remotetest.RunOnLinks(t, func(t *testing.T, r *remotetest.Remote) {
		const maxRoundTripCount = 34
		var isDown atomic.Bool
		link := remotetest.NewFastLink()
		lab := r.WithLinks(link).WithRequestHook(1, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if isDown.Load() {
				return failure.Errorf(transport.ErrNoConnection, "%v", fs.ErrClosed)
			}
			return send(request)
		}).OpenClone(false)
		remotetest.SaveNewCommit(t, lab, "first")
		isDown.Store(true)
		for index := range 20 {
			remotetest.CommitRandomValues(t, lab, fmt.Sprint(index), 3, 2000)
			remotetest.ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		}
		isDown.Store(false)
		start := time.Now()
		remotetest.SaveNewCommit(t, lab, "last")
		if count := time.Since(start) / link.RoundTripTime; count > maxRoundTripCount {
			t.Errorf("the push took %d round trips of simulated time, expected at most %d", count, maxRoundTripCount)
		}
		r.ExpectSaved(lab)
	})
}
