package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestCommitOverBytesThatARestoreRemovedIsNotSaved(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		backup, p := s.disk.copyFiles(), w.startPush(lab, 3)
		commit := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, 3*time.Second)
		s.replaceDisk(backup, 2*time.Second)
		w.deliverRequest(commit, delivery{delay: 2 * time.Second})
		w.requireCorruption(p)
		w.requireCorruption(w.startCommand(w.addClient(), "clone"))
	})
}

func TestRestoreIsNoticedAfterTheRecordHasGrownAgain(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, other := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		s.replaceDisk(backup, 0)
		for range 3 {
			w.pushOwnBranch(other)
		}
		w.requireCorruption(w.startCommand(lab, "fetch", fetchEverything))
		w.requireCorruption(w.startPush(other, 1))
	})
}

func TestUncommittedSliceBelowACommittedLengthIsNeverUsed(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		duplicate, sameKeys := w.copyClient(lab), w.commitKeys(3)
		victim := w.startCommand(lab, "commit, push", switchTo("victim"), sameKeys, pushBranch)
		data := w.holdRequest(victim, matchRequest(operationAppend, ".data"))
		w.runFor(50 * time.Millisecond) // its slice lands in the index file
		w.killProcess(victim)
		w.requireStatus(w.startPush(duplicate, 1), bkv.PushSaved)
		w.deliverRequest(data, delivery{})
		w.expireLocks()
		other := w.addClone(true)
		w.runCommand(other, "maintain", runCompleteUpkeep)
		w.runCommand(other, "commit, push", switchTo(other.branch), sameKeys, pushBranch)
	})
}

// forEachVanishingCommit has a reader fetch a commit whose entry is then lost in a power loss, and
// whose pack is rolled back. The power loss falls on each request of the fetch, or after it.
func forEachVanishingCommit(t *testing.T, isLazy bool, steps func(*world) []step) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		reader, recoverer := w.addClone(isLazy), w.addClone(false)
		// After a push of its own, the reader needs no barrier for what it has cloned.
		w.runCommand(reader, "commit, push", switchTo(reader.branch), w.commitKeys(1), pushBranch)
		w.runCommand(reader, "switch", switchTo(sharedBranch))
		entry := w.abandonUnsyncedEntry(lab, 3)
		p := w.startCommand(reader, "read a provisional head", steps(w)...)
		held := hold(p)
		w.pauseProcess(p, time.Second)
		entry.server.losePower(nil, 0)
		w.pushOwnBranch(recoverer)
		if held != nil {
			w.deliverRequest(held, delivery{})
		}
		w.require(w.waitForExit(p).err == nil || p.status == bkv.PushRefused, "%s failed: %v", p.name, p.err)
		w.runCommand(reader, "read, sync", readValues(1), w.commitKeys(1), syncBranch, fetchEverything)
	})
}

func TestFetchedEntryThatVanishesIsNoLoss(t *testing.T) {
	forEachVanishingCommit(t, false, func(*world) []step { return []step{pullBranches(sharedBranch)} })
}

func TestLazyCloneKeepsNoHeadWhoseValuesCanBeRolledBack(t *testing.T) {
	forEachVanishingCommit(t, true, func(*world) []step { return []step{pullBranches(sharedBranch)} })
}

func TestPushAgainstAnEntryThatVanishesIsNoLoss(t *testing.T) {
	forEachVanishingCommit(t, false, func(w *world) []step { return []step{w.commitKeys(1), pushBranch} })
}

func TestVerificationOfAnEntryThatVanishesFindsNoProblem(t *testing.T) {
	forEachVanishingCommit(t, false, func(*world) []step { return []step{verifyRemote} })
}

func TestListingOfAnEntryThatVanishesIsNoLoss(t *testing.T) {
	forEachRequest(t, 2, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		reader, recoverer := w.addClone(false), w.addClone(false)
		entry := w.abandonUnsyncedEntry(lab, 3)
		p := w.startCommand(reader, "list", listRemote)
		if held := hold(p); held != nil {
			w.pauseProcess(p, time.Second)
			entry.server.losePower(nil, 0)
			w.pushOwnBranch(recoverer)
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}

func TestUpToDateIsNotReportedFromAnUnsyncedEntry(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		p := w.startPush(lab, 3)
		w.landUnsynced(w.holdRequest(p, isCommitAppend))
		w.killProcess(p)
		w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushUpToDate)
		w.servers[0].losePower(nil, 0)
	})
}

