package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The paused repair has copied the slices to a disk that is then removed. It must not name them in an entry on the next disk.
func TestPausedRepairMovesNoRefOnAnotherDisk(t *testing.T) {
	forEachRequest(t, 2, matchServer(1, isAnyRequest), func(w *world, lab *client, hold func(*process) *request) {
		s, operator := w.servers[1], w.addClone(false)
		w.runUntilIdle()
		w.killsBackgroundSteps = true
		s.replaceDisk(newDisk(), 0)
		p := w.startCommand(lab, "repair", repairRemote(true))
		held := hold(p)
		if held == nil {
			return
		}
		w.pauseProcess(p, 2*time.Second)
		s.replaceDisk(newDisk(), 0)
		w.runCommand(operator, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		w.deliverRequest(held, delivery{})
		w.waitForExit(p)
		for _, address := range s.getStoreView().listReachedSlices() {
			w.require(s.getStoreView().hasSlice(address), "I5: a move reaches %s, which is missing", address)
		}
	})
}

// The held append is a barrier or a snapshot, in which both members are in service.
func TestLateSnapshotDoesNotReturnARestoredServerToService(t *testing.T) {
	forEachRequest(t, 2, matchServer(1, isServiceAppend), func(w *world, lab *client, hold func(*process) *request) {
		s := w.servers[1]
		w.killsBackgroundSteps = true
		p := w.startCollection()
		late := hold(p)
		if late == nil {
			return
		}
		w.killProcess(p)
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 3), bkv.PushSaved)
		s.replaceDisk(backup, 0)
		w.runCommand(lab, "fetch", fetchEverything) // appends the stale reason
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		reader := w.addClient()
		w.refuseConnections(reader, w.servers[0])
		err := w.waitForExit(w.startCommand(reader, "clone")).err
		w.require(errors.Is(err, bkv.ErrCorrupt) || errors.Is(err, bkv.ErrUnreachable), "a clone of the restored server ended with %v", err)
		w.killsBackgroundSteps = false
	})
}

func TestPushIsSavedAfterARepairIsKilledAtAnyWrite(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		forEachRequest(t, serverCount, matchRequest(operationAppend, ""), func(w *world, lab *client, hold func(*process) *request) {
			p := w.startCommand(w.addClone(false), "repair", repairRemote(true))
			hold(p)
			w.killProcess(p)
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.runCommand(lab, "status", requireHealthyServers)
		})
	}
}

// The disk is emptied while the second repair creates the store directory, and the first one has not listed it yet.
func TestRepairAdmitsADirectoryThatAnotherRepairIsCreating(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, other := w.servers[1], w.addClone(false)
		startRepair := runRepair(bkv.RepairOptions{Start: true})
		s.replaceDisk(newDisk(), 0)
		p := w.startCommand(lab, "repair --start", startRepair)
		listing := w.holdRequest(p, func(r *request) bool { return r.server == s && r.operation == operationList && r.path == "." })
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

func TestRepairAdmitsADiskThatWasEmptiedAfterItsListing(t *testing.T) {
	isRead := func(r *request) bool { return r.server.index == 1 && !r.isWrite() }
	forEachRequest(t, 2, isRead, func(w *world, lab *client, hold func(*process) *request) {
		s := w.servers[1]
		s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+"restored"), 0)
		clear(s.disk.getData(formatPath))
		p := w.startCommand(lab, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		if held := hold(p); held != nil {
			s.replaceDisk(newDisk(), 0)
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}

// The repairing clone has never seen the lost push, and only a request from before the restore arrives.
func TestRepairByANewCloneRestoresAPushAfterALateLock(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, backup := w.servers[1], w.servers[1].disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		saved, p := w.getLastCommit(), w.startPush(w.addClone(false), 1)
		lock := w.holdRequest(p, func(r *request) bool { return r.server == s && isLockPath(r.path) })
		w.killProcess(p)
		w.runUntilIdle()
		s.replaceDisk(backup, 0)
		w.deliverRequest(lock, delivery{})
		w.expireLocks()
		epoch := s.getStoreView().getSnapshot().Members[1].Epoch
		w.admitsEachRestore = false // the operator does not know of the restore
		w.runCommand(w.addClient(), "repair", repairRemote(false))
		w.require(s.getStoreView().getSnapshot().Members[1].Epoch != epoch, "the repair started no epoch")
		w.requireServed(s, saved)
	})
}

// Only the first server has the unsynced upload, which the repair would copy.
func TestRepairAcceptsAPackThatVanishesAfterItsListing(t *testing.T) {
	isPackRead := func(r *request) bool {
		return r.server.index == 0 && !r.isWrite() && strings.Contains(r.path, "/packs/")
	}
	forEachRequest(t, 2, isPackRead, func(w *world, lab *client, hold func(*process) *request) {
		author := w.addClone(false)
		reconnect := w.refuseConnections(author, w.servers[1])
		push := w.startPush(author, 1)
		upload := w.holdRequest(push, matchServer(0, isDataAppend))
		w.killProcess(push)
		w.landUnsynced(upload)
		reconnect()
		p := w.startCommand(lab, "repair --quick", repairRemote(true))
		if held := hold(p); held != nil {
			upload.server.losePower(nil, 0)
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}

// The killed healer's entry lands after the second healer's barrier, whose fsync does not cover it, or a power loss removes it before that barrier.
func TestReturnToServiceMakesAKilledHealersEntryDurable(t *testing.T) {
	for name, isRemoved := range map[string]bool{"entry after the barrier": false, "power loss before the barrier": true} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				w.killsBackgroundSteps = true
				s, healers, backup := w.servers[1], w.addClones(2), w.servers[1].disk.copyFiles()
				w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
				w.runUntilIdle()
				head := w.getLastCommit()
				s.replaceDisk(renameStore(backup, storePrefix+w.drawName()), 0)
				w.runCommand(healers[0], "repair --start", runRepair(bkv.RepairOptions{Start: true}))
				killed := w.startCommand(healers[0], "repair --quick", repairRemote(true))
				entry := w.holdRequest(killed, isCommitAppend)
				w.killProcess(killed)
				if isRemoved {
					w.landUnsynced(entry)
				}
				p := w.startCommand(healers[1], "repair --quick", repairRemote(true))
				barrier := w.holdRequest(p, matchServer(1, matchRequest(operationAppend, "heads/")))
				if isRemoved {
					s.losePower(nil, 0)
				}
				w.deliverRequest(barrier, delivery{})
				if !isRemoved {
					read := w.holdRequest(p, matchServer(1, matchRequest(operationRead, "heads/")))
					w.landUnsynced(entry)
					w.deliverRequest(read, delivery{})
				}
				w.requireSuccess(p)
				w.require(s.holdsHead(head), "server1 has returned to service without a durable entry of the saved head")
			})
		})
	}
}
