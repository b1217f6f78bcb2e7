package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// These are the interleavings that break simpler versions of the protocol.

func TestLateCommitOfLengthsDoesNotShortenAPack(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.Part = 300
		p := w.startPush(lab, 40)
		late := w.holdRequest(p, isCommitAppend)
		w.requireStatus(p, bkv.PushSaved)
		w.deliverRequest(late, delivery{})
		w.abandonPush(lab)
		w.expireLocks()
		w.pushOwnBranch(w.addClone(false))
		w.require(w.coverage["protocol: pack file rolled back"] > 0, "no pack was truncated")
	})
}

func TestAppendIsNotProvedByBytesThatAPowerLossZeroes(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		p := w.startPush(lab, 3)
		first := w.holdRequest(p, matchRequest(operationAppend, ".data"))
		w.landUnsynced(first)
		retry := w.holdRequest(p, matchRequest(operationAppend, ".data")) // after size checks that saw every byte
		clear(first.file.data[first.file.durableLength:])
		w.deliverRequest(retry, delivery{})
		w.requireStatus(p, bkv.PushSaved)
	})
}

func TestAppendIsNotProvedByAnEarlierAttemptThatLandsAfterIt(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		p := w.startPush(lab, 3)
		first := w.holdRequest(p, matchRequest(operationAppend, ".data"))
		retry := w.holdRequest(p, matchRequest(operationAppend, ".data"))
		w.landUnsynced(retry)
		w.sendReply(retry, delivery{}, reply{err: retry.server.syncAppend(retry)})
		w.landUnsynced(first)
		w.requireStatus(p, bkv.PushSaved)
		first.server.losePower(nil, 0)
	})
}

func TestAppendIsNotProvedByASizeThatALatePieceRestores(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		const pieceLength = 50
		s, p := w.servers[0], w.startPush(lab, 3)
		first := w.holdRequest(p, matchRequest(operationAppend, ".data"))
		second := w.holdRequest(p, matchRequest(operationAppend, ".data"))
		w.require(s.appendPiece(second, pieceLength) == nil, "%s failed", second)
		retry := w.holdRequest(p, matchRequest(operationAppend, ".data"))
		w.runFor(5 * s.latency) // the size check beside the retry counts the unsynced piece
		s.losePower(nil, 0)
		w.landUnsynced(retry)
		w.sendReply(retry, delivery{}, reply{err: s.syncAppend(retry)})
		w.require(s.appendPiece(first, pieceLength) == nil, "%s failed", first)
		w.requireStatus(p, bkv.PushSaved)
	})
}

func TestWriterAwaitsOneAppendForEachFile(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.Part = 300
		previous, appendCount := map[string]*request{}, 0
		w.intercept = func(r *request) bool {
			if r.operation != operationAppend || r.path == lengthsPath {
				return false
			}
			w.require(previous[r.path] == nil || previous[r.path].ctx.Err() != nil, "I3: %s overlaps %s", r, previous[r.path])
			previous[r.path], appendCount = r, appendCount+1
			w.deliverRequest(r, delivery{delay: time.Duration(appendCount%3) * 300 * time.Millisecond})
			return true
		}
		w.requireStatus(w.startPush(lab, 40), bkv.PushSaved)
		w.require(appendCount > 2*len(previous), "only %d appends to %d files", appendCount, len(previous))
	})
}

// damageEntry changes a byte in the first copyCount copies of the first commit entry on s.
func damageEntry(s *server, copyCount int) {
	data := s.disk.getData(lengthsPath)
	record := newLogState().extendTo(data)[1]
	for index := range int64(copyCount) {
		data[record.End+index*(record.End-record.Start)-20] ^= 0x10
	}
}

func TestBitRotInOneCopyOfAnEntryLosesNothing(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		damageEntry(w.servers[0], 1)
		w.servers[0].auditor.restartAudit()
	})
}

func TestBitRotInBothCopiesStopsEveryWriter(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, other := w.servers[0], w.addClone(false)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.abandonPush(lab)
		w.expireLocks()
		s.replaceDisk(s.disk, 0)
		damageEntry(s, 2)
		w.intercept = func(r *request) bool {
			isForbidden := isCommitAppend(r) || r.operation == operationTruncate || matchRequest(operationReplace, "buckets/")(r)
			w.require(!isForbidden, "%s on a damaged length record", r)
			return false
		}
		w.requireCorruption(w.startPush(other, 1))
		w.requireCorruption(w.startCommand(other, "maintain", runCompleteUpkeep))
		w.requireCorruption(w.startCommand(w.addClient(), "clone"))
	})
}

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

