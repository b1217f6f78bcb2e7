package sim

import (
	"strings"
	"testing"
)

// findLeftover exempts retained packs on a repaired server, so it cannot show that rollbacks resume there.
func TestPushThatIsAbandonedAfterARepairIsRolledBackOnFormat2(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		w.runUntilIdle()
		s.replaceDisk(newDisk(), 0)
		w.runCommand(lab, "repair", repairRemote(false))
		w.runUntilIdle()
		w.abandonPush(lab)
		w.require(findLeftover(s) != "", "the abandoned push has left nothing on server1")
		w.expireLocks()
		w.runCommand(w.addClone(false), "maintain", runCompleteUpkeep)
		w.runUntilIdle()
		for _, name := range s.disk.listPaths() {
			w.require(!strings.HasSuffix(name, retainedExtension), "%s retains a pack that is newer than the loss", name)
		}
		w.requireNoLeftover()
	})
}
