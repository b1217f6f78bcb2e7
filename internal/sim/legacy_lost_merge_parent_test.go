package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// Only the first server has had a leader's merge and one of its parents, and it loses both. The leader's clone has
// the merge without that parent's values, and the parent's author does not know of the merge.
func TestMaintenanceRestoresAMergeWhoseParentIsInAnotherClone(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		s, leader := w.servers[0], w.addClone(false)
		w.runUntilIdle()
		w.killsBackgroundSteps, w.sizes.Part = true, 4000
		backup := s.disk.copyFiles()
		w.servers[1].downUntil = w.getElapsed() + maxWaitTime
		p := w.startCommand(leader, "commit, sync", w.commitKeys(1), syncBranch)
		held := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, time.Second)
		w.requireStatus(w.startCommand(winner, "commit, push", w.commitEdits(w.drawPartEdits(1)), pushBranch), bkv.PushPartial)
		w.deliverRequest(held, delivery{})
		w.requireStatus(p, bkv.PushPartial)
		w.runUntilIdle()
		merged := savedHead{sharedRef, s.getDurableHead(sharedRef)}
		s.replaceDisk(combineDisks(s.disk, backup), 0)
		w.servers[1].downUntil = 0

		// With this interval, the repair stores a replication cursor that is past the parent's entry.
		w.sizes.CheckpointInterval = 50
		w.requireCorruption(w.startCommand(leader, "repair", repairRemote(false)))
		for _, c := range []*client{leader, winner, leader} {
			w.waitForExit(w.startCommand(c, "maintenance step", runUpkeepStep))
		}
		w.runCommand(leader, "verify", verifyRemote)
		w.require(s.holdsHead(merged) && w.servers[1].holdsHead(merged), "the merge is not on both servers")
	})
}
