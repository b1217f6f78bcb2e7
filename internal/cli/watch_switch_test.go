//go:build unix

package cli

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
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
