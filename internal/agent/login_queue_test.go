//go:build unix

package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
	"github.com/cuvela/bkv/internal/transport/sshconn"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// returnFixture has a pool whose SYNs stay unanswered while isDown is set.
type returnFixture struct {
	*fixture
	pool      *Pool
	isDown    atomic.Bool
	dialCount atomic.Int64
}

func newReturnFixture(t *testing.T, adjustLimits func(*limits)) *returnFixture {
	t.Parallel()
	f := &returnFixture{fixture: newFixture(t)}
	f.limits.unleasedDialTimeout, f.limits.sharingTimeout, f.limits.loginDelayStep = time.Hour, time.Hour, 0
	adjustLimits(&f.limits)
	f.pool = f.newPool(f.proxy.GetOptions())
	f.pool.openChannel = func(ctx context.Context, route *sshconn.Route, onSignal func(transport.Signal)) (sftpfile.Channel, *sshconn.Connection, error) {
		f.dialCount.Add(1)
		for onSignal(transport.SignalDialing); f.isDown.Load(); {
			if err := reliable.Sleep(ctx, time.Millisecond); err != nil {
				return sftpfile.Channel{}, nil, err
			}
		}
		return sftpfile.OpenChannel(ctx, route, onSignal)
	}
	return f
}

// startRequest returns once a new transport has got transport.SignalDialing. The channel receives the result of its request, which ends its lease.
func (f *returnFixture) startRequest() <-chan error {
	opened, result := f.openTransport(f.pool, Foreground), make(chan error, 1)
	var isDialing atomic.Bool
	opened.(transport.Observable).SetObserver(func(signal transport.Signal) { isDialing.CompareAndSwap(false, signal == transport.SignalDialing) })
	go func() {
		defer opened.Close()
		_, err := opened.Stat(f.Context(), ".")
		result <- err
	}()
	f.waitUntil("the request has the signal of a dial", isDialing.Load)
	return result
}

// extendOutage makes the current dial look as if it had followed maxCountedLoginTime of failed ones.
func (f *returnFixture) extendOutage() {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	dialing := f.pool.connections[0]
	dialing.queueStart = dialing.queueStart.Add(-maxCountedLoginTime)
	f.pool.outages[dialing.key.Target] = outage{dialStart: dialing.queueStart}
}

// logInAfterOutage leaves the pool with one idle connection.
func (f *returnFixture) logInAfterOutage(requestCount int) {
	f.isDown.Store(true)
	var results []<-chan error
	for range requestCount {
		results = append(results, f.startRequest())
	}
	f.extendOutage()
	f.isDown.Store(false)
	for _, result := range results {
		MustSucceed(f, <-result)
	}
	f.waitUntilIdle(f.pool, 1)
}

func (f *returnFixture) expectDialCount(expected int64) {
	f.Helper()
	if actual := f.dialCount.Load(); actual != expected {
		f.Fatalf("the pool has dialled %d times, expected %d", actual, expected)
	}
}

func TestConcurrentRequestsShareOneLoginAfterAnOutage(t *testing.T) {
	f := newReturnFixture(t, func(*limits) {})
	f.logInAfterOutage(3)
	f.expectDialCount(1)
}

func TestStandbyWaitsUntilTheFleetHasReconnected(t *testing.T) {
	f := newReturnFixture(t, func(l *limits) { l.keptCount = getDefaultLimits().keptCount })
	startTime := time.Now()
	f.logInAfterOutage(1)
	target := getOnlyKey(f.pool).Target
	for _, expectedCount := range []int64{1, 2} {
		f.pool.mutex.Lock()
		f.pool.standbyTime = time.Time{} // The lease may have been slow too.
		f.pool.mutex.Unlock()
		_, err := f.pool.ensureConnections(t.Context(), target, true)
		MustSucceed(t, err)
		f.expectDialCount(expectedCount)

		f.pool.mutex.Lock()
		busyEnd := f.pool.loginQueues[target].busyEnd
		clear(f.pool.loginQueues)
		f.pool.mutex.Unlock()
		if expectedCount == 1 && (busyEnd.Sub(startTime) < minBusyFactor*maxCountedLoginTime || time.Until(busyEnd) > maxBusyFactor*maxCountedLoginTime) {
			t.Errorf("the standby waits for %s, expected %d to %d times %s", time.Until(busyEnd), minBusyFactor, maxBusyFactor, maxCountedLoginTime)
		}
	}
}

func TestUnacknowledgedConnectionIsReplacedOnABusyServer(t *testing.T) {
	f := newReturnFixture(t, func(l *limits) { l.minProbeTimeout = time.Hour })
	f.logInAfterOutage(1)
	MustSucceed(t, f.openTransport(f.pool, Foreground).Mkdir(t.Context(), "directory"))
	f.proxy.DropTraffic()
	stalled := f.pool.listLastingConnections(getOnlyKey(f.pool).Target)[0]
	result := make(chan error, 1)
	go func() { result <- f.runOperation(f.pool, Foreground) }()
	f.waitUntil("the replacement has ended", func() bool {
		stalled.recordSignal(transport.SignalUnacknowledged)
		return len(result) > 0
	})
	MustSucceed(t, <-result)
	f.expectDialCount(2)
}

