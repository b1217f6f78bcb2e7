package sim

import (
	"errors"
	"slices"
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

// Among full clones, only a leader reads the object index. Its slow reads exceed the takeover delays of all other syncs.
func TestSlowMergeHasFewLeaders(t *testing.T) {
	const syncCount, maxLeaderCount = 24, 5
	runSyncWorld(t, 0, func(w *world, _ *client) {
		var clients []*client
		for range syncCount {
			clients = append(clients, w.addClone(false))
		}
		syncs := w.startSyncs(clients)
		leaders := map[*process]bool{}
		isCatalogRead := matchRequest(operationRead, "manifest")
		w.intercept = func(r *request) bool {
			if isCatalogRead(r) && slices.Contains(syncs, r.process) {
				leaders[r.process] = true
			}
			isDelayed := leaders[r.process] && matchRequest(operationRead, "packs/")(r)
			if isDelayed {
				plan := w.drawDelivery(r)
				plan.delay += 3 * time.Second
				w.deliverRequest(r, plan)
			}
			return isDelayed
		}
		for _, p := range syncs {
			w.requireStatus(p, bkv.PushSaved)
		}
		w.intercept = nil
		t.Logf("%d syncs were leaders", len(leaders))
		w.require(len(leaders) <= maxLeaderCount, "%d syncs were leaders, expected at most %d", len(leaders), maxLeaderCount)
	})
}
