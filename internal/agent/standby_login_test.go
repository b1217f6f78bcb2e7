//go:build unix

package agent

import (
	"net"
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
	pool, _ := f.startAgent()
	MustSucceed(t, f.runOperation(pool, Foreground))
	f.waitUntilIdle(pool, 2)

	const leaseCount = 100
	f.withdrawKey()
	initialCount := f.proxy.GetConnectionCount()
	pool.listLastingConnections(getOnlyKey(pool).Target)[0].closeWithError(net.ErrClosed)
	for range leaseCount {
		f.waitUntilIdle(pool, 1)
		MustSucceed(t, f.runOperation(pool, Foreground))
	}
	// One login can dial several times on a loaded machine.
	if count := f.proxy.GetConnectionCount() - initialCount; count >= 10 {
		t.Errorf("%d leases caused %d connections, expected those of 1 rejected login", leaseCount, count)
	}
}
