//go:build unix

package cli

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remotetest"
)

func TestWatcherPushesABranchThatWasLeft(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	shell.runScript("bkv remote init store && bkv clone store lab && cd lab && bkv put key 0 && bkv commit -m first && bkv branch other && bkv branch private")
	repository, err := bkv.Open(filepath.Join(shell.directory, "lab"), bkv.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer repository.Close()
	w := &watcher{repository: repository, interval: time.Hour, logger: slog.New(slog.DiscardHandler), savedCommits: map[string]bkv.Hash{}}
	for _, script := range []string{
		"cd lab && bkv put key 1 && bkv commit -m second && bkv switch other",
		`bkv clone store reader && cd reader && test "$(bkv get key)" = 1 && ! bkv get key --at origin/private`,
	} {
		w.path = repository.Directory()
		head, err := w.getCurrentBranch()
		if err != nil {
			t.Fatal(err)
		}
		w.syncOnce(t.Context(), head.Name)
		shell.runScript(script)
	}
}

func TestWatcherRetriesOneLeftBranchForEachPartialSync(t *testing.T) {
	servers := remotetest.StartLocal(t, 2)
	lab, log := servers.CloneFrom(), &strings.Builder{}
	remotetest.SaveNewCommit(t, lab, "base")
	remotetest.CommitKey(t, lab, "left", "value")
	remotetest.MustSucceed(remotetest.SwitchTo(t.Context(), lab, "main2"))
	remotetest.MustSucceed(remotetest.SwitchTo(t.Context(), lab, "other"))
	w := &watcher{repository: lab, interval: time.Hour, logger: slog.New(slog.NewTextHandler(log, nil)), savedCommits: map[string]bkv.Hash{"main": {}, "main2": {}, "other": {}}}
	for _, isDown := range []bool{true, true, false} {
		servers.Servers[1].IsDown.Store(isDown)
		w.syncOnce(t.Context(), "other")
	}
	if strings.Count(log.String(), `failed" branch=main`) != 3 || strings.Count(log.String(), "synced branch=main") != 2 {
		t.Errorf("the log is\n%s\nexpected two failed pushes, one retry, and then two saved branches", log)
	}
}

func TestWatcherLogsEachNewCommitEvenIfItWasSavedAlready(t *testing.T) {
	lab, log := remotetest.StartLocal(t, 1).CloneFrom(), &strings.Builder{}
	w := &watcher{repository: lab, interval: time.Hour, logger: slog.New(slog.NewTextHandler(log, nil)), savedCommits: map[string]bkv.Hash{}}
	for _, prefix := range []string{"first", "second"} {
		commit := remotetest.SaveNewCommit(t, lab, prefix)
		w.syncOnce(t.Context(), "main")
		w.syncOnce(t.Context(), "main")
		if strings.Count(log.String(), commit.String()) != 1 {
			t.Errorf("the log is\n%s\nexpected one line with commit %s", log, commit)
		}
	}
}

func TestFailedHeartbeatIsDueAgainBeforeAnHour(t *testing.T) {
	w := &watcher{repository: remotetest.StartLocal(t, 1).CloneFrom(), interval: time.Second, logger: slog.New(slog.DiscardHandler)}
	w.options.Remote = "absent"
	if w.sendHeartbeat(t.Context(), "main", nil); time.Until(w.nextHeartbeatTime) > heartbeatRetryFactor*w.interval {
		t.Errorf("the next heartbeat is due at %v", w.nextHeartbeatTime)
	}
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestWatcherSeesASwitchBetweenThePushesOfAnOutage(t *testing.T) {
	servers := remotetest.StartLocal(t, 2)
	lab := servers.CloneFrom()
	remotetest.CommitKey(t, lab, "left", "value")
	remotetest.MustSucceed(remotetest.SwitchTo(t.Context(), lab, "main2"))
	remotetest.MustSucceed(remotetest.SwitchTo(t.Context(), lab, "other"))
	servers.RunOffline(lab, func(lab *bkv.Repository) {
		switchBranch := writerFunc(func(line []byte) (int, error) {
			if !strings.Contains(string(line), "level=WARN") {
				t.Errorf("an outage logs %q, expected a warning", line)
			}
			if strings.Contains(string(line), "branch=main ") {
				remotetest.MustSucceed(remotetest.SwitchTo(t.Context(), lab, "run"))
			}
			return len(line), nil
		})
		w := &watcher{repository: lab, path: lab.Directory(), interval: time.Hour, logger: slog.New(slog.NewTextHandler(switchBranch, nil))}
		w.savedCommits = map[string]bkv.Hash{"main": {}, "main2": {}, "other": {}}
		w.syncOnce(t.Context(), "other")
		if _, found := w.savedCommits["run"]; !found {
			t.Errorf("savedCommits = %v, expected the branch run", w.savedCommits)
		}
	})
}
