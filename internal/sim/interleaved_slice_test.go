package sim

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// The marker is at its offset, so only the check of the slice's end shows the other writer's bytes. The auditor checks the entry.
func TestAppendDoesNotCountIfACopiedCloneWritesBehindItsMarker(t *testing.T) {
	for _, isSerial := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			w.killsBackgroundSteps, w.servers[0].isSerial = true, isSerial
			other := w.startCommand(w.copyClient(lab), "commit, push", switchTo("other"), w.commitKeys(1), pushBranch)
			foreign := w.holdRequest(other, matchRequest(operationAppend, ".data"))
			w.killProcess(other)
			p := w.startPush(lab, 1)
			own := w.holdRequest(p, matchRequest(operationAppend, ".data"))
			w.require(own.path == foreign.path, "the clones append to %s and %s, expected one pack", own.path, foreign.path)
			w.require(own.server.appendPiece(own, slice.MarkerSize) == nil && own.server.appendPiece(foreign, 1) == nil, "an append has failed")
			w.deliverRequest(own, delivery{})
			w.requireStatus(p, bkv.PushSaved)
		})
	}
}
