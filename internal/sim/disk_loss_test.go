package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestLateWritesFromBeforeARestoreDamageNothingAfterTheRepair(t *testing.T) {
	isSecondWrite := func(r *request) bool { return r.isWrite() && r.server.index == 1 }
	forEachRequest(t, 2, isSecondWrite, func(w *world, lab *client, hold func(*process) *request) {
		s, dead, repairer := w.servers[1], w.addClone(false), w.addClone(false)
		w.pushOwnBranch(dead)
		w.abandonPush(dead)
		w.expireLocks()
		backup := s.disk.copyFiles() // lacks the seal whose truncate may be held
		w.pushOwnBranch(repairer)
		w.abandonPush(dead)
		w.expireLocks()
		p := w.startPush(lab, 3)
		held := hold(p)
		w.killProcess(p)
		w.runUntilIdle()
		s.replaceDisk(backup, 0)
		w.runCommand(repairer, "repair", repairRemote(false))
		if held != nil {
			w.deliverRequest(held, delivery{})
			w.runUntilIdle()
		}
		s.hasLostData = false
	})
}

func TestLateEndOfARepairDoesNotClearANewerMark(t *testing.T) {
	isSecondEntry := func(r *request) bool { return r.server.index == 1 && isServiceAppend(r) }
	forEachRequest(t, 2, isSecondEntry, func(w *world, lab *client, hold func(*process) *request) {
		s := w.servers[1]
		s.replaceDisk(newDisk(), 0)
		p := w.startCommand(lab, "repair", repairRemote(false))
		held := hold(p)
		if held == nil {
			return
		}
		backup := s.disk.copyFiles()
		w.requireSuccess(p)
		w.requireStatus(w.startPush(lab, 3), bkv.PushSaved)
		w.runUntilIdle()
		w.killsBackgroundSteps = true
		s.replaceDisk(backup, 0)
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		w.deliverRequest(held, delivery{})
		w.runUntilIdle()
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushPartial)
	})
}

func TestRepairReplacesADamagedSavedObject(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		w.requireStatus(w.startPush(lab, 20), bkv.PushSaved)
		s.replaceDisk(s.disk, 0)
		clear(s.disk.getData(s.auditor.locateUpload(sharedRef).path)[800:1300])
		w.requireCorruption(w.startCommand(lab, "verify", verifyRemote))
		w.runCommand(lab, "repair", repairRemote(false))
		s.hasLostData = false
	})
}

func TestDiskThatIsEmptiedDuringACommandIsReportedAsALoss(t *testing.T) {
	for _, isPush := range []bool{false, true} {
		forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
			w.runCommand(lab, "maintain", runCompleteUpkeep)
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			steps := []step{runCompleteUpkeep}
			if isPush {
				steps = []step{w.commitKeys(1), pushBranch}
			}
			p := w.startCommand(lab, "command", steps...)
			if held := hold(p); held != nil {
				held.server.replaceDisk(newDisk(), 2*time.Second)
				w.deliverRequest(held, delivery{})
			}
			w.waitForExit(p) // which checks the class of its error
		})
	}
}

func TestSyncEndsIfTheRefusingHeadCannotBeFetched(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, other := w.servers[0], w.addClone(false)
		reconnect := w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 3), bkv.PushPartial)
		reconnect()
		upload := s.auditor.locateUpload(w.getLastCommit().name)
		s.replaceDisk(s.disk, 0)
		upload.getBytes(s.disk)[10] ^= 1
		p := w.waitForExit(w.startCommand(other, "commit, sync", w.commitKeys(1), syncBranch))
		w.require(errors.Is(p.err, bkv.ErrRefused), "the sync ended with %v, expected ErrRefused", p.err)
	})
}

// No local branch has a leader's merge. A lazy clone that has pulled it must not depend on the one server that had it.
func TestLeadersMergeSurvivesTheLossOfOneDisk(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		forEachRequest(t, 2, isCommitAppend, func(w *world, lab *client, hold func(*process) *request) {
			s, winner, reader := w.servers[0], w.addClone(false), w.addClone(true)
			if isPartitioned {
				w.refuseConnections(lab, w.servers[1])
			}
			p := w.startCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
			w.loseRace(p, winner, w.commitKeys(1))
			held := hold(p)
			if held == nil {
				return
			}
			w.killProcess(p)
			w.deliverRequest(held, delivery{})
			w.runUntilIdle()
			w.runCommand(reader, "pull", pullBranches(""))
			s.replaceDisk(newDisk(), 0)
			// The branch moves on, so that no sync computes the same merge again.
			w.requireStatus(w.startSyncs([]*client{winner})[0], bkv.PushPartial)
		})
	}
}

func TestHeadOnTheSecondServerAloneHasACopyInTheLeadersClone(t *testing.T) {
	forEachRequest(t, 2, isCommitAppend, func(w *world, lab *client, hold func(*process) *request) {
		winner := w.addClone(false)
		p := w.startCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
		w.loseRace(p, winner, w.commitKeys(1))
		held := hold(p)
		if held == nil {
			return
		}
		reconnect := w.refuseConnections(lab, w.servers[0])
		w.deliverRequest(held, delivery{isRefused: true})
		base := w.servers[1].getDurableHead(sharedRef)
		w.runUntil("the head of server1 to move", func() bool { return w.servers[1].getDurableHead(sharedRef) != base })
		w.killProcess(p)
		reconnect()
		w.requireMergeRestored(w.servers[1], lab)
	})
}
