package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

func hasNewEpoch(s *server) bool {
	return newLogState().applyPrefix(s.disk.getData(lengthsPath)).replay.GetSummary().Position.Epoch > 1
}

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

func TestLateDeleteRemovesNoSliceThatWasCommittedAfterARestore(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, author, repairer := w.servers[1], w.addClone(false), w.addClone(false)
		p := w.startPush(author, 3)
		commit := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) })
		w.killProcess(p)
		w.runUntilIdle()
		backup := s.disk.copyFiles() // has the slice, and neither its entry nor the seal
		w.expireLocks()
		p = w.startCommand(lab, "commit, push", switchTo(lab.branch), w.commitKeys(1), pushBranch)
		lateDelete := w.holdRequest(p, func(r *request) bool { return r.server == s && matchRequest(operationDelete, ".data")(r) })
		w.killProcess(p)
		w.runUntilIdle()
		w.pushOwnBranch(repairer)
		w.pushOwnBranch(repairer) // quotes a position that the restore loses
		s.replaceDisk(backup, 0)
		w.deliverRequest(commit, delivery{})
		w.runUntilIdle()
		w.runCommand(repairer, "repair", repairRemote(false))
		w.deliverRequest(lateDelete, delivery{})
		w.runUntilIdle()
		s.hasLostData = false
		w.checkRepairedServer(s)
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
		clear(s.disk.getData(s.layout.locateUpload(sharedRef).path)[800:1300])
		w.requireCorruption(w.startCommand(lab, "verify", verifyRemote))
		w.runCommand(lab, "repair", repairRemote(false))
		s.hasLostData = false
	})
}

func TestRepairCopiesNoSliceWhoseTableAndRecordsAreBothDamaged(t *testing.T) {
	for _, damage := range []func(extent []byte){
		func(extent []byte) { clear(extent[60:]) },
		func(extent []byte) { extent[len(extent)-3] ^= 1 }, // every record still decodes
	} {
		runDirected(t, 2, func(w *world, lab *client) {
			s, repairer := w.servers[0], w.addClone(false)
			reconnect := w.refuseConnections(lab, w.servers[1])
			w.requireStatus(w.startPush(lab, 3), bkv.PushPartial)
			reconnect()
			slice := s.auditor.getDurableState().tables.Refs[w.getLastCommit().name].Slice
			s.replaceDisk(s.disk, 0)
			clear(s.disk.getData(getIndexPath(slice.Pack))[slice.GetTableOffset():])
			damage(s.disk.getData(getDataPath(slice.Pack))[slice.DataOffset:])
			w.requireCorruption(w.startCommand(repairer, "repair", repairRemote(false)))
		})
	}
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
		upload := s.layout.locateUpload(w.getLastCommit().name)
		s.replaceDisk(s.disk, 0)
		upload.getBytes(s.disk)[10] ^= 1
		p := w.waitForExit(w.startCommand(other, "commit, sync", w.commitKeys(1), syncBranch))
		w.require(errors.Is(p.err, bkv.ErrRefused), "the sync ended with %v, expected ErrRefused", p.err)
	})
}

func TestNoClientLinksToASliceThatRepairCouldNotReplace(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		slice := s.auditor.getDurableState().tables.Refs[sharedRef].Slice
		s.replaceDisk(s.disk, 0)
		clear(s.disk.getData(getIndexPath(slice.Pack))[slice.GetTableOffset():])
		delete(s.disk, "format")
		w.runCommand(lab, "quick repair", repairRemote(true)) // starts an epoch, and finds no bit rot
		w.runCommand(lab, "fetch", fetchEverything)
		w.runCommand(w.addClone(false), "repair", repairRemote(false))
		w.pushOwnBranch(lab)
		s.hasLostData = false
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

func TestRepairActsOnALossThatOnlyALockShows(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, backup := w.servers[1], w.servers[1].disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		p := w.startPush(lab, 1)
		lock := w.holdRequest(p, func(r *request) bool { return r.server == s && matchRequest(operationMkdir, "locks/")(r) })
		w.killProcess(p)
		w.runUntilIdle()
		s.replaceDisk(backup, 0)
		w.deliverRequest(lock, delivery{})
		w.expireLocks()
		w.runCommand(w.addClient(), "repair", repairRemote(false))
		w.require(hasNewEpoch(s), "the repair started no epoch")
	})
}

// The power loss keeps the last bytes of the unsynced entry, so the audit's next read seems to continue it.
func TestAuditReadsProvisionalRecordsAgainBeforeItReportsALoss(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		verifier, other := w.addClone(false), w.addClone(false)
		writer := w.startPush(lab, 3)
		entry := w.holdRequest(writer, isCommitAppend)
		w.killProcess(writer)
		w.runUntilIdle()
		w.landUnsynced(entry)
		p := w.startCommand(verifier, "verify", verifyRemote)
		held := w.holdRequest(p, func(r *request) bool { return r.server.index == 1 && r.path == "format" })
		w.intercept = func(r *request) bool { return r.process == p && r.server.index == 1 }
		w.runFor(200 * time.Millisecond)
		w.intercept = nil
		w.pauseProcess(p, 2*time.Second)
		clear(entry.file.data[entry.file.durableLength : entry.endOffset-2*lengthlog.AnchorSize])
		entry.file.durableLength = len(entry.file.data)
		entry.server.losePower(nil, 0)
		w.pushOwnBranch(other)
		w.deliverRequest(held, delivery{})
		w.requireSuccess(p)
	})
}
