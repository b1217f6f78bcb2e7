//go:build unix

package agent

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestEachClassReusesItsOwnConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pool := f.newPool(f.proxy.GetOptions())
	for index, class := range []Class{Foreground, Background, Foreground, Background} {
		MustSucceed(t, f.runOperation(pool, class))
		f.expectLoginCount(min(index+1, 2))
		f.waitUntilIdle(pool, min(index+1, 2))
	}
}

func TestOnlyOneConnectionOfTheAgentOutlastsTheIdleTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.idleTimeout = 2 * time.Second
	pool, _ := f.startAgent()
	first := f.openTransport(pool, Foreground)
	MustSucceed(t, first.Mkdir(t.Context(), "directory"))
	MustSucceed(t, errors.Join(f.runOperation(pool, Foreground), first.Close(), f.runOperation(pool, Background)))
	f.waitUntilIdle(pool, 1)
	MustSucceed(t, f.runCommand())
	f.expectLoginCount(3)
}

func TestBackgroundConnectionIsClosedBeforeTheIdleTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.backgroundIdleTimeout = time.Second
	pool := f.newPool(f.proxy.GetOptions())
	MustSucceed(t, errors.Join(f.runOperation(pool, Foreground), f.runOperation(pool, Background)))
	f.waitUntilIdle(pool, 1)
	MustSucceed(t, f.runOperation(pool, Foreground))
	f.expectLoginCount(2)
}

func TestIdleConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pool := f.newPool(f.proxy.GetOptions())
	transports := make([]transport.Transport, maxIdleCount+2)
	for index := range transports {
		transports[index] = f.openTransport(pool, Foreground)
		_, err := transports[index].Stat(t.Context(), ".")
		MustSucceed(t, err)
	}
	for _, opened := range transports {
		opened.Close()
	}
	f.waitUntilIdle(pool, maxIdleCount)
}

func TestKeepalivesPreserveALiveConnectionAndDetectADeadOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keepaliveInterval = time.Second
	pool, _ := f.startAgent()
	time.Sleep(5 * f.limits.keepaliveInterval / 2)
	f.expectLoginCount(1)
	for index, breakConnections := range []func(){f.proxy.DropTraffic, f.proxy.KillConnections} {
		breakConnections()
		f.waitUntil("the agent has logged in again", func() bool { return f.proxy.GetConnectionCount() > index+1 })
		f.waitUntilIdle(pool, 1)
		MustSucceed(t, f.runCommand())
		f.expectLoginCount(index + 2)
	}
}

func TestConnectionFromBeforeASuspendIsNotUsed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.checkInterval = time.Hour
	pool := f.newPool(f.proxy.GetOptions())
	MustSucceed(t, f.runOperation(pool, Foreground))
	f.waitUntilIdle(pool, 1)
	f.proxy.DropTraffic()
	pool.mutex.Lock()
	pool.connections[0].lastReceipt = time.Now().Round(0).Add(-30 * time.Second)
	pool.mutex.Unlock()
	MustSucceed(t, f.runOperation(pool, Foreground))
	f.expectLoginCount(2)
}

func TestWithdrawnKeyStopsWorkingAtTheMaximumAge(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.maxAge, f.limits.renewalMargin = 5*time.Second, 100*time.Millisecond
	_, connectionErrors := f.startAgent()
	borrower := f.openTransport(f.newPool(f.proxy.GetOptions()), Foreground)
	f.withdrawKey()
	deadline := time.Now().Add(f.limits.maxAge)
	MustSucceed(t, borrower.Mkdir(t.Context(), "directory"))
	f.waitUntil("the key is rejected", func() bool {
		isLate := time.Now().After(deadline)
		_, err := borrower.Stat(t.Context(), ".")
		if err == nil && isLate {
			t.Fatal("a request has succeeded after the maximum age")
		}
		return errors.Is(err, transport.ErrRejected)
	})
	ExpectError(t, <-connectionErrors, transport.ErrRejected, "authorized_keys")
}

func TestAgentLogsInBeforeAConnectionRetires(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pool, _ := f.startAgent()
	pool.mutex.Lock()
	pool.connections[0].retirementAge = f.limits.renewalMargin
	pool.mutex.Unlock()
	f.waitUntilIdle(pool, 2)
	MustSucceed(t, f.runCommand())
	f.expectLoginCount(2)
}