func TestPushThatAnotherHasCarriedToTheSecondServerIsSaved(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		other, p := w.addClone(false), w.startPush(lab, 3)
		second := w.holdRequest(p, func(r *request) bool { return r.server.index == 1 && isCommitAppend(r) })
		w.pauseProcess(p, 2*time.Second)
		w.runCommand(other, "commit, sync", w.commitKeys(1), syncBranch)
		w.deliverRequest(second, delivery{})
		w.requireStatus(p, bkv.PushSaved)
	})
}

// splitPair gives each server a commit on the shared branch that the other lacks.
func splitPair(w *world, labs ...*client) {
	for index, lab := range labs {
		reconnect := w.refuseConnections(lab, w.servers[1-index])
		w.requireStatus(w.startPush(lab, 2), bkv.PushPartial)
		reconnect()
	}
}

func TestSplitPairIsHealedWithOneCommitEverywhere(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		other, readers := w.addClone(false), []*client{w.addClone(false), w.addClone(true)}
		splitPair(w, lab, other)
		w.requireStatus(w.startPush(lab, 1), bkv.PushRefused)
		readers[1].urls, readers[1].clockOffset = []string{lab.urls[1], lab.urls[0]}, 5*time.Hour
		for _, reader := range readers {
			w.runCommand(reader, "pull", pullBranches(sharedBranch))
		}
		w.require(len(w.history.merges) == 1 && w.coverage["command: pull (fast-forward)"] == 2, "the readers made %d merges, expected 1", len(w.history.merges))
		w.requireStatus(w.startCommand(lab, "sync", syncBranch), bkv.PushSaved)
	})
}

func TestLazyCloneRelaysWhatOneServerLacks(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 40), bkv.PushPartial)
		w.requireStatus(w.startPush(w.addClone(true), 1), bkv.PushSaved)
	})
}

func TestPushSlowerThanTheLockTimeoutEnds(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.Part = 300
		other, p := w.addClone(false), w.startPush(lab, 150)
		start, sentBytes := w.getElapsed(), 0
		w.intercept = func(r *request) bool {
			if r.process != p || !matchRequest(operationAppend, ".data")(r) {
				return false
			}
			sentBytes += len(r.data)
			w.deliverRequest(r, delivery{syncDelay: 600 * time.Millisecond})
			return true
		}
		for !p.isFinished {
			w.pushOwnBranch(other)
			w.runFor(time.Second)
			w.require(w.getElapsed()-start < time.Minute, "the slow push does not end")
		}
		w.requireStatus(p, bkv.PushSaved)
		w.require(w.getElapsed()-start > 2*w.lockTimeout, "the push took only %s", w.getElapsed()-start)
		w.require(w.coverage["protocol: pack file rolled back"] == 0, "a push that made progress was rolled back, after %d bytes", sentBytes)
	})
}

func TestAcknowledgedEntriesThatTearEachOtherAreSentAgain(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		other, entries := w.addClone(false), []*request{}
		for _, c := range []*client{lab, other} {
			p := w.startCommand(c, "commit, push", switchTo(c.branch), w.commitKeys(1), pushBranch)
			entries = append(entries, w.holdRequest(p, isCommitAppend))
			w.pauseProcess(p, time.Second)
		}
		for range 5 {
			for _, entry := range entries {
				w.require(entry.server.appendPiece(entry, len(entry.data)/5) == nil, "%s failed", entry)
			}
		}
		for _, entry := range entries {
			w.deliverRequest(entry, delivery{})
		}
		for _, entry := range entries {
			w.requireStatus(entry.process, bkv.PushSaved)
		}
	})
}

func TestConcurrentRecoverersAreSafe(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		slow, fast := w.addClone(false), w.addClone(false)
		w.abandonPush(lab)
		w.expireLocks()
		p := w.startCommand(slow, "maintain", runCompleteUpkeep)
		if held := hold(p); held != nil {
			w.pauseProcess(p, 3*time.Second)
			w.runCommand(fast, "maintain", runCompleteUpkeep)
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.runCommand(fast, "maintain", runCompleteUpkeep)
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}
