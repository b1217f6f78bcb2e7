package sim

import (
	"math"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// getSharedPack returns the pack that holds the head of the shared branch on s.
func (s *server) getSharedPack() lengthlog.ID {
	return newLogState().applyPrefix(s.disk.getData(lengthsPath)).tables.Refs[sharedRef].Slice.Pack
}

// holdRollback lets the locks expire and has c roll them back. It kills c at its truncate of a data
// file on s, and returns that request undelivered.
func (w *world) holdRollback(c *client, s *server) *request {
	w.expireLocks()
	p := w.startCommand(c, "maintain", runCompleteUpkeep)
	truncate := w.holdRequest(p, func(r *request) bool {
		return r.server == s && matchRequest(operationTruncate, ".data")(r)
	})
	w.killProcess(p)
	w.runUntilIdle()
	return truncate
}

func (w *world) requireNoLeftover() {
	for _, s := range w.servers {
		w.require(findLeftover(s) == "", "server%d still has %s", s.index, findLeftover(s))
	}
}

// The restore is not repaired, so no new epoch seals the pack.
func TestLateTruncateAfterARestoreRemovesNoLaterPushOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, recoverer := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.abandonPush(lab)
		truncate := w.holdRollback(recoverer, s)
		s.replaceDisk(backup, 0)
		w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)
		w.deliverRequest(truncate, delivery{})
		w.runUntilIdle()
		w.checkRepairedServer(s)
	})
}

func TestPackIsReusedOnlyAfterAPushThatEndedInTime(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		first := s.getSharedPack()
		p := w.startPush(lab, 1)
		commit := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, 2*w.lockTimeout)
		w.deliverRequest(commit, delivery{})
		w.requireStatus(p, bkv.PushSaved)
		w.require(s.getSharedPack() == first, "the second push did not reuse pack %s", first)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.require(s.getSharedPack() != first, "pack %s was reused after a paused push", first)
	})
}

func TestKilledPushResumesFromItsPartsInNewPacksOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.Part = 1000
		s, p := w.servers[0], w.startPush(lab, 300)
		w.holdRequest(p, skipMatches(3, isCommitAppend))
		w.killProcess(p)
		w.runUntilIdle()
		before := s.disk.copyFiles()
		w.intercept = func(r *request) bool {
			isReuse := matchRequest(operationAppend, "packs/")(r) && before[r.path] != nil
			w.require(!isReuse, "%s is to a pack of the killed push", r)
			return false
		}
		w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)

		head := s.auditor.getDurableState().tables.Refs[sharedRef].Slice
		header := s.disk.getData(getIndexPath(head.Pack))[head.IndexOffset:head.GetTableOffset()]
		resumedCount := 0
		for _, dependency := range decodeDependencies(header) {
			if before[getDataPath(dependency.Pack)] != nil {
				resumedCount++
			}
		}
		w.require(resumedCount >= 12, "the push links to %d earlier slices, expected 3 commits of 4 parts", resumedCount)
	})
}

func TestRestoreThatRemovesTheSealOfASentTruncateIsNoticed(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, recoverer, other := w.servers[0], w.addClone(false), w.addClone(false)
		w.abandonPush(lab)
		backup := s.disk.copyFiles()
		w.holdRollback(recoverer, s)
		s.replaceDisk(backup, 0)
		w.requireStatus(w.startPush(other, 1), bkv.PushPartial)
	})
}

func TestSealIsReadAgainAfterItsNote(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, recoverer := w.servers[0], w.addClone(false)
		reconnect := w.refuseConnections(lab, w.servers[1])
		w.abandonPush(lab)
		reconnect()
		backup := s.disk.copyFiles()
		w.expireLocks()
		p := w.startCommand(recoverer, "maintain", runCompleteUpkeep)
		note := w.holdRequest(p, func(r *request) bool {
			isSealed := s.auditor.getDurableState().tables.Packs[s.getSharedPack()].SealOffset > 0
			return isSealed && r.server != s && matchRequest(operationAppend, lengthsPath)(r)
		})
		s.replaceDisk(backup, 0)
		w.intercept = func(r *request) bool {
			// The same command then repairs the server, and its epoch seals every pack.
			w.require(r.operation != operationTruncate || hasNewEpoch(s), "%s, although the restore has removed the seal", r)
			return false
		}
		w.deliverRequest(note, delivery{})
		w.waitForExit(p)
	})
}

func TestTruncateWaitsForTheOtherServerUnlessTheDiskIsFull(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		runDirected(t, 2, func(w *world, lab *client) {
			s, other := w.servers[0], w.addClone(false)
			w.abandonPush(lab)
			w.expireLocks()
			reconnect := w.refuseConnections(other, w.servers[1])
			if isFull {
				s.capacity = s.disk.getUsedBytes()
			}
			w.waitForExit(w.startPush(other, 1))
			count := w.coverage[rolledBackEvent]
			w.require((count > 0) == isFull, "%d files were truncated with isFull=%t", count, isFull)

			reconnect()
			s.capacity = math.MaxInt
			w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
			w.requireNoLeftover()
		})
	}
}

func TestAbandonedPushIsRolledBackIfFileTimesNeverAdvanceOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		s.stopFileTimes()
		w.abandonPush(lab)
		w.runCommand(w.addClone(false), "maintain", runCompleteUpkeep)
		w.requireNoLeftover()
	})
}

func TestSlowPushIsNotRolledBackIfFileTimesNeverAdvanceOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.Part = 300
		w.servers[0].stopFileTimes()
		other, p := w.addClone(false), w.startPush(lab, 150)
		w.intercept = func(r *request) bool {
			isData := matchRequest(operationAppend, ".data")(r)
			if isData {
				w.deliverRequest(r, delivery{syncDelay: 600 * time.Millisecond})
			}
			return isData
		}
		w.runFor(time.Second)
		w.runCommand(other, "maintain", runCompleteUpkeep)
		w.require(!p.isFinished, "the push ended before the maintenance did")
		w.requireStatus(p, bkv.PushSaved)
		for id, pack := range w.servers[0].auditor.getDurableState().tables.Packs {
			w.require(pack.SealOffset == 0, "pack %s was sealed while it grew", id)
		}
	})
}
