package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

const (
	advanceCheckpointInterval = 100
	// advancePauseTime is below the lock timeout that these tests set, so the paused push keeps its pack.
	advancePauseTime = 20 * time.Second
)

// writeDistantCheckpoint makes c grow the length record by many checkpoint intervals, and checkpoint it.
func (w *world) writeDistantCheckpoint(c *client) {
	for range 6 {
		w.pushOwnBranch(c)
	}
	w.runCommand(c, "maintain", runCompleteUpkeep)
}

// waitForAdvance waits for p, and reports whether it read a checkpoint after sending a commit entry.
func (w *world) waitForAdvance(p *process, hasSentCommit bool) (hasAdvanced bool) {
	w.intercept = func(r *request) bool {
		if r.process == p {
			hasSentCommit = hasSentCommit || isCommitAppend(r)
			hasAdvanced = hasAdvanced || (hasSentCommit && r.operation == operationRead && strings.HasPrefix(r.path, "buckets/checkpoint-"))
		}
		return false
	}
	w.waitForExit(p)
	w.intercept = nil
	return hasAdvanced
}

// The checkpoint may precede the push's entry or absorb it, and a rival may have taken the branch.
func TestSlowPushThatMovesToANewerCheckpointReportsItsOutcome(t *testing.T) {
	advanceCount := 0
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, hasRival := range []bool{false, true} {
			forEachRequest(t, serverCount, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
				w.sizes.CheckpointInterval, w.lockTimeout = advanceCheckpointInterval, 3*advancePauseTime
				other := w.addClone(false)
				p := w.startPush(lab, 3)
				held := hold(p)
				if held == nil {
					return
				}
				w.pauseProcess(p, advancePauseTime)
				w.deliverRequest(held, delivery{})
				if hasRival {
					w.runCommand(other, "commit, sync", w.commitKeys(1), syncBranch)
				}
				w.writeDistantCheckpoint(other)
				if w.waitForAdvance(p, isCommitAppend(held)) {
					advanceCount++
				}
				w.require(hasRival || p.status == bkv.PushSaved, "the status of %s is %q (%v), expected saved", p.name, p.status, p.err)
			})
		}
	}
	if advanceCount == 0 {
		t.Error("no push moved to a newer checkpoint")
	}
}

// The restored record has grown past the push's view again, and its checkpoint lacks the push's base.
func TestSlowPushDoesNotMoveToTheCheckpointOfARestoredDisk(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		w.sizes.CheckpointInterval, w.lockTimeout = advanceCheckpointInterval, 3*advancePauseTime
		s, other := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		base, p := s.getDurableHead(sharedRef), w.startPush(lab, 3)
		held := hold(p)
		if held == nil {
			return
		}
		w.pauseProcess(p, advancePauseTime)
		w.deliverRequest(held, delivery{})
		w.runFor(time.Second)
		if s.getDurableHead(sharedRef) != base {
			return // the push was saved before the restore
		}
		s.replaceDisk(backup, 0)
		w.writeDistantCheckpoint(other)
		w.requireCorruption(p)
	})
}

// Only the record is old, and the push creates its branch, so nothing else shows the loss of its base.
func TestSlowPushDoesNotMoveToTheCheckpointOfARestoredRecord(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.CheckpointInterval, w.lockTimeout = advanceCheckpointInterval, 3*advancePauseTime
		w.killsBackgroundSteps = true
		s, other := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)

		p := w.startCommand(lab, "commit, push", switchTo(lab.branch), w.commitKeys(1), pushBranch)
		upload := w.holdRequest(p, matchRequest(operationAppend, ".data"))
		w.runFor(10 * s.latency) // the push reads the record meanwhile
		w.pauseProcess(p, advancePauseTime)
		w.deliverRequest(upload, delivery{})
		w.runFor(time.Second)
		for name, f := range s.disk {
			if strings.HasPrefix(name, "packs/") {
				backup[name] = f
			}
		}
		s.replaceDisk(backup, 0)
		w.writeDistantCheckpoint(other)
		w.requireCorruption(p, "no longer has")
	})
}
