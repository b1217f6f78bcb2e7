package sim

import (
	"errors"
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

// requireMergeRestored zeroes the slice of the head of s, which a repair in the clone of leader must restore.
func (w *world) requireMergeRestored(s *server, leader *client) {
	w.runUntilIdle()
	merged, upload := s.getDurableHead(sharedRef), s.layout.locateUpload(sharedRef)
	s.replaceDisk(s.disk, 0)
	clear(upload.getBytes(s.disk))
	w.loseClientPower(leader)

	w.runCommand(leader, "repair, verify", repairRemote(false), verifyRemote)
	head := s.getDurableHead(sharedRef)
	w.require(head == merged, "%s is at %s, expected the merge %s", sharedRef, head, merged)
	w.runCommand(leader, "pull, verify", pullBranches(""), verifyClone)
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
func TestLeaderRestoresAMergeThatOnlyOneServerHad(t *testing.T) {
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

func TestSyncsAreCombinedWhileOneServerIsDown(t *testing.T) {
	const syncCount, maxMoveCount = 16, 5
	for downIndex := range 2 {
		runDirected(t, 2, func(w *world, _ *client) {
			clients := w.addClones(syncCount)
			for _, c := range clients {
				defer w.refuseConnections(c, w.servers[downIndex])()
			}
			start, syncs := w.getElapsed(), w.startSyncs(clients)
			moveCount := w.countMoves(w.servers[1-downIndex], syncs)
			for _, p := range syncs {
				w.requireStatus(p, bkv.PushPartial)
				w.require(errors.Is(p.err, bkv.ErrPartial), "%s ended with %v, expected ErrPartial", p.name, p.err)
			}
			w.require(moveCount <= maxMoveCount, "the branch moved %d times, expected at most %d", moveCount, maxMoveCount)
			w.require(w.getElapsed()-start < 4*time.Second, "the syncs took %s, expected less than 4s", w.getElapsed()-start)
		})
	}
}

// The leader's first download is delayed until the other syncs have made their offers.
func TestLeaderMergesLateOffersAndStartsMaintenance(t *testing.T) {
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

// The lazy clone has not seen the other clone's saved commits on the server that is down.
func TestLazySyncDownloadsNothingForAServerThatFailedItsPull(t *testing.T) {
	runDirected(t, 2, func(w *world, other *client) {
		lab := w.addClone(true)
		for range 12 {
			w.requireStatus(w.startPush(other, 2), bkv.PushSaved)
		}
		defer w.refuseConnections(lab, w.servers[1])()
		w.runCommand(lab, "pull, commit", pullBranches(""), w.commitKeys(1))
		isDownload := matchRequest(operationRead, w.servers[0].layout.locateUpload(sharedRef).path)
		p := w.startCommand(lab, "sync", syncBranch)
		w.intercept = func(r *request) bool {
			w.require(r.process != p || !isDownload(r), "%s downloads objects", r)
			return false
		}
		w.requireStatus(p, bkv.PushPartial)
		w.intercept = nil
	})
}
