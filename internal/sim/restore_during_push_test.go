package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// The server is restored between the two slices of a push. The append of the second slice then extends the pack over the range of the
// first one.
func TestPushIsNotSavedAfterARestoreRemovesAProvedSlice(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, downtime := range []time.Duration{0, 100 * time.Millisecond} {
			runDirected(t, serverCount, func(w *world, lab *client) {
				s, backup := w.servers[0], w.servers[0].disk.copyFiles()
				w.runCommand(lab, "commit", switchTo(lab.branch), w.commitKeys(1), switchTo(sharedBranch), w.commitKeys(9))
				p := w.startCommand(lab, "push", pushEverything)
				held := w.holdRequest(p, skipMatches(1, matchServer(0, isDataAppend)))
				s.replaceDisk(backup, downtime)
				w.deliverRequest(held, delivery{isRefused: downtime > 0, isReplyLost: downtime == 0})
				w.require(w.waitForExit(p).status != bkv.PushSaved, "the push is saved without its first slice")
				w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
			})
		}
	}
}

// The lost slice is that of the previous push, and an append whose reply is an error fills its range.
func TestPushIsNotSavedIfItsFailedAttemptHidesAShortPack(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, backup := w.servers[0], w.servers[0].disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		s.replaceDisk(combineDisks(s.disk, backup), 0)
		p := w.startPush(lab, 30)
		w.deliverRequest(w.holdRequest(p, matchServer(0, isDataAppend)), delivery{isReplyError: true})
		w.requireStatus(p, bkv.PushPartial)
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
	})
}

// An acknowledged part is lost just before the entry, or overwritten so that its file keeps its size.
func TestPushIsNotSavedAfterARestoreRemovesACommittedPart(t *testing.T) {
	for _, losePart := range []func(*server, slice.Address){(*server).deletePackFiles, (*server).zeroSlice} {
		runDirected(t, 2, func(w *world, lab *client) {
			w.killsBackgroundSteps = true
			p := w.startPushOfParts(lab, 5)
			entry := w.holdRequest(p, matchServer(1, isCommitAppend))
			w.pauseProcess(p, time.Second)
			w.intercept = func(r *request) bool {
				w.require(r.process != p || !matchRequest(operationRead, ".data")(r) || entry.writtenCount > 0, "%s precedes the entry", r)
				return false
			}
			losePart(entry.server, w.listParts(getEntryMove(entry).Slice)[0])
			w.deliverRequest(entry, delivery{})
			w.requireStatus(p, bkv.PushPartial)
			w.intercept, w.killsBackgroundSteps = nil, false
			w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
		})
	}
}

// The restored record grows past the push's base again, by fences and by another client's entries of the same head.
func TestSlowPushNoticesARestoreAfterTheRecordHasGrownAgain(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		s, other := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		base, p := s.getDurableHead(sharedRef), w.startPush(lab, 3)
		held := hold(p)
		if held == nil {
			return
		}
		w.pauseProcess(p, 20*time.Second)
		w.deliverRequest(held, delivery{})
		if w.runFor(time.Second); s.getDurableHead(sharedRef) != base {
			return // the push was saved before the restore
		}
		s.replaceDisk(backup, 0)
		for range 6 {
			w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
		}
		w.runCommand(other, "maintain", runCompleteUpkeep)
		w.requireCorruption(p)
	})
}

// Only the records and feeds are old, and the push creates its branch, so no slice shows the loss of the move that it links to.
func TestSlowPushOfANewBranchNoticesARestoredRecord(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, other := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		p := w.startCommand(lab, "commit, push", switchTo(lab.branch), w.commitKeys(1), pushBranch)
		upload := w.holdRequest(p, isDataAppend)
		w.runFor(10 * s.latency) // the push takes its base meanwhile
		w.pauseProcess(p, 20*time.Second)
		w.deliverRequest(upload, delivery{})
		w.runFor(time.Second)
		s.restoreFilesExcept(backup, "packs")
		w.pushOwnBranch(other)
		w.runCommand(other, "maintain", runCompleteUpkeep)
		w.requireCorruption(p)
	})
}

