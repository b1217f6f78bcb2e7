//go:build unix

package agent

import (
	"context"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// recordStalls makes the oldest connection of pool stall and recover stallCount times.
func recordStalls(pool *Pool, stallCount int) {
	stalled := pool.listLastingConnections(getOnlyKey(pool).Target)[0]
	for range stallCount {
		stalled.recordSignal(transport.SignalUnacknowledged)
		stalled.recordSignal(transport.SignalAlive)
	}
}

func newCongestionFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t)
	f.limits.stallWindow, f.limits.loginDelayStep = time.Hour, time.Hour
	return f
}

func TestRaceThatEndsDuringCongestionCausesNoLogin(t *testing.T) {
	f := newCongestionFixture(t)
	agent, _ := f.startAgent()
	f.waitUntilIdle(agent, 1)
	command := f.newPool(f.proxy.GetOptions())
	current := f.openTransport(command, Foreground)
	MustSucceed(t, current.Mkdir(t.Context(), "directory"))
	recordStalls(agent, maxExplainedStallCount+1)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	candidate := f.openTransport(command, Foreground)
	_, err := candidate.Stat(ctx, "directory")
	ExpectError(t, err, context.DeadlineExceeded)
	MustSucceed(t, candidate.Close())
	MustSucceed(t, current.Close())
	f.waitUntilIdle(agent, 1)
	f.expectLoginCount(1)
}

func TestResetEndsTheLoginDelay(t *testing.T) {
	f := newCongestionFixture(t)
	pool := f.newPool(f.proxy.GetOptions())
	MustSucceed(t, f.openTransport(pool, Foreground).Mkdir(t.Context(), "directory"))
	recordStalls(pool, maxExplainedStallCount+1)
	stalled := pool.listLastingConnections(getOnlyKey(pool).Target)[0]
	time.AfterFunc(100*time.Millisecond, func() { stalled.closeWithError(context.Canceled) })
	MustSucceed(t, f.runOperation(pool, Foreground))
}

func TestStandbyLoginWaitsForTheEndOfCongestion(t *testing.T) {
	f := newCongestionFixture(t)
	f.limits.keptCount = getDefaultLimits().keptCount
	pool := f.newPool(f.proxy.GetOptions())
	MustSucceed(t, f.runOperation(pool, Foreground))
	f.waitUntilIdle(pool, 1)
	recordStalls(pool, maxExplainedStallCount+1)
	target := getOnlyKey(pool).Target
	for _, expectedCount := range []int{1, 2} {
		_, err := pool.ensureConnections(t.Context(), target, true)
		if count := len(pool.listLastingConnections(target)); err != nil || count != expectedCount {
			t.Fatalf("ensureConnections returned %v and left %d connections, expected %d", err, count, expectedCount)
		}
		pool.mutex.Lock()
		pool.stallTimes = nil
		pool.mutex.Unlock()
	}
}

func TestQuicklyReplacedConnectionsShowNoCongestion(t *testing.T) {
	f := newCongestionFixture(t)
	f.limits.slowLoginTime, f.limits.minProbeTimeout = time.Hour, time.Hour
	pool := f.newPool(f.proxy.GetOptions())
	for _, stallDuration := range []time.Duration{-time.Hour, time.Minute} { // The first is quick on any machine.
		for range maxExplainedStallCount + 1 {
			MustSucceed(t, f.runOperation(pool, Foreground))
			f.waitUntilIdle(pool, 1)
			pool.mutex.Lock()
			dead := pool.connections[0]
			dead.recordStall()
			dead.stallTime = dead.stallTime.Add(-stallDuration)
			pool.stallTimes[len(pool.stallTimes)-1], dead.lastSignal = dead.stallTime, transport.SignalUnacknowledged
			dead.tracker.RecordSent([]byte{0, 0, 0, 5, 13, 0, 0, 0, 1}) // SSH_FXP_REMOVE
			dead.checkReusability()
			pool.mutex.Unlock()
			f.waitUntilIdle(pool, 0)
		}
		pool.mutex.Lock()
		if count := pool.countUnexplainedStalls(); (count > 0) != (stallDuration > 0) {
			t.Errorf("%d stalls are unexplained after replacements that took %s", count, stallDuration)
		}
		pool.mutex.Unlock()
	}
}

func TestOnlyALongForegroundLeaseDelaysTheStandby(t *testing.T) {
	f := newCongestionFixture(t)
	for class, isDelayExpected := range map[Class]bool{Foreground: true, Background: false} {
		pool := f.newPool(f.proxy.GetOptions())
		leased := f.openTransport(pool, class)
		_, err := leased.Stat(t.Context(), ".")
		MustSucceed(t, err)
		pool.mutex.Lock()
		pool.connections[0].lastLeaseChange = time.Now().Add(-minSlowLeaseDuration)
		pool.mutex.Unlock()
		MustSucceed(t, leased.Close())
		f.waitUntilIdle(pool, 1)
		pool.mutex.Lock()
		if isDelayed := !pool.standbyTime.IsZero(); isDelayed != isDelayExpected {
			t.Errorf("a long lease of the class %d delays the standby: %t, expected %t", class, isDelayed, isDelayExpected)
		}
		pool.mutex.Unlock()
	}
}
