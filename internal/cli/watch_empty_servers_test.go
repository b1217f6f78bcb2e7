package cli

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/labservice"
	"github.com/cuvela/bkv/internal/remotetest"
)

func TestWatcherRetriesWhileTheVolumesOfBothServersAreAbsent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const interval = 40 * time.Minute
		servers := remotetest.NewLocal(t, 2)
		lab, volumes := servers.CloneFrom(), []string{filepath.Join(t.TempDir(), "volume"), filepath.Join(t.TempDir(), "volume")}
		remotetest.SaveNewCommit(t, lab, "base")
		for index, root := range servers.Roots {
			remotetest.MustSucceed(errors.Join(os.Rename(root, volumes[index]), os.Mkdir(root, 0o777)))
		}
		remotetest.CommitKey(t, lab, "key", "value")
		w := &watcher{
			repository: lab, path: lab.Directory(), interval: interval, logger: slog.New(slog.DiscardHandler), savedCommits: map[string]bkv.Hash{},
			poller: labservice.Poller{Repository: lab}, retryDelays: backoff.ExponentialBackOff{InitialInterval: time.Second, Multiplier: 2, MaxInterval: interval},
		}
		for range 3 {
			if delay := w.syncOnce(t.Context(), "main"); w.failureCount == 0 || delay > time.Minute {
				t.Fatalf("after %d failed syncs the delay is %s, expected a retry within a minute", w.failureCount, delay)
			}
		}
		for index, root := range servers.Roots {
			remotetest.MustSucceed(errors.Join(os.Remove(root), os.Rename(volumes[index], root)))
		}
		if w.syncOnce(t.Context(), "main"); w.failureCount > 0 {
			t.Error("the sync after the mounts has failed")
		}
	})
}
