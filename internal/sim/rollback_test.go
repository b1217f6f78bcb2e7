package sim

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transport"
)

const rolledBackEvent = "protocol: pack file rolled back"

// tearPush kills a push of keyCount keys by c when half of its slice is durable on each server. It returns the appends.
func (w *world) tearPush(c *client, keyCount int) (appends []*request) {
	p := w.startPush(c, keyCount)
	w.intercept = func(r *request) bool {
		if r.process == p && isDataAppend(r) {
			appends = append(appends, r)
		}
		return slices.Contains(appends, r)
	}
	w.runUntil("the appends of "+p.name, func() bool { return len(appends) == len(w.servers) })
	w.killProcess(p)
	w.intercept = nil
	w.runUntilIdle()
	for _, r := range appends {
		w.require(r.server.appendPiece(r, len(r.data)/2) == nil && r.server.syncAppend(r) == nil, "%s failed", r)
		w.require(r.server.findTornFile() != "", "%s has left no incomplete slice", r)
	}
	return appends
}

// findTornFile returns a data file of s that ends with an incomplete slice, or "".
func (s *server) findTornFile() string {
	for _, name := range s.disk.listNonemptyFiles("packs/") {
		if data := s.disk.getData(name); path.Ext(name) == ".data" && findRollbackCopy(data) < len(data) {
			return name
		}
	}
	return ""
}

func (w *world) requireNoTornFile() {
	for _, s := range w.servers {
		w.require(s.findTornFile() == "", "%s on server%d still ends with an incomplete slice", s.findTornFile(), s.index)
	}
}

// holdTruncate lets the locks expire and has c roll them back. It kills c at its truncate on s, and returns that undelivered.
func (w *world) holdTruncate(c *client, s *server) *request {
	w.expireLocks()
	p := w.startCommand(c, "maintain", runCompleteUpkeep)
	truncate := w.holdRequest(p, matchServer(s.index, matchRequest(operationTruncate, ".data")))
	w.killProcess(p)
	w.runUntilIdle()
	return truncate
}

// The restore removes the seal and is not repaired, so no new epoch closes the pack.
func TestLateTruncateAfterARestoreRemovesNoLaterPush(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, recoverer := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.tearPush(lab, 3)
		truncate := w.holdTruncate(recoverer, s)
		s.replaceDisk(backup, 0)
		w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)
		w.deliverRequest(truncate, delivery{})
		w.runUntilIdle()
		w.checkRepairedServer(s)
	})
}

// The backup has the incomplete slice without its seal. The restore precedes each request of the rollback in turn.
func TestRestoreThatRemovesTheSealOfARollbackLosesNoPush(t *testing.T) {
	isPackRequest := func(r *request) bool { return r.server.index == 0 && strings.Contains(r.path, "/packs/") }
	forEachRequest(t, 2, isPackRequest, func(w *world, lab *client, hold func(*process) *request) {
		s, recoverer := w.servers[0], w.addClone(false)
		w.tearPush(lab, 3)
		backup := s.disk.copyFiles()
		w.expireLocks()
		p := w.startCommand(recoverer, "maintain", runCompleteUpkeep)
		held := hold(p)
		if held == nil {
			return
		}
		w.runWhilePaused(p, func() {
			s.replaceDisk(backup, 0)
			w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)
		})
		w.deliverRequest(held, delivery{})
		w.runUntilIdle()
		w.requireServed(s, w.getLastCommit())
	})
}

func TestLateDeleteRemovesNoSliceThatWasCommittedAfterARestore(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, author, repairer := w.servers[1], w.addClone(false), w.addClone(false)
		w.refuseConnections(author, w.servers[0])
		p := w.startPush(author, 3)
		commit := w.holdRequest(p, matchServer(1, isCommitAppend))
		w.killProcess(p)
		w.runUntilIdle()
		backup := s.disk.copyFiles() // has the slice, and neither its entry nor the fence
		w.expireLocks()
		p = w.startCommand(lab, "remote gc", collectGarbage)
		lateDelete := w.holdRequest(p, matchServer(1, matchRequest(operationDelete, ".data")))
		w.killProcess(p)
		w.runUntilIdle()
		w.pushOwnBranch(repairer)
		s.replaceDisk(backup, 0)
		w.deliverRequest(commit, delivery{})
		w.runUntilIdle()
		w.require(s.getHeadAddress(sharedRef) == getEntryMove(commit).Slice, "the late entry is void")
		w.runCommand(repairer, "repair", repairRemote(false))
		w.deliverRequest(lateDelete, delivery{})
		w.runUntilIdle()
		s.hasLostData = false
		w.checkRepairedServer(s)
	})
}

