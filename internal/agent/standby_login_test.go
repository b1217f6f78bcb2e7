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
	_, err := pool.ensureConnections(t.Context(), target, false)
	MustSucceed(t, err)
	f.expectLoginCount(1)

	MustSucceed(t, leased.Close())
	f.waitUntilIdle(pool, 1)
	_, err = pool.ensureConnections(t.Context(), target, false)
	MustSucceed(t, err)
	f.expectLoginCount(2)
}

func TestEndOfALeaseStartsOneStandbyLogin(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keptCount, f.limits.checkInterval = getDefaultLimits().keptCount, time.Hour
	pool, _ := f.startAgent()
	f.waitUntil("the standby logs in", func() bool {
		MustSucceed(t, f.runOperation(pool, Foreground))
		time.Sleep(2 * releaseTimeout)
		return f.proxy.GetConnectionCount() >= 2
	})
	f.waitUntilIdle(pool, 2)

	f.withdrawKey()
	pool.listLastingConnections(getOnlyKey(pool).Target)[0].closeWithError(net.ErrClosed)
	for range 10 {
		f.waitUntilIdle(pool, 1)
		MustSucceed(t, f.runOperation(pool, Foreground))
	}
	if count := f.proxy.GetConnectionCount(); count > 3 {
		t.Errorf("%d connections to the server, expected at most 3, of which 1 is rejected", count)
	}
}
