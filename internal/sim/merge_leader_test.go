package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// requireMergeRestored zeroes the slice of the head of s, which a repair in the clone of leader must restore.
func (w *world) requireMergeRestored(s *server, leader *client) {
	w.runUntilIdle()
	merged, upload := s.getDurableHead(sharedRef), s.auditor.locateUpload(sharedRef)
	s.replaceDisk(s.disk, 0)
	clear(upload.getBytes(s.disk))
	w.loseClientPower(leader)

	w.runCommand(leader, "repair, verify", repairRemote(false), verifyRemote)
	head := s.getDurableHead(sharedRef)
	w.require(head == merged, "%s is at %s, expected the merge %s", sharedRef, head, merged)
	w.runCommand(leader, "pull, verify", pullBranches(""), verifyClone)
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

// The lazy clone has not seen the other clone's saved commits on the server that is down.
func TestLazySyncDownloadsNothingForAServerThatFailedItsPull(t *testing.T) {
	runDirected(t, 2, func(w *world, other *client) {
		lab := w.addClone(true)
		for range 12 {
			w.requireStatus(w.startPush(other, 2), bkv.PushSaved)
		}
		defer w.refuseConnections(lab, w.servers[1])()
		w.runCommand(lab, "pull, commit", pullBranches(""), w.commitKeys(1))
		isDownload := matchRequest(operationRead, w.servers[0].auditor.locateUpload(sharedRef).path)
		p := w.startCommand(lab, "sync", syncBranch)
		w.intercept = func(r *request) bool {
			// A push reads the trailer of the slice that it links to, which holds no object.
			w.require(r.process != p || !isDownload(r) || r.length == slice.TrailerSize, "%s downloads objects", r)
			return false
		}
		w.requireStatus(p, bkv.PushPartial)
		w.intercept = nil
	})
}