func TestLateRollbackCopyDoesNotDecideALength(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		p := w.startPush(lab, 3)
		late := w.holdRequest(p, matchRequest(operationMkdir, "locks/")) // its name holds the rollback copy
		w.requireStatus(p, bkv.PushSaved)
		w.abandonPush(lab)
		// The late copy is the only one, as if it had replaced that of the abandoned push.
		for _, lock := range late.server.disk.listDirectory("locks") {
			delete(late.server.disk, "locks/"+lock.Name)
		}
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		w.require(len(late.server.disk.listDirectory("locks")) == 1, "the late request made no lock")
		w.expireLocks()
		w.pushOwnBranch(w.addClone(false))
		w.require(w.coverage["protocol: pack file rolled back"] > 0, "no pack was truncated")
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

func TestHeadThatAPowerLossTurnsIntoARefusalIsNoLoss(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		reader := w.addClone(false)
		w.pushOwnBranch(lab)
		// The second entry expects the first, and relies only on the durable slice of lab's own branch.
		var entries []*request
		for _, steps := range [][]step{{switchTo(sharedBranch), pullBranches(lab.branch), pushBranch}, {w.commitKeys(1), pushBranch}} {
			p := w.startCommand(lab, "push", steps...)
			entries = append(entries, w.holdRequest(p, isCommitAppend))
			w.killProcess(p)
			w.landUnsynced(entries[len(entries)-1])
			w.runUntilIdle()
		}
		w.runCommand(reader, "pull", pullBranches(sharedBranch))
		first, lengths := entries[0], entries[0].file
		w.require(lengths.durableLength <= first.endOffset-len(first.data), "the first entry has become durable")
		clear(lengths.data[lengths.durableLength:first.endOffset])
		lengths.durableLength = len(lengths.data)
		first.server.losePower(nil, 0)
		w.pushOwnBranch(reader)
		w.runCommand(reader, "fetch", fetchEverything)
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

func TestRollbackWorksOnAFullDisk(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, other := w.servers[0], w.addClone(false)
		p := w.startPush(lab, 100)
		w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.expireLocks()
		s.capacity = s.disk.getUsedBytes()
		err := w.waitForExit(w.startPush(other, 1)).err
		w.require(err == nil || errors.Is(err, transport.ErrNoSpace), "the push ended with %v", err)
		w.runCommand(other, "push", pushBranch)
		w.runCommand(other, "maintain", runCompleteUpkeep)
		w.require(len(s.disk.getData("reserve")) > 0, "the reserve was not written again")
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

func TestWritersOfOneBranchNeedALinearNumberOfEntries(t *testing.T) {
	runDirected(t, 2, func(w *world, _ *client) {
		const writerCount = 16
		for range writerCount {
			w.addClone(false)
		}
		var writers []*process
		for _, c := range w.clients[1:] {
			writers = append(writers, w.startCommand(c, "commit, sync", w.commitKeys(1), syncBranch))
		}
		for _, p := range writers {
			w.requireStatus(p, bkv.PushSaved)
		}
		commitCount := 0
		for _, record := range newLogState().extendTo(w.servers[0].disk.getData(lengthsPath)) {
			if record.Kind == lengthlog.KindCommit {
				commitCount++
			}
		}
		w.require(commitCount <= 4*writerCount, "%d writers appended %d commit entries", writerCount, commitCount)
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

func TestConflictingSyncChangesNothing(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		other := w.addClone(false)
		setKey := func(p *process, r *bkv.Repository) error {
			if err := r.PutBytes(p.ctx, "contended", []byte(p.name)); err != nil {
				return err
			}
			_, err := r.Commit(p.ctx, "set")
			return err
		}
		w.runCommand(lab, "commit, push", setKey, pushBranch)
		lengths := bytes.Clone(w.servers[0].disk.getData(lengthsPath))
		w.runCommand(other, "commit, conflicting sync", setKey, func(p *process, r *bkv.Repository) error {
			before, _ := r.GetCurrentBranch()
			_, syncErr := r.Sync(p.ctx, bkv.SyncOptions{})
			after, err := r.GetCurrentBranch()
			p.addCheck(func() {
				w.require(errors.Is(syncErr, bkv.ErrConflict) && after == before, "promise 5: sync = %v, and moved %v to %v", syncErr, before, after)
			})
			return err
		})
		w.require(bytes.Equal(lengths, w.servers[0].disk.getData(lengthsPath)), "promise 5: a conflicting sync wrote to the server")
		w.clients = w.clients[:1] // the recovery check cannot resolve the conflict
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
