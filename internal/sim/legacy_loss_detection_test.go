package sim

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

func TestHealingOfAStaleServerWithACorruptRecordAndNoCheckpointBuckets(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[0]
		shortPath := s.layout.locateUpload(sharedRef).path
		w.corruptCheckpointedEntry(lab, s)
		delete(s.disk, shortPath)
		p := w.startCommand(lab, "repair", repairRemote(true))
		w.runUntil("an epoch", func() bool { return hasNewEpoch(s) })
		w.killProcess(p)
		w.runUntilIdle()
		for _, name := range s.disk.listNonemptyFiles("buckets/checkpoint-") {
			delete(s.disk, name)
		}
		w.runCommand(lab, "repair", repairRemote(true), requireHealthyServers)
	})
}

// The disk is emptied after the first repair has created its claim, so only the record identifies the directory.
func TestRepairAdmitsADirectoryThatAnotherRepairIsCreatingOnFormat2(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, other := w.servers[1], w.addClone(false)
		startRepair := runRepair(bkv.RepairOptions{Start: true})
		s.replaceDisk(newDisk(), 0)
		p := w.startCommand(lab, "repair --start", startRepair)
		listing := w.holdRequest(p, func(r *request) bool {
			return r.server == s && r.operation == operationList && r.path == "."
		})
		w.pauseProcess(p, w.lockTimeout/6)
		creator := w.startCommand(other, "repair --start", startRepair)
		mkdir := w.holdRequest(creator, matchRequest(operationMkdir, "packs"))
		s.replaceDisk(newDisk(), 0)
		w.deliverRequest(mkdir, delivery{})
		w.requireSuccess(creator)
		w.deliverRequest(listing, delivery{})
		w.requireSuccess(p)
	})
}

// The entry's last bytes are intact and precede the checkpoint, so its author's position check succeeds.
func TestSyncUploadsAgainARefusedPushWhoseEntryIsLost(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.sizes.Pack = 1 // the lock of a reused pack would reveal the loss
		s, author := w.servers[0], w.addClone(false)
		p := w.startPush(author, 1)
		commit := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) })
		w.pauseProcess(p, w.lockTimeout/6)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		start := len(s.disk.getData(lengthsPath))
		reconnect := w.refuseConnections(author, w.servers[1]) // no other record quotes the entry's position
		w.deliverRequest(commit, delivery{})
		w.requireStatus(p, bkv.PushRefused)
		w.runUntilIdle()
		reconnect()
		s.replaceDisk(s.disk, 0)
		record := s.disk.getData(lengthsPath)
		for _, attempt := range newLogState().extendTo(record) { // the pause causes hedges
			if attempt.Start >= int64(start) {
				clear(record[attempt.Start : attempt.After.Position.Offset-lengthlog.AnchorSize])
			}
		}
		for range 2 {
			w.pushOwnBranch(lab)
			w.expireLocks()
			w.runCommand(lab, "maintain", runCompleteUpkeep)
		}
		w.requireStatus(w.startCommand(author, "sync", syncBranch), bkv.PushSaved)
	})
}

func TestRepairAdmitsADiskThatWasEmptiedAfterItsListingOnFormat2(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		s.replaceDisk(s.disk, 0)
		clear(s.disk.getData("format"))
		p := w.startCommand(lab, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		listing := w.holdRequest(p, matchRequest(operationList, "claims"))
		s.replaceDisk(newDisk(), 0)
		w.deliverRequest(listing, delivery{})
		w.requireSuccess(p)
	})
}
