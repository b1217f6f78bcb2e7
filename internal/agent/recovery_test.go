//go:build unix

package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
	"github.com/cuvela/bkv/internal/transport/sshconn"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// outageFixture has a pool whose only connection is leased and unacknowledged.
type outageFixture struct {
	*fixture
	pool    *Pool
	key     poolKey
	current transport.Transport
	stalled *connection
	// dialCount counts the dials since the stall. The first unansweredCount of them get no answer.
	dialCount atomic.Int64
}

func newOutageFixture(t *testing.T, unansweredCount int64, probeTimeout, recoveryTime time.Duration) *outageFixture {
	t.Parallel()
	f := &outageFixture{fixture: newFixture(t)}
	f.limits.minProbeTimeout, f.limits.recoveryTime = probeTimeout, recoveryTime
	f.limits.loginDelayStep, f.limits.keepaliveInterval, f.limits.drainTimeout = 0, time.Hour, time.Hour
	f.pool = f.newPool(f.proxy.GetOptions())
	f.current = f.openTransport(f.pool, Foreground)
	MustSucceed(t, f.current.Mkdir(t.Context(), "directory"))
	f.pool.openChannel = func(ctx context.Context, route *sshconn.Route, onSignal func(transport.Signal)) (sftpfile.Channel, *sshconn.Connection, error) {
		if f.dialCount.Add(1) > unansweredCount {
			return sftpfile.OpenChannel(ctx, route, onSignal)
		}
		onSignal(transport.SignalDialing)
		<-ctx.Done()
		return sftpfile.Channel{}, nil, ctx.Err()
	}
	f.key = getOnlyKey(f.pool)
	f.stalled = f.pool.listLastingConnections(f.key.Target)[0]
	f.proxy.Pause() // No late reply to a keepalive may end the outage.
	f.stalled.recordSignal(transport.SignalUnacknowledged)
	return f
}

func (f *outageFixture) hasProbeFailed() bool {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	return !f.pool.outages[f.key.Target].recoveryEnd.IsZero()
}

func TestFrozenHostCausesNoLogin(t *testing.T) {
	f := newOutageFixture(t, 1, time.Millisecond, time.Hour)
	candidate := f.openTransport(f.pool, Foreground)
	go candidate.Stat(t.Context(), "directory") //nolint:errcheck // Close ends it.
	f.waitUntil("the probe has failed", f.hasProbeFailed)
	f.proxy.Resume()
	MustSucceed(t, f.current.Mkdir(t.Context(), "second"))
	MustSucceed(t, candidate.Close())
	MustSucceed(t, f.current.Close())
	f.waitUntilIdle(f.pool, 1)
	if count := f.dialCount.Load(); count != 1 {
		t.Errorf("the pool has dialled %d times, expected only the probe", count)
	}
	f.expectLoginCount(1)
}

func TestLoginFollowsTheRecoveryTime(t *testing.T) {
	f := newOutageFixture(t, 1, time.Millisecond, time.Millisecond)
	go func() {
		defer f.proxy.Resume()
		for f.dialCount.Load() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	MustSucceed(t, f.runOperation(f.pool, Foreground))
	f.expectLoginCount(2)
}

func TestAnsweredProbeIsTheLogin(t *testing.T) {
	f := newOutageFixture(t, 0, time.Hour, time.Hour)
	f.proxy.Resume()
	MustSucceed(t, f.runOperation(f.pool, Foreground))
	f.expectLoginCount(2)
}

func TestUnacknowledgedConnectionIsKeptOnlyIfItsRequestsHaveNoEffect(t *testing.T) {
	for name, isKept := range map[string]bool{"ping": true, "delete": false} {
		t.Run(name, func(t *testing.T) {
			f := newOutageFixture(t, 0, time.Hour, time.Hour)
			defer f.proxy.Resume()
			go func() {
				if isKept {
					_ = f.current.(transport.Observable).Ping(t.Context(), 0)
				} else {
					_ = f.current.Delete(t.Context(), "absent")
				}
			}()
			waitLocked := func(description string, isDone func() bool) {
				f.waitUntil(description, func() bool {
					f.pool.mutex.Lock()
					defer f.pool.mutex.Unlock()
					return isDone()
				})
			}
			waitLocked("the request is pending", f.stalled.tracker.ExpectsReply)
			f.stalled.recordSignal(transport.SignalUnacknowledged)
			MustSucceed(t, f.current.Close())
			waitLocked("the lease has ended", func() bool { return f.stalled.lease == nil })
			if err := context.Cause(f.stalled.lifetime); (err == nil) != isKept {
				t.Errorf("the connection has the error %v, expected that it is kept: %t", err, isKept)
			}
		})
	}
}
