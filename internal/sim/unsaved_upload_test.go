package sim

import (
	"testing"
	"time"
)

// The index file lists the last slice at the offset that its writer had planned, where the data file has that of a copy of the clone.
func TestVerifyAcceptsADisplacedSliceWithoutASideFile(t *testing.T) {
	runOnFormat3(t, 1, func(w *world, lab *client) {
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

// Each collection restarts the push, and so does the deleted upload that its next attempt finds. The checks of the error's class
// permit no report of corruption once the push has no restart left.
func TestPushReportsNoCorruptionOfACollectedUpload(t *testing.T) {
	for barrierCount := range 3 {
		runOnFormat3(t, 1, func(w *world, lab *client) {
			w.killsBackgroundSteps, w.retryTimeout = true, time.Hour
			operator, p := w.addClone(false), w.startPush(w.addClone(false), 1)
			for count := 0; ; count++ {
				held := w.tryHoldRequest(p, func(r *request) bool {
					return isCommitAppend(r) || (count < barrierCount && matchRequest(operationAppend, "heads/")(r))
				})
				if held == nil {
					return
				}
				w.pauseProcess(p, 4*time.Second)
				abandoned := w.startPush(lab, 1)
				w.holdRequest(abandoned, isCommitAppend)
				w.killProcess(abandoned)
				w.runCommand(operator, "remote gc", collectGarbage)
				w.deliverRequest(held, delivery{})
			}
		})
	}
}
