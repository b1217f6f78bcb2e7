package push_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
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
	t *testing.T, urls []string, options bkv.RemoteOptions, intercept func(path string, send func() error) error,
) *bkv.Repository {
	MustSucceed(bkv.InitRemote(t.Context(), urls, options))
	WrapTransport(&options, urls[len(urls)-1], func(server transport.Transport) transport.Transport {
		return appendInterceptor{server, intercept}
	})
	r, _, err := bkv.Clone(t.Context(), urls, t.TempDir(), bkv.CloneOptions{Options: bkv.Options{Remote: options}})
	MustSucceed(err)
	t.Cleanup(func() { MustSucceed(r.Close()) })
	CommitRandomValues(t, r, "key", 1, 100)
	return r
}

func TestPushReplacesADeadSFTPConnection(t *testing.T) {
	t.Parallel()
	for _, pathSuffix := range []string{".append", ".data", "lengths"} { // The first is the storage probe's.
		t.Run(pathSuffix, func(t *testing.T) {
			t.Parallel()
			server, directory := sshtest.MustStart(t, sshtest.Config{}), t.TempDir()
			proxy := MustReturn(server.StartProxy(sshtest.ProxyConfig{}))
			defer proxy.Close()
			urls := []string{server.GetURL(filepath.Join(directory, "a")), proxy.GetURL(filepath.Join(directory, "b"))}
			options := bkv.RemoteOptions{SSHKeyPath: server.KeyPath, KnownHostsPath: server.KnownHostsPath}
			var hasDropped atomic.Bool
			r := cloneWithInterception(t, urls, options, func(path string, send func() error) error {
				if strings.HasSuffix(path, pathSuffix) && !hasDropped.Swap(true) {
					proxy.DropTraffic()
				}
				return send()
			})
			ExpectPush(t, r, bkv.PushSaved, nil)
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
	}{"brief": {5, 0, nil}, "lasting": {1 << 30, time.Second, bkv.ErrUnreachable}} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int64
			urls := []string{t.TempDir()}
			r := cloneWithInterception(t, urls, bkv.RemoteOptions{}, func(path string, send func() error) error {
				if strings.HasPrefix(path, ".bkv-probe") && attemptCount.Add(1) <= test.refusalCount {
					return transport.ErrNoConnection
				}
				return send()
			})
			GetOptions(r).Remote.RetryTimeout = test.retryTimeout
			if _, err := r.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, test.expected) || attemptCount.Load() == 0 {
				t.Errorf("Push returned %v after %d probes, expected %v", err, attemptCount.Load(), test.expected)
			}
		})
	}
}

// cloneWithOneFailedSync returns a clone whose first append to a path with pathSuffix is applied on the
// last server, but fails its fsync.
func cloneWithOneFailedSync(t *testing.T, serverCount int, pathSuffix string) *bkv.Repository {
	var hasFailed atomic.Bool
	urls := []string{t.TempDir(), t.TempDir()}[:serverCount]
	return cloneWithInterception(t, urls, bkv.RemoteOptions{}, func(path string, send func() error) error {
		err := send()
		if err == nil && strings.HasSuffix(path, pathSuffix) && !hasFailed.Swap(true) {
			return transport.ErrSyncFailed
		}
		return err
	})
}

func TestFailedSyncOfAPackFailsOnlyThatPush(t *testing.T) {
	r := cloneWithOneFailedSync(t, 2, ".data")
	ExpectPush(t, r, bkv.PushPartial, bkv.ErrPartial)
	ExpectPush(t, r, bkv.PushSaved, nil)
	MustReturn(r.VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{}))
}

func TestFailedSyncOfTheLengthRecordTakesTheServerOutOfService(t *testing.T) {
	for serverCount, expected := range map[int]error{1: bkv.ErrCorrupt, 2: bkv.ErrPartial} {
		r := cloneWithOneFailedSync(t, serverCount, "lengths")
		if _, err := r.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, expected) {
			t.Fatalf("Push to %d servers returned %v, expected %v", serverCount, err, expected)
		}
		failedURLs := MustReturn(r.GetRemote("")).URLs[serverCount-1:]
		if _, _, err := bkv.Clone(t.Context(), failedURLs, t.TempDir(), bkv.CloneOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Fatalf("a clone of that server returned %v, expected %v", err, bkv.ErrCorrupt)
		}
		MustReturn(r.Repair(t.Context(), bkv.RepairOptions{}))
		MustReturn(r.Push(t.Context(), bkv.PushOptions{}))
	}
}
