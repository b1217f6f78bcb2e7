//go:build unix

package agent

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// newClient stands for a command that retries its requests.
func (f *fixture) newClient() *reliable.Client {
	open := f.newPool(f.proxy.GetOptions()).NewOpener(Foreground)
	client, err := reliable.New(reliable.Config{
		Dial: func(onReceive func(int)) (transport.Transport, error) {
			options := f.proxy.GetOptions()
			options.OnReceive = onReceive
			return open(f.url, options)
		},
		RetryTimeout: time.Minute, IsSerial: true, DrawDuration: func(limit time.Duration) time.Duration { return limit / 2 },
	})
	MustSucceed(f, err)
	f.Cleanup(func() { client.Close() })
	return client
}

func TestStandbyReplacesAConnectionWithoutALogin(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keptCount = getDefaultLimits().keptCount
	agent, _ := f.startAgent()
	f.waitUntilIdle(agent, 2)
	f.withdrawKey()
	client := f.newClient()
	MustSucceed(t, client.Mkdir(t.Context(), "first"))
	agent.mutex.Lock()
	for _, c := range agent.connections {
		if c.lease != nil {
			c.closeWithError(errors.New("connection reset"))
		}
	}
	agent.mutex.Unlock()
	MustSucceed(t, client.Mkdir(t.Context(), "second"))
}

func TestNewLoginReplacesConnectionsThatDieTogether(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.keptCount = getDefaultLimits().keptCount
	agent, _ := f.startAgent()
	f.waitUntilIdle(agent, 2)
	client := f.newClient()
	MustSucceed(t, client.Mkdir(t.Context(), "first"))
	f.proxy.DropTraffic()
	MustSucceed(t, client.Mkdir(t.Context(), "second"))
	if retryCount := client.GetCounters().Retries; retryCount != 1 {
		t.Errorf("the request was repeated %d times, expected 1: the dead standby must not receive it", retryCount)
	}
}

// startSlowProxy sets f.url to a proxy that acknowledges at once, and then needs a second for each SSH packet. Each
// connection has that rate.
func (f *fixture) startSlowProxy() {
	proxy, err := f.server.StartProxy(sshtest.ProxyConfig{Bandwidth: 32 << 10})
	MustSucceed(f, err)
	f.Cleanup(func() { proxy.Close() })
	f.url = proxy.GetURL(f.TempDir())
}

func TestUploadBehindASlowProxyIsNotInterrupted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startSlowProxy()
	MustSucceed(t, f.newClient().Append(t.Context(), "file", make([]byte, 48<<10)))
}

func TestConnectionIsNotReusedAfterItsHostHasMoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pool := f.newPool(f.proxy.GetOptions())
	var addresses atomic.Pointer[[]net.IPAddr]
	pool.lookUpHost = func(context.Context, string) ([]net.IPAddr, error) {
		if current := addresses.Load(); current != nil {
			return *current, nil
		}
		return nil, transport.ErrNoConnection
	}
	oldAddress, newAddress := net.IPAddr{IP: net.IPv4(127, 0, 0, 1)}, net.IPAddr{IP: net.IPv4(127, 0, 0, 2)}
	MustSucceed(t, f.runOperation(pool, Foreground))
	f.waitUntilIdle(pool, 1)
	ExpectError(t, f.runOperation(pool, Foreground), transport.ErrNoConnection)
	for index, current := range [][]net.IPAddr{{newAddress, oldAddress}, {newAddress}} {
		addresses.Store(&current)
		MustSucceed(t, f.runOperation(pool, Foreground))
		f.waitUntilIdle(pool, 1)
		f.expectLoginCount(index + 1)
	}
}

func TestPoolInterpretsSignalsAcrossConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pool := f.newPool(f.proxy.GetOptions())
	first := f.openTransport(pool, Foreground)
	MustSucceed(t, errors.Join(first.Mkdir(t.Context(), "directory"), f.runOperation(pool, Foreground), first.Close()))
	f.waitUntilIdle(pool, 2)
	signals := make(chan transport.Signal, 10)
	var used []*connection
	for range 2 {
		l := newLease(t.Context(), func(signal transport.Signal) { signals <- signal })
		_, err := pool.leaseExisting(getOnlyKey(pool), l)
		MustSucceed(t, err)
		used = append(used, l.connection)
	}
	for index, expected := range []transport.Signal{transport.SignalDialing, transport.SignalHostLost} {
		used[index].recordSignal(transport.SignalUnacknowledged)
		<-signals
		used[index].recordSignal(transport.SignalDialing)
		if actual := <-signals; actual != expected {
			t.Errorf("a dial after %d lost connections has the signal %d, expected %d", index+1, actual, expected)
		}
	}
}
