package sim

import (
	"strings"
	"testing"
	"time"
)

// The restore removes the seal of a rollback, whose reads then meet the unfinished append of a copy of the clone.
func TestRollbackTruncatesNothingAfterARestoreHasRemovedItsSeal(t *testing.T) {
	checkRestoredSeal(t, false)
}

// A server without pipelines can answer the stat of the seal before the reads of its batch.
func TestRollbackTruncatesNothingIfTheStatOfItsSealOvertakesItsReads(t *testing.T) {
	checkRestoredSeal(t, true)
}

func checkRestoredSeal(t *testing.T, isReordered bool) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		s, twin, backup := w.servers[0], w.copyClient(lab), w.servers[0].disk.copyFiles()
		isDataAppend := func(r *request) bool { return r.operation == operationAppend && strings.HasSuffix(r.path, ".data") }
		p := w.startPush(lab, 1)
		w.deliverRequest(w.holdRequest(p, isDataAppend), delivery{isTorn: true})
		isRollbackStat := func(r *request) bool {
			return r.operation == operationStat && strings.HasSuffix(r.path, ".data") && s.disk[strings.TrimSuffix(r.path, "data")+"sealed"] != nil
		}
		stat := w.holdRequest(p, isRollbackStat)
		if isReordered {
			w.runFor(200 * time.Millisecond)
		}
		w.pauseProcess(p, time.Second)
		s.replaceDisk(backup, 0)
		rival := w.startPush(twin, 1)
		unfinished := w.holdRequest(rival, isDataAppend)
		w.require(unfinished.path == stat.path && s.appendPiece(unfinished, len(unfinished.data)/2) == nil, "%s has not extended %s", unfinished, stat.path)
		w.pauseProcess(rival, 5*time.Second)
		w.deliverRequest(stat, delivery{})
		truncate := w.tryHoldRequest(p, func(r *request) bool { return r.operation == operationTruncate })
		w.require(truncate == nil, "I2: %s follows no seal", truncate)
		w.deliverRequest(unfinished, delivery{})
	})
}
