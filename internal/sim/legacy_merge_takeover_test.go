package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// Among full clones, only a leader reads the object index. Its slow reads exceed the takeover delays of all other syncs.
func TestSlowMergeHasFewLeadersOnFormat2(t *testing.T) {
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

// The winner's slice is too large to be read whole, so the leader's slow reads of it are part of its merge.
func TestLeaderStopsOnceAnotherHasMergedItsCommitOnFormat2(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, winner *client) {
		followers, value := w.addClones(2), make([]byte, 100<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		leader := w.startSyncs(w.addClones(1))[0]
		w.loseRace(leader, winner, commitValue("large", string(value)))
		winnersData := w.servers[0].layout.locateUpload(sharedRef).path
		isDataRead := func(r *request) bool { return r.process == leader && matchRequest(operationRead, winnersData)(r) }
		delayRead := func(r *request) bool {
			if isDataRead(r) {
				w.deliverRequest(r, delivery{delay: 8 * time.Second})
			}
			return isDataRead(r)
		}
		w.deliverRequest(w.holdRequest(leader, matchRequest(operationRead, "manifest")), delivery{})
		w.intercept = delayRead
		w.requireSavedWithin(4*time.Second, append(w.startSyncs(followers), leader))
		w.intercept = nil
	})
}