// The late request may be the lock, the slice or the entry of a saved push, and the pack then ends with an incomplete slice.
func TestLateWriteOfASavedPushDoesNotDecideARollback(t *testing.T) {
	forEachRequest(t, 1, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
		p := w.startPush(lab, 3)
		late := hold(p)
		if late == nil {
			return
		}
		w.requireStatus(p, bkv.PushSaved)
		saved := w.getLastCommit()
		w.tearPush(lab, 30)
		w.deliverRequest(late, delivery{})
		w.expireLocks()
		w.runCommand(w.addClone(false), "maintain", runCompleteUpkeep)
		w.require(w.coverage[rolledBackEvent] > 0, "no pack was truncated")
		w.requireServed(late.server, saved)
	})
}

// The whole append arrives a second time, behind the truncate.
func TestHalfFinishedRollbackCausesNoWarningOfCorruption(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		reader, torn := w.addClone(true), w.tearPush(lab, 3)[0]
		w.deliverRequest(w.holdTruncate(w.addClone(false), torn.server), delivery{})
		w.runUntilIdle()
		w.requireNoTornFile()
		w.deliverRequest(torn, delivery{}) // the second half
		w.runUntilIdle()
		warnings := w.runCommand(reader, "read, verify", readValues(1), verifyRemote).warnings
		w.require(len(warnings) == 0, "the read warned of %q", warnings)
	})
}

// A whole upload stays until `remote gc`, since its author may resume it.
func TestRollbackWorksOnAFullDisk(t *testing.T) {
	for _, isTorn := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			s, other := w.servers[0], w.addClone(false)
			if isTorn {
				w.tearPush(lab, 200)
			} else {
				p := w.startPush(w.addClone(false), 100)
				w.holdRequest(p, isCommitAppend)
				w.killProcess(p)
				w.sizes.Reserve = 4000 // for the small files of a step, and the snapshots and fences of a collection
				s.disk[s.getStorePath("reserve")] = (&file{data: make([]byte, w.sizes.Reserve)}).copyFile()
			}
			w.expireLocks()
			s.capacity = s.disk.getUsedBytes()
			err := w.waitForExit(w.startPush(other, 1)).err
			w.require(err == nil || errors.Is(err, transport.ErrNoSpace), "the push ended with %v", err)
			if w.runUntilIdle(); !isTorn {
				w.require(s.getStoreView().readFile("buckets/catalog") == nil, "a step has used the reserve for the index")
				w.runCommand(other, "remote gc", collectGarbage)
			}
			w.runCommand(other, "push", pushBranch)
			w.runCommand(other, "maintain", runCompleteUpkeep)
			w.require(len(s.getStoreView().readFile("reserve")) > 0, "the reserve was not written again")
		})
	}
}

func TestPushThatIsAbandonedAfterARepairIsRolledBack(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.runUntilIdle()
		w.servers[1].replaceDisk(newDisk(), 0)
		w.runCommand(lab, "repair", repairRemote(false))
		w.runUntilIdle()
		w.tearPush(lab, 3)
		w.expireLocks()
		w.runCommand(w.addClone(false), "maintain", runCompleteUpkeep)
		w.requireNoTornFile()
	})
}

func TestAbandonedPushIsRolledBackIfFileTimesNeverAdvance(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.servers[0].stopFileTimes()
		w.tearPush(lab, 3)
		w.runCommand(w.addClone(false), "maintain", runCompleteUpkeep)
		w.requireNoTornFile()
	})
}

// Every sixteenth push starts a maintenance step.
func TestPushesAloneRollBackIfFileTimesNeverAdvance(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		for _, s := range w.servers {
			s.stopFileTimes()
		}
		w.tearPush(lab, 3)
		other := w.addClone(false)
		for range 16 {
			w.pushOwnBranch(other)
			w.runUntilIdle()
		}
		w.requireNoTornFile()
	})
}

