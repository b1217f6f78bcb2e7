//go:build unix

package agent

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// fixture is a server behind a proxy, and a store directory whose path is too long for a socket address.
type fixture struct {
	*testing.T
	server              *sshtest.Server
	proxy               *sshtest.Proxy
	url, storeDirectory string
	limits              limits
}

func newFixture(t *testing.T) *fixture {
	server := sshtest.MustStart(t, sshtest.Config{Directives: []string{"MaxSessions 1"}})
	proxy, err := server.StartProxy(sshtest.ProxyConfig{})
	MustSucceed(t, err)
	t.Cleanup(func() { proxy.Close() })
	f := &fixture{
		T: t, server: server, proxy: proxy, url: proxy.GetURL(t.TempDir()), limits: getDefaultLimits(),
		storeDirectory: filepath.Join(t.TempDir(), strings.Repeat("long path ", 20)),
	}
	f.limits.checkInterval = 10 * time.Millisecond
	f.limits.keptCount = 1 // The tests of the standby raise it.
	f.limits.agentTimeout = time.Minute
	MustSucceed(t, os.Mkdir(f.storeDirectory, 0o777))
	return f
}

// newPool stands for a new process.
func (f *fixture) newPool(options transport.Options) *Pool {
	pool := NewPool(f.storeDirectory, options)
	pool.limits = f.limits
	f.Cleanup(pool.Close)
	return pool
}

// startAgent returns once the agent is ready. The channel receives the errors of its OnConnection.
func (f *fixture) startAgent() (*Pool, <-chan error) {
	pool := f.newPool(f.proxy.GetOptions())
	result, connectionErrors := make(chan error, 2), make(chan error, 100)
	var agent sync.WaitGroup
	f.Cleanup(agent.Wait)
	agent.Go(func() {
		result <- pool.RunAgent(f.Context(), Config{
			ListURLs:     func() ([]string, error) { return []string{f.url, "/local/path"}, nil },
			OnConnection: func(_ string, err error) { connectionErrors <- err },
			OnReady:      func() { result <- nil },
		})
	})
	MustSucceed(f, <-result)
	MustSucceed(f, <-connectionErrors)
	return pool, connectionErrors
}

func (f *fixture) openTransport(pool *Pool, class Class) transport.Transport {
	opened, err := pool.NewOpener(class)(f.url, pool.options)
	MustSucceed(f, err)
	f.Cleanup(func() { opened.Close() })
	return opened
}

// runOperation writes and reads a file through a new transport of pool.
func (f *fixture) runOperation(pool *Pool, class Class) error {
	opened := f.openTransport(pool, class)
	defer opened.Close()
	expected := time.Now().String()
	if err := opened.Replace(f.Context(), "file", []byte(expected)); err != nil {
		return err
	}
	actual, err := opened.Read(f.Context(), "file", 0, 1000)
	if err == nil && string(actual) != expected {
		f.Errorf("the file contains %q, expected %q", actual, expected)
	}
	return err
}

// runCommand is runOperation in a new process with the default credentials.
func (f *fixture) runCommand() error {
	pool := f.newPool(f.proxy.GetOptions())
	defer pool.Close()
	return f.runOperation(pool, Foreground)
}

func (f *fixture) expectLoginCount(expected int) {
	f.Helper()
	if actual := f.proxy.GetConnectionCount(); actual != expected {
		f.Fatalf("%d connections to the server, expected %d", actual, expected)
	}
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s", description)
		}
	}
}

// waitUntilIdle waits until pool has connectionCount connections, all of which can be leased at once.
func (f *fixture) waitUntilIdle(pool *Pool, connectionCount int) {
	f.Helper()
	f.waitUntil("the pool is idle", func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		isBusy := func(c *connection) bool { return !c.isReady() || !c.isAvailable() || c.lifetime.Err() != nil }
		return len(pool.connections) == connectionCount && !slices.ContainsFunc(pool.connections, isBusy)
	})
}

// withdrawKey makes the server reject further logins.
func (f *fixture) withdrawKey() { MustSucceed(f, os.Truncate(f.server.GetAuthorizedKeysPath(), 0)) }
