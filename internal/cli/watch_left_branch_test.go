package cli

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestWatcherPushesALeftBranchWhileTheCurrentOneFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		servers := remotetest.NewLocal(t, 2)
		ctx, log := t.Context(), &strings.Builder{}
		lab := servers.WithAppendHook(1, func(path string, _ []byte) error {
			if isFailing.Load() && strings.HasSuffix(path, commitlog.GetRefID("heads/main").Digest.String()) {
				return transport.ErrNoConnection
			}
			return nil
		}).CloneFrom()
		base := remotetest.SaveNewCommit(t, lab, "base")
		remotetest.CommitKey(t, lab, "unsaved", "value")
		isFailing.Store(true)
		servers.Servers[0].IsDown.Store(true)
		remotetest.MustSucceed(remotetest.SwitchTo(ctx, lab, "run", base.String()))
		commit := remotetest.CommitKey(t, lab, "result", "value")
		remotetest.MustSucceed(remotetest.SwitchTo(ctx, lab, "main"))

		w := &watcher{repository: lab, interval: time.Hour, logger: slog.New(slog.NewTextHandler(log, nil)), savedCommits: map[string]bkv.Hash{"main": {}, "run": {}}}
		w.syncOnce(ctx, "main")
		if servers.ReadHeads(1)["heads/run"] != commit || !strings.Contains(log.String(), "exit_code=6") {
			t.Errorf("the log is\n%s\nexpected exit code 6 for main, and the branch run on the second server", log)
		}
	})
}