func TestAgentRepeatsShortDialsWithoutABackoff(t *testing.T) {
	const dialCount = 20 // Delays that double up to maxLoginDelay would exceed the timeout of waitUntil.
	f := newReturnFixture(t, func(l *limits) { l.unleasedDialTimeout = time.Millisecond })
	MustSucceed(t, f.runOperation(f.pool, Foreground))
	target, connectionErrors := getOnlyKey(f.pool).Target, make(chan error, 100)
	f.isDown.Store(true)
	f.proxy.KillConnections()
	f.waitUntilIdle(f.pool, 0)
	f.pool.mutex.Lock()
	f.pool.loginQueues[target] = loginQueue{roundTripTime: time.Millisecond}
	f.pool.mutex.Unlock()
	k := &keeper{pool: f.pool, config: Config{OnConnection: func(_ string, err error) { connectionErrors <- err }}}
	t.Cleanup(k.goroutines.Wait)
	k.goroutines.Go(func() { k.keepConnection(t.Context(), target, func() {}) })
	f.waitUntil("the agent has repeated its dial", func() bool { return f.dialCount.Load() > dialCount })
	ExpectError(t, <-connectionErrors, errDialFailed, "no answer to a SYN")

	// The dial of a lease has no such timeout.
	result := f.startRequest()
	leasedDialCount := f.dialCount.Load()
	time.Sleep(20 * f.limits.checkInterval)
	f.expectDialCount(leasedDialCount)
	f.isDown.Store(false)
	MustSucceed(t, <-result)
	MustSucceed(t, <-connectionErrors)
}

func TestRenewalClosesTheConnectionThatRetiresFirst(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keptCount, f.limits.backgroundIdleTimeout, f.limits.slowLoginTime = getDefaultLimits().keptCount, 0, time.Hour
	f.limits.renewalMargin = 10 * time.Minute
	pool, _ := f.startAgent()
	f.waitUntilIdle(pool, 2)
	pool.mutex.Lock()
	older, retiring := pool.connections[0], pool.connections[1]
	retiring.retirementAge = f.limits.renewalMargin
	pool.mutex.Unlock()
	f.waitUntil("the retiring connection is closed", func() bool { return retiring.lifetime.Err() != nil })
	if lasting := pool.listLastingConnections(older.key.Target); len(lasting) != 2 || !slices.Contains(lasting, older) {
		t.Errorf("the agent has %d lasting connections, expected the older one and a new one", len(lasting))
	}
}

func TestAgentsOwnAppendNeedsNoReplyAndItsNextRequestNoLogin(t *testing.T) {
	f := newReturnFixture(t, func(l *limits) { l.drainTimeout = time.Hour })
	f.pool.setLending(true)
	first := f.openTransport(f.pool, Foreground)
	MustSucceed(t, first.Mkdir(t.Context(), "directory"))
	key := getOnlyKey(f.pool)
	f.pool.mutex.Lock()
	f.pool.connections[0].channel.RoundTripTime = time.Hour
	f.pool.mutex.Unlock()
	f.isDown.Store(true)
	route, err := sshconn.ResolveRoute(t.Context(), key.Target, f.pool.options)
	MustSucceed(t, err)
	f.pool.startConnection(key, route, nil) // The login of this standby never ends.

	f.proxy.Pause()
	resume := sync.OnceFunc(f.proxy.Resume)
	defer resume()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = transport.SendPipeline(ctx, first, []transport.Request{
		{Operation: transport.OperationAppend, Path: "file", Data: []byte{1}, IsUnsynced: true, SkipsReply: true},
	})
	MustSucceed(t, errors.Join(err, first.Close()))
	time.AfterFunc(2*releaseTimeout, resume)
	if info, err := f.openTransport(f.pool, Foreground).Stat(ctx, "file"); err != nil || info.Size != 1 {
		t.Errorf("Stat returned the size %d and the error %v, expected 1 byte", info.Size, err)
	}
}

func TestRequestThatWaitsForASharedConnectionGetsRepeatedSignals(t *testing.T) {
	f := newReturnFixture(t, func(*limits) {})
	f.logInAfterOutage(1)
	holder, waiter := f.openTransport(f.pool, Foreground), f.openTransport(f.pool, Foreground)
	MustSucceed(t, holder.Mkdir(t.Context(), "directory"))
	var signalCount atomic.Int64
	waiter.(transport.Observable).SetObserver(func(signal transport.Signal) {
		if signal == transport.SignalLeaseWait {
			signalCount.Add(1)
		}
	})
	result := make(chan error, 1)
	go func() {
		_, err := waiter.Stat(t.Context(), ".")
		result <- err
	}()
	f.waitUntil("the waiting request has several signals", func() bool { return signalCount.Load() >= 3 })
	MustSucceed(t, holder.Close())
	MustSucceed(t, <-result)
	f.expectDialCount(1)
}
