package push_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestLossOfAPushThatReachedTheFirstServerLastIsNoticed(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		r.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		var isDown atomic.Bool
		lab := r.WithLinks(NewFastLink()).WithRequestErrors(0, func(transport.Request) error {
			if isDown.Load() {
				return transport.ErrNoConnection
			}
			return nil
		}).OpenClone(false)
		SaveNewCommit(t, lab, "first")
		backup := r.BackUp(0)
		CommitKey(t, lab, "gain", "new")
		isDown.Store(true)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		isDown.Store(false)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		r.ReplaceDisk(0, backup)

		if health := r.GetHealth(0); health != bkv.ServerLost {
			t.Errorf("the health of the restored server is %q, expected %q", health, bkv.ServerLost)
		}
	})
}
