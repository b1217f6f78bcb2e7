//go:build unix

package agent

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestStandbyLoginWaitsForTheEndOfALease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keptCount = getDefaultLimits().keptCount
	pool := f.newPool(f.proxy.GetOptions())
	leased := f.openTransport(pool, Foreground)
	MustSucceed(t, leased.Mkdir(t.Context(), "directory"))
	target := getOnlyKey(pool).Target
	// The proxy's count would include the repeated dials of a loaded machine.
	expectCountAfterCheck := func(expected int) {
		t.Helper()
		_, err := pool.ensureConnections(t.Context(), target, false)
		MustSucceed(t, err)
		if count := len(pool.listLastingConnections(target)); count != expected {
			t.Fatalf("the pool has %d connections, expected %d", count, expected)
		}
	}
	expectCountAfterCheck(1)

	MustSucceed(t, leased.Close())
	f.waitUntilIdle(pool, 1)
	expectCountAfterCheck(2)
}

func TestEndOfALeaseStartsOneStandbyLogin(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keptCount, f.limits.checkInterval = getDefaultLimits().keptCount, time.Hour
	pool := f.newPool(f.proxy.GetOptions())
	leased := f.openTransport(pool, Foreground)
	MustSucceed(t, leased.Mkdir(t.Context(), "directory"))
	target := getOnlyKey(pool).Target
	var checkCount atomic.Int32
	k := &keeper{pool: pool, config: Config{OnConnection: func(string, error) {}}}
	t.Cleanup(k.goroutines.Wait)
	k.goroutines.Go(func() { k.keepConnection(t.Context(), target, func() { checkCount.Add(1) }) })
	runLeasesUntilCheck := func(count int32) {
		f.waitUntil("the next check", func() bool {
			MustSucceed(t, leased.Close())
			f.waitUntil("the lease ends", func() bool { return !pool.hasLeasedConnection(pool.listLastingConnections(target)) })
			leased = f.openTransport(pool, Foreground)
			_, err := leased.Stat(t.Context(), "directory")
			MustSucceed(t, err)
			return checkCount.Load() >= count
		})
	}
	f.waitUntil("the first check", func() bool { return checkCount.Load() == 1 })
	runLeasesUntilCheck(2)
	MustSucceed(t, leased.Close())
	f.waitUntilIdle(pool, 2)

	f.withdrawKey()
	pool.listLastingConnections(target)[0].closeWithError(net.ErrClosed)
	for range 100 {
		runLeasesUntilCheck(3)
	}
	if count := checkCount.Load(); count != 3 {
		t.Errorf("%d checks, expected none after the third, whose login has failed", count)
	}
}

func TestLossDuringAStandbysLoginIsFollowedByAnotherLogin(t *testing.T) {
	f := newReturnFixture(t, func(l *limits) {
		l.keptCount, l.checkInterval, l.slowLoginTime = getDefaultLimits().keptCount, time.Hour, time.Hour
	})
	first := f.openTransport(f.pool, Foreground)
	MustSucceed(t, first.Mkdir(t.Context(), "directory"))
	target := getOnlyKey(f.pool).Target
	lost := f.pool.listLastingConnections(target)[0]
	f.isDown.Store(true)
	var checkCount atomic.Int32
	k := &keeper{pool: f.pool, config: Config{OnConnection: func(string, error) {}}}
	t.Cleanup(k.goroutines.Wait)
	k.goroutines.Go(func() { k.keepConnection(t.Context(), target, func() { checkCount.Add(1) }) })
	f.waitUntil("the first check", func() bool { return checkCount.Load() == 1 })
	runLeasesUntilDial := func(dialCount int64) {
		f.waitUntil("the login of a standby", func() bool {
			f.pool.mutex.Lock()
			defer f.pool.mutex.Unlock()
			f.pool.standbyTime, f.pool.connections[0].lastRelease = time.Time{}, time.Now()
			f.pool.notifyRelease()
			return f.dialCount.Load() >= dialCount
		})
	}
	runLeasesUntilDial(2)
	lost.closeWithError(net.ErrClosed)
	f.isDown.Store(false)
	f.waitUntil("the second check", func() bool { return checkCount.Load() >= 2 })
	runLeasesUntilDial(3)
}
