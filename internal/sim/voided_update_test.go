package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// A paused push of two branches is rolled back, and another client creates one of them at the same saved commit. The
// voided entry then seems to have moved that ref, but its truncated upload is no data loss.
func TestRolledBackPushReportsNoLossIfAnotherClientHasMadeOneOfItsUpdates(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		other := w.addClone(false)
		w.runCommand(lab, "commit", switchTo(other.branch), switchTo(sharedBranch), w.commitKeys(3))
		p := w.startCommand(lab, "push", pushEverything)
		held := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, 2*w.lockTimeout)
		w.expireLocks()
		w.runCommand(other, "push", switchTo(other.branch), pushBranch)
		w.deliverRequest(held, delivery{})
		w.requireStatus(p, bkv.PushSaved)
	})
}
