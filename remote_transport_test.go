package bkv

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
)

// appendInterceptor passes each append to intercept, which can call send.
type appendInterceptor struct {
	transport.Transport
	intercept func(path string, send func() error) error
}

func (t appendInterceptor) Append(ctx context.Context, path string, data []byte) error {
	return t.intercept(path, func() error { return t.Transport.Append(ctx, path, data) })
}

// cloneWithInterception creates a remote, and returns a clone with one commit whose appends to the last
// server go through intercept.
func cloneWithInterception(
	t *testing.T, urls []string, options RemoteOptions, intercept func(path string, send func() error) error,
) *Repository {
	mustSucceed(InitRemote(t.Context(), urls, options))
	options.adjustEnvironment = func(environment *remote.Environment) {
		dialServer := environment.Dial
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			server, err := dialServer(url, onReceive)
			if err != nil || url != urls[len(urls)-1] {
				return server, err
			}
			return appendInterceptor{server, intercept}, nil
		}
	}
	r, _, err := Clone(t.Context(), urls, t.TempDir(), CloneOptions{Options: Options{Remote: options}})
	mustSucceed(err)
	t.Cleanup(func() { mustSucceed(r.Close()) })
	commitRandomValues(t, r, "key", 1, 100)
	return r
}

func TestPushReplacesADeadSFTPConnection(t *testing.T) {
	t.Parallel()
	for _, pathSuffix := range []string{".append", ".data", "lengths"} { // The first is the storage probe's.
		t.Run(pathSuffix, func(t *testing.T) {
			t.Parallel()
			server, directory := sshtest.MustStart(t, sshtest.Config{}), t.TempDir()
			proxy := mustReturn(server.StartProxy(sshtest.ProxyConfig{}))
			defer proxy.Close()
			urls := []string{server.GetURL(filepath.Join(directory, "a")), proxy.GetURL(filepath.Join(directory, "b"))}
			options := RemoteOptions{SSHKeyPath: server.KeyPath, KnownHostsPath: server.KnownHostsPath}
			var hasDropped atomic.Bool
			r := cloneWithInterception(t, urls, options, func(path string, send func() error) error {
				if strings.HasSuffix(path, pathSuffix) && !hasDropped.Swap(true) {
					proxy.DropTraffic()
				}
				return send()
			})
			expectPush(t, r, PushSaved, nil)
			if !hasDropped.Load() {
				t.Error("no connection was dropped")
			}
		})
	}
}

func TestOutageDuringTheStorageProbe(t *testing.T) {
	for name, test := range map[string]struct {
		refusalCount int64
		retryTimeout time.Duration
		expected     error
	}{"brief": {5, 0, nil}, "lasting": {1 << 30, time.Second, ErrUnreachable}} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int64
			urls := []string{t.TempDir()}
			r := cloneWithInterception(t, urls, RemoteOptions{}, func(path string, send func() error) error {
				if strings.HasPrefix(path, ".bkv-probe") && attemptCount.Add(1) <= test.refusalCount {
					return transport.ErrNoConnection
				}
				return send()
			})
			r.options.Remote.RetryTimeout = test.retryTimeout
			if _, err := r.Push(t.Context(), PushOptions{}); !errors.Is(err, test.expected) || attemptCount.Load() == 0 {
				t.Errorf("Push returned %v after %d probes, expected %v", err, attemptCount.Load(), test.expected)
			}
		})
	}
}

// cloneWithOneFailedSync returns a clone whose first append to a path with pathSuffix is applied on the
// last server, but fails its fsync.
func cloneWithOneFailedSync(t *testing.T, serverCount int, pathSuffix string) *Repository {
	var hasFailed atomic.Bool
	urls := []string{t.TempDir(), t.TempDir()}[:serverCount]
	return cloneWithInterception(t, urls, RemoteOptions{}, func(path string, send func() error) error {
		err := send()
		if err == nil && strings.HasSuffix(path, pathSuffix) && !hasFailed.Swap(true) {
			return transport.ErrSyncFailed
		}
		return err
	})
}

func TestFailedSyncOfAPackFailsOnlyThatPush(t *testing.T) {
	r := cloneWithOneFailedSync(t, 2, ".data")
	expectPush(t, r, PushPartial, ErrPartial)
	expectPush(t, r, PushSaved, nil)
	mustReturn(r.VerifyRemote(t.Context(), DefaultRemote, VerifyRemoteOptions{}))
}

func TestFailedSyncOfTheLengthRecordTakesTheServerOutOfService(t *testing.T) {
	for serverCount, expected := range map[int]error{1: ErrCorrupt, 2: ErrPartial} {
		r := cloneWithOneFailedSync(t, serverCount, "lengths")
		if _, err := r.Push(t.Context(), PushOptions{}); !errors.Is(err, expected) {
			t.Fatalf("Push to %d servers returned %v, expected %v", serverCount, err, expected)
		}
		failedURLs := mustReturn(r.GetRemote("")).URLs[serverCount-1:]
		if _, _, err := Clone(t.Context(), failedURLs, t.TempDir(), CloneOptions{}); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a clone of that server returned %v, expected %v", err, ErrCorrupt)
		}
		mustReturn(r.Repair(t.Context(), RepairOptions{}))
		mustReturn(r.Push(t.Context(), PushOptions{}))
	}
}
