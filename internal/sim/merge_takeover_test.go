package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// Each sync but one must merge for itself, to find its conflict.
func TestConflictingSyncsDoNotEndOneAtATime(t *testing.T) {
	const syncCount, limit = 128, 7 * time.Second
	runSyncWorld(t, 0, func(w *world, _ *client) {
		clients := w.addClones(syncCount)
		start := w.getElapsed()
		var syncs []*process
		for _, c := range clients {
			syncs = append(syncs, w.startCommand(c, "commit, sync", commitValue("disputed", c.name), func(p *process, r *bkv.Repository) error {
				if _, err := r.Sync(p.ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) {
					return err
				}
				return nil
			}))
		}
		for _, p := range syncs {
			w.requireSuccess(p)
		}
		t.Logf("the syncs took %s", w.getElapsed()-start)
		w.require(w.getElapsed()-start < limit, "the syncs took %s, expected less than %s", w.getElapsed()-start, limit)
	})
}
