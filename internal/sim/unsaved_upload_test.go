package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// The index file lists the last slice at the offset that its writer had planned, where the data file has that of a copy of the clone.
func TestVerifyAcceptsADisplacedSliceWithoutASideFile(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		copied := w.copyClient(lab)
		displaced := w.startPush(copied, 3)
		held := w.holdRequest(displaced, matchRequest(operationAppend, ".data"))
		w.killProcess(displaced)
		w.pushOwnBranch(lab)
		w.deliverRequest(held, delivery{})
		w.runUntilIdle()
		p := w.startPush(lab, 1)
		w.holdRequest(p, matchRequest(operationReplace, "packs/"))
		w.killProcess(p)
		w.runUntilIdle()
		w.runCommand(w.addClient(), "clone, verify", verifyRemote)
	})
}

// The killed push has sent the lost commit of "b" again, so the next one does too. The auditor checks the closure of each move.
func TestPushSendsAResentCommitAgainOnlyWithABranchThatHasIt(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runCommand(lab, "commit, push", switchTo("a"), w.commitKeys(1), switchTo(sharedBranch), switchTo("b"), w.commitKeys(1), pushBranch)
		w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		w.loseDiskAndRepair(w.servers[0])
		p := w.startCommand(lab, "push", pushBranch)
		w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.requireStatus(w.startCommand(lab, "push", pushEverything), bkv.PushSaved)
	})
}
