package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

func hasNewEpoch(s *server) bool {
	return newLogState().applyPrefix(s.disk.getData(lengthsPath)).replay.GetSummary().Position.Epoch > 1
}

func TestLateDeleteRemovesNoSliceThatWasCommittedAfterARestoreOnFormat2(t *testing.T) {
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

func TestRepairCopiesNoSliceWhoseTableAndRecordsAreBothDamagedOnFormat2(t *testing.T) {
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

func TestNoClientLinksToASliceThatRepairCouldNotReplaceOnFormat2(t *testing.T) {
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
func TestAuditReadsProvisionalRecordsAgainBeforeItReportsALossOnFormat2(t *testing.T) {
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
