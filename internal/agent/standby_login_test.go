//go:build unix

package agent

import (
	"testing"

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
	_, err := pool.ensureConnections(t.Context(), target)
	MustSucceed(t, err)
	f.expectLoginCount(1)

	MustSucceed(t, leased.Close())
	f.waitUntilIdle(pool, 1)
	_, err = pool.ensureConnections(t.Context(), target)
	MustSucceed(t, err)
	f.expectLoginCount(2)
}