// The first server accepts the entry, loses its disk, and is refilled from the second one, before the push continues there.
func TestEntryBeforeARepairDoesNotCountAsSaved(t *testing.T) {
	forEachRequest(t, 2, matchServer(1, isAnyRequest), func(w *world, author *client, hold func(*process) *request) {
		s, repairer := w.servers[0], w.addClone(false)
		w.retryTimeout = time.Minute
		w.runCommand(author, "commit", w.commitKeys(1))
		head, p := w.getLastCommit(), w.startCommand(author, "push", pushBranch)
		held := hold(p)
		if held == nil {
			return
		}
		w.runWhilePaused(p, func() {
			s.replaceDisk(newDisk(), 0)
			w.runCommand(repairer, "repair", repairRemote(false))
		})
		w.deliverRequest(held, delivery{})
		isSaved := w.waitForExit(p).err == nil
		w.require(isSaved == s.holdsHead(head), "the status of %s is %q (%v), which server0 contradicts", p.name, p.status, p.err)
	})
}

// A backup can copy one directory later than the others. The lost push is saved, so the other server has it.
func TestHealingFollowsARestoreWithOneNewerDirectory(t *testing.T) {
	for _, prefix := range []string{"locks", "feeds", "heads", "packs", "buckets"} {
		t.Run(prefix, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				s, healer := w.servers[1], w.addClone(false)
				backup := s.disk.copyFiles()
				w.runCommand(w.addClone(false), "commit, push", w.commitKeys(1), pushBranch)
				w.runCommand(lab, "maintain", runCompleteUpkeep)
				w.runUntilIdle()
				s.restoreFilesExcept(backup, prefix)
				w.requireCorruption(w.startCommand(healer, "verify", verifyRemote))
				w.require(w.runHealing([]*client{healer}), "the pair has not healed")
				w.requireServed(s, w.getLastCommit())
			})
		})
	}
}

// The second server has the slice and no entry, so a lazy clone may not rely on the slice as a second copy.
func TestSliceWithoutAnEntryIsNoSecondCopy(t *testing.T) {
	runDirected(t, 2, func(w *world, author *client) {
		lazy, push := w.addClone(true), w.startPush(author, 20)
		w.killsBackgroundSteps = true
		w.holdRequest(push, matchServer(1, isCommitAppend))
		w.killProcess(push)
		other := w.addClient()
		w.refuseConnections(other, w.servers[1])
		for range 2 {
			w.requireStatus(w.startCommand(other, "commit, push", switchTo(other.branch), w.commitKeys(1), pushBranch), bkv.PushPartial)
		}
		w.runCommand(lazy, "pull, commit", pullBranches(""), w.commitKeys(1))
		w.loseDiskAndRepair(w.servers[0])
		w.requireStatus(w.startCommand(lazy, "sync", syncBranch), bkv.PushSaved)
	})
}

// This is a control for hasOwnUploads: an earlier process's lost copy does not excuse the loss of a push's own.
func TestCheckOfASavedPushRequiresItsOwnUpload(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		w.killsBackgroundSteps = true
		w.runCommand(lab, "commit", w.commitKeys(1))
		backup, copied := s.disk.copyFiles(), w.copyClient(lab)
		w.runCommand(lab, "push", pushBranch)
		w.runUntilIdle()
		s.replaceDisk(backup, 0)
		p := w.startCommand(copied, "push", pushBranch)
		w.requireStatus(p, bkv.PushSaved)
		clear(s.getSliceBytes(s.getHeadAddress(sharedRef)))
		w.require(!s.auditor.hasOwnUploads(p, w.getLastCommit()), "hasOwnUploads accepts a disk without the upload of %s", p.name)
	})
}
