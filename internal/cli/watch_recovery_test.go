package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/labservice"
	"github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestReconnectionEndsTheDelayAfterAFailedSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		servers := remotetest.NewLocal(t, 2)
		lab := servers.CloneFrom()
		remotetest.SaveNewCommit(t, lab, "base")
		w := &watcher{
			repository: lab, path: lab.Directory(), interval: time.Hour, logger: slog.New(slog.DiscardHandler),
			savedCommits: map[string]bkv.Hash{}, reconnections: make(chan struct{}, 1),
		}
		onConnection := w.newAgentOptions().OnConnection
		for isDown, expected := range map[bool]time.Duration{false: time.Minute, true: 20 * time.Second} {
			servers.Servers[0].IsDown.Store(isDown)
			onConnection("server", nil) // The sync has already used this connection.
			w.syncOnce(t.Context(), "main")
			head, err := w.getCurrentBranch()
			remotetest.MustSucceed(err)
			startTime := time.Now()
			time.AfterFunc(10*time.Second, func() { onConnection("server", transport.ErrNoConnection) })
			time.AfterFunc(20*time.Second, func() { onConnection("server", nil) })
			if w.waitForCommit(t.Context(), head, time.Minute); time.Since(startTime) != expected {
				t.Errorf("the watcher has waited for %s after %d failures, expected %s", time.Since(startTime), w.failureCount, expected)
			}
		}
	})
}

func TestWatcherOnlyPollsUntilAServerReturnsToService(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const interval, repairDelay = 40 * time.Minute, 15 * time.Minute
		servers := remotetest.NewLocal(t, 2)
		servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		var otherRequestCount atomic.Int64
		lab := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if request.Operation != transport.OperationStat {
				otherRequestCount.Add(1)
			}
			return send(request)
		}).CloneFrom()
		remotetest.SaveNewCommit(t, lab, "base")
		restoreBackups := servers.TakeBackups()
		remotetest.SaveNewCommit(t, lab, "lost")
		admin := servers.CloneFrom()
		restoreBackups(1)
		w := &watcher{
			repository: lab, path: lab.Directory(), interval: interval, logger: slog.New(slog.DiscardHandler), savedCommits: map[string]bkv.Hash{},
			poller: labservice.Poller{Repository: lab}, retryDelays: backoff.ExponentialBackOff{InitialInterval: time.Second, Multiplier: 2, MaxInterval: interval},
		}
		head := remotetest.MustReturn(w.getCurrentBranch())
		w.waitForCommit(t.Context(), head, w.syncOnce(t.Context(), "main")) // The first poll has no earlier version.
		delay, startTime := w.syncOnce(t.Context(), "main"), time.Now()
		if !w.hasLostServer {
			t.Fatal("the sync has not found that the restored server is out of service")
		}
		otherRequestCount.Store(0)
		var repair sync.WaitGroup
		defer repair.Wait()
		repair.Go(func() {
			time.Sleep(repairDelay)
			remotetest.ExpectRepair(t, admin, bkv.RepairOptions{}, nil)
		})
		w.waitForCommit(t.Context(), head, delay)
		if elapsed := time.Since(startTime); elapsed < repairDelay || elapsed > repairDelay+interval/3 || otherRequestCount.Load() > 0 {
			t.Errorf("the wait took %s and %d requests besides stats, expected that a poll notices the repair after %s", elapsed, otherRequestCount.Load(), repairDelay)
		}
		repair.Wait()
		if w.syncOnce(t.Context(), "main"); w.failureCount > 0 || w.hasLostServer {
			t.Errorf("the sync after the repair has failed")
		}
	})
}

func TestWatcherRetriesWhileTheVolumeOfAServerIsAbsent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const interval = 40 * time.Minute
		servers := remotetest.NewLocal(t, 2)
		lab, volume := servers.CloneFrom(), filepath.Join(t.TempDir(), "volume")
		remotetest.SaveNewCommit(t, lab, "base")
		remotetest.MustSucceed(errors.Join(os.Rename(servers.Roots[0], volume), os.Mkdir(servers.Roots[0], 0o777)))
		remotetest.CommitKey(t, lab, "key", "value")
		w := &watcher{
			repository: lab, path: lab.Directory(), interval: interval, logger: slog.New(slog.DiscardHandler), savedCommits: map[string]bkv.Hash{},
			poller: labservice.Poller{Repository: lab}, retryDelays: backoff.ExponentialBackOff{InitialInterval: time.Second, Multiplier: 2, MaxInterval: interval},
		}
		head := remotetest.MustReturn(w.getCurrentBranch())
		for syncCount := range 3 {
			delay, startTime := w.syncOnce(t.Context(), "main"), time.Now()
			if syncCount == 2 {
				remotetest.MustSucceed(errors.Join(os.Remove(servers.Roots[0]), os.Rename(volume, servers.Roots[0])))
			}
			if w.waitForCommit(t.Context(), head, delay); w.failureCount == 0 || time.Since(startTime) > time.Minute {
				t.Fatalf("after %d failed syncs the wait took %s, expected a retry within a minute", w.failureCount, time.Since(startTime))
			}
		}
		if w.syncOnce(t.Context(), "main"); w.failureCount > 0 {
			t.Error("the sync after the mount has failed")
		}
	})
}
