package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// holdMergeEntry makes a sync of leader lose a race against winner, and holds the first entry of its merge.
func (w *world) holdMergeEntry(leader, winner *client) *request {
	p := w.startSyncs([]*client{leader})[0]
	w.loseRace(p, winner, w.commitKeys(1))
	return w.holdRequest(p, func(r *request) bool {
		if !isCommitAppend(r) {
			return false
		}
		record := newLogState().extendTo(r.data)[0]
		return len(record.Updates) > 0 && !record.Mergeable
	})
}

func TestKilledLeaderDoesNotReuseItsPack(t *testing.T) {
	runDirected(t, 1, func(w *world, winner *client) {
		leader := w.addClone(false)
		w.killProcess(w.holdMergeEntry(leader, winner).process)
		w.runUntilIdle()
		before := w.servers[0].disk.copyFiles()
		w.intercept = func(r *request) bool {
			isReuse := matchRequest(operationAppend, "packs/")(r) && before[r.path] != nil
			w.require(!isReuse, "%s is to a pack of the killed leader", r)
			return false
		}
		w.requireStatus(w.startSyncs([]*client{leader})[0], bkv.PushSaved)
		w.intercept = nil
	})
}

// The leader is killed before its entry on the second server, if there is one.
func TestLeaderRestoresAMergeThatOnlyOneServerHadOnFormat2(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, isLazy := range []bool{false, true} {
			runDirected(t, serverCount, func(w *world, winner *client) {
				leader := w.addClone(isLazy)
				entry := w.holdMergeEntry(leader, winner)
				w.killProcess(entry.process)
				w.deliverRequest(entry, delivery{})
				w.requireMergeRestored(entry.server, leader)
			})
		}
	}
}

// The leader's first download is delayed until the other syncs have made their offers.
func TestLeaderMergesLateOffersAndStartsMaintenanceOnFormat2(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		s, followers := w.servers[0], w.addClones(24)
		leader := w.startSyncs(w.addClones(1))[0]
		w.loseRace(leader, winner, w.commitKeys(1))
		winnersData := s.layout.locateUpload(sharedRef).path
		w.deliverRequest(w.holdRequest(leader, matchRequest(operationRead, winnersData)), delivery{})
		w.pauseProcess(leader, 400*time.Millisecond)
		syncs := append(w.startSyncs(followers), leader)
		moveCount := w.countMoves(s, syncs)
		w.require(moveCount == 1, "the branch moved %d times, expected 1", moveCount)
		w.runUntilIdle()
		w.require(s.disk["buckets/checkpoint"] != nil, "no maintenance step has written a checkpoint")
	})
}
