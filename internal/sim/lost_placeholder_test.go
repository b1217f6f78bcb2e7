package sim

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
)

// No clone has the placeholder commit of a removed branch, and every server loses its slice.
func TestRepairWritesTheLostPlaceholderOfARemovedBranchAgain(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, operator, name := w.servers[0], w.addClone(false), backend.BranchPrefix+"unsaved"
		reconnect := w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startCommand(lab, "commit, push", switchToNewBranch("unsaved", w.getLastCommit().commit), w.commitKeys(1), pushBranch), bkv.PushPartial)
		reconnect()
		w.loseSlices(s, getPackStem(s.getHeadAddress(name).Pack))
		w.runCommand(operator, "repair", repairRemote(false))
		entries := s.auditor.getVisible().listEntries(name)
		removal := entries[len(entries)-1].update.GetLastMove()
		w.require(removal.Kind == commitlog.MoveRemoval, "the last move of %s has the kind %d, expected a removal", name, removal.Kind)
		w.loseSlices(s, getPackStem(removal.Slice.Pack))
		w.loseSlices(w.servers[1], getPackStem(removal.Slice.Pack))
		w.runCommand(operator, "repair, verify", repairRemote(false), verifyRemote)
	})
}
