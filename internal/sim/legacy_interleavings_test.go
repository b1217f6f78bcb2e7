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

func TestBitRotInBothCopiesStopsEveryWriterOnFormat2(t *testing.T) {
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

func TestRollbackWorksOnAFullDiskOnFormat2(t *testing.T) {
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

func TestWritersOfOneBranchNeedALinearNumberOfEntriesOnFormat2(t *testing.T) {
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

func TestConflictingSyncChangesNothingOnFormat2(t *testing.T) {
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
