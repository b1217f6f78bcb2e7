package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// After a new epoch, a sync ends by comparing the clone's other heads. That is omitted unless both servers are usable.
func TestSavedSyncSucceedsIfAServerFailsDuringTheComparisonOfOtherHeads(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		runDirected(t, 2, func(w *world, lab *client) {
			w.killsBackgroundSteps = true
			s, operator := w.servers[0], w.addClone(false)
			w.pushOwnBranch(lab)
			s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+w.drawName()), 0)
			w.runCommand(operator, "repair", repairRemote(false))
			backup := s.disk.copyFiles()
			p := w.startCommand(lab, "commit, sync", switchTo(sharedBranch), w.commitKeys(1), syncBranch)
			held := w.holdRequest(p, func(r *request) bool { return r.server == s && r.path == s.auditor.getHeadPath("heads/"+lab.branch) })
			if isLost {
				s.replaceDisk(backup, 0)
			} else {
				defer w.refuseConnections(lab, s)()
			}
			w.deliverRequest(held, delivery{isRefused: !isLost})
			w.requireStatus(p, bkv.PushSaved)
			w.requireSuccess(p)
		})
	}
}
