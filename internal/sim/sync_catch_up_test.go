package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

var isPackAppendRequest = matchRequest(operationAppend, "packs/")

// syncDuringOutage makes each of clients commit and sync twice, while s refuses their connections.
func (w *world) syncDuringOutage(clients []*client, s *server) {
	for _, c := range clients {
		defer w.refuseConnections(c, s)()
	}
	for range 2 {
		for _, p := range w.startSyncs(clients) {
			w.requireStatus(p, bkv.PushPartial)
		}
	}
	w.runUntilIdle()
}

func TestOneSyncCopiesTheCommitsOfAnOutage(t *testing.T) {
	const syncCount, maxUploaderCount = 16, 2
	for downIndex := range 2 {
		runDirected(t, 2, func(w *world, _ *client) {
			clients, lagging := w.addClones(syncCount), w.servers[downIndex]
			w.syncDuringOutage(clients, lagging)
			var syncs []*process
			for _, c := range clients {
				syncs = append(syncs, w.startCommand(c, "sync", syncBranch))
			}
			uploaders := map[*process]bool{}
			w.intercept = func(r *request) bool {
				if isPackAppendRequest(r) || isSliceCopy(r) {
					uploaders[r.process] = true
				}
				return false
			}
			for _, p := range syncs {
				w.requireSuccess(p)
			}
			w.intercept = nil
			w.require(len(uploaders) > 0 && len(uploaders) <= maxUploaderCount, "%d syncs uploaded, expected 1 to %d", len(uploaders), maxUploaderCount)
			for path := range w.servers[0].disk {
				w.require(!strings.HasSuffix(path, copyLeasePath), "the syncs have left %s", path)
			}
		})
	}
}

// holdCatchUp returns the first upload request of a sync that holds the catch-up lease, and other clones.
func (w *world) holdCatchUp(lagging *server) (upload *request, others []*client) {
	clients := w.addClones(5)
	w.syncDuringOutage(clients, lagging)
	holder := w.startCommand(clients[0], "sync", syncBranch)
	return w.holdRequest(holder, matchServer(lagging.index, isSliceCopy)), clients[1:]
}

func isSliceCopy(r *request) bool {
	return matchRequest(operationReplace, "packs/")(r) && len(r.data) > 0
}

func TestKilledHolderOfTheCatchUpLeaseCostsOnlyTime(t *testing.T) {
	runDirected(t, 2, func(w *world, _ *client) {
		upload, others := w.holdCatchUp(w.servers[0])
		w.killProcess(upload.process)
		w.requireSavedWithin(10*time.Second, w.startSyncs(others))
	})
}

func TestSyncWithResolutionsDoesNotStarve(t *testing.T) {
	for rivalCount := 1; rivalCount <= 2; rivalCount++ {
		checkOutsiderFinishes(t, rivalCount, func(w *world, c *client) *process {
			w.runCommand(w.addClient(), "commit, sync", commitValue("disputed", "theirs"), syncBranch)
			options := bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: "disputed", Take: "ours"}}}
			return w.startCommand(c, "commit, sync", commitValue("disputed", "ours"), expectSyncError(options, nil))
		})
	}
}
