package cli

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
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