// requireNoSeal requires that no pack of s has been closed by a rollback.
func (s *server) requireNoSeal() {
	for _, name := range s.getStoreView().listFiles("packs/") {
		s.world.require(path.Ext(name) != ".sealed", "%s was written while the push made progress", name)
	}
}

// The append lands in many pieces, so that its file is incomplete and grows for several lock timeouts.
func TestSlowPushIsNotRolledBackIfFileTimesNeverAdvance(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, other := w.servers[0], w.addClone(false)
		s.stopFileTimes()
		p := w.startPush(lab, 150)
		upload := w.holdRequest(p, isDataAppend)
		var maintenance *process
		w.intercept = func(r *request) bool {
			w.require(r.process != maintenance || path.Ext(r.path) != ".sealed" || !r.isWrite(), "%s, although the pack grows", r)
			return false
		}
		for range 20 {
			w.require(s.appendPiece(upload, len(upload.data)/21) == nil, "%s failed", upload)
			if w.runFor(600 * time.Millisecond); maintenance == nil {
				maintenance = w.startCommand(other, "maintain", runCompleteUpkeep)
			}
		}
		w.require(maintenance.isFinished && maintenance.err == nil, "the maintenance has not succeeded during the push: %v", maintenance.err)
		w.deliverRequest(upload, delivery{})
		w.requireStatus(p, bkv.PushSaved)
	})
}

// The small branches use one pack, and take several lock timeouts. The packs of the first branch are idle meanwhile.
func TestPushOfSeveralBranchesIsNotRolledBackWhileItMakesProgress(t *testing.T) {
	for partCount := 2; partCount < 8; partCount++ {
		runDirected(t, 1, func(w *world, lab *client) {
			s, other := w.servers[0], w.addClone(false)
			w.sizes.Part, w.killsBackgroundSteps = 1000, true
			w.runCommand(lab, "commit", switchTo("a-large"), w.commitEdits(w.drawPartEdits(partCount)))
			for index := range 40 {
				w.runCommand(lab, "commit", switchTo(fmt.Sprintf("small-%02d", index)), w.commitKeys(1))
			}
			s.latency = 100 * time.Millisecond
			start, p := w.getElapsed(), w.startCommand(lab, "push", pushEverything)
			for !p.isFinished {
				w.runCommand(other, "maintenance step", runUpkeepStep)
			}
			w.requireStatus(p, bkv.PushSaved)
			w.require(w.getElapsed()-start > 2*w.lockTimeout, "the push took only %s", w.getElapsed()-start)
			w.require(len(s.getStoreView().listEntries(backend.BranchPrefix+"a-large")) == 1, "the push has sent its entry again")
			s.requireNoSeal()
		})
	}
}

func TestDeadClientsLockBlocksNobody(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, _ *client, hold func(*process) *request) {
		victim := w.startPush(w.addClone(false), 3)
		held := hold(victim)
		if held == nil {
			return
		}
		w.deliverRequest(held, delivery{})
		w.killProcess(victim)
		w.runUntilIdle()
		// A name that is no pack ID must not stop the pushes or their maintenance steps.
		held.server.disk[held.server.getStorePath("locks/unreadable")] = &file{isDirectory: true}
		start, pushers := w.getElapsed(), []*process{}
		for range 20 {
			c := w.addClient()
			pushers = append(pushers, w.startCommand(c, "commit, push", switchTo(c.branch), w.commitKeys(1), pushBranch))
		}
		for _, p := range pushers {
			w.requireStatus(p, bkv.PushSaved)
		}
		w.require(w.getElapsed()-start < w.lockTimeout, "the pushes waited for %s", w.getElapsed()-start)
		w.clients = w.clients[:2] // the others have nothing left to sync
	})
}

// stopFileTimes gives every file of s, now and later, the same modification time.
func (s *server) stopFileTimes() {
	s.clockResolution = 100 * 365 * 24 * time.Hour
	s.clockSteps = append(s.clockSteps, clockStep{s.world.processCount, time.Until(s.getTime())})
	for _, f := range s.disk {
		f.modTime = s.getTime()
	}
}
