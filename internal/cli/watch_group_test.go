package cli

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestWatcherPushesALeftBranchWhileTheCurrentOneWaitsForItsGroup(t *testing.T) {
	remotetest.RunOnLinks(t, checkPushOfALeftBranchBehindAGroup)
}

func checkPushOfALeftBranchBehindAGroup(t *testing.T, servers *remotetest.Remote) {
	var isDown [2]atomic.Bool
	machine := servers.WithLinks(remotetest.NewFastLink())
	for index := range isDown {
		machine = machine.WithRequestErrors(index, func(transport.Request) error {
			if isDown[index].Load() {
				return transport.ErrNoConnection
			}
			return nil
		})
	}
	ctx, lab, log := t.Context(), machine.CloneFrom(), &strings.Builder{}
	base := remotetest.SaveNewCommit(t, lab, "base")
	remotetest.CommitKey(t, lab, "grouped", "value")
	remotetest.MustSucceed(remotetest.SwitchTo(ctx, lab, "side"))
	isDown[1].Store(true)
	if _, err := lab.Push(ctx, bkv.PushOptions{Branches: []string{"main", "side"}}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	isDown[0].Store(true)
	isDown[1].Store(false)
	remotetest.MustSucceed(remotetest.SwitchTo(ctx, lab, "run", base.String()))
	commit := remotetest.CommitKey(t, lab, "result", "value")
	remotetest.MustSucceed(remotetest.SwitchTo(ctx, lab, "main"))

	w := &watcher{repository: lab, interval: time.Hour, logger: slog.New(slog.NewTextHandler(log, nil)), savedCommits: map[string]bkv.Hash{"main": {}, "run": {}}}
	w.syncOnce(ctx, "main")
	if tables, _ := servers.ReplayRecord(1); tables.Refs["heads/run"].Head != commit || !strings.Contains(log.String(), "exit_code=6") {
		t.Errorf("the log is\n%s\nexpected exit code 6 for main, and the branch run on the second server", log)
	}
}
