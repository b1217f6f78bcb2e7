package sim

import "testing"

// Without the snapshot of the clone, the admission would need --single-server, and would reset the settings.
func TestCloneThatHasLostPowerAdmitsASingleServerWithoutItsState(t *testing.T) {
	for drawCount := range 8 { // the power loss of a clone keeps a random part of its unsynced writes
		runDirected(t, 1, func(w *world, lab *client) {
			w.killsBackgroundSteps = true
			w.random.Perm(drawCount + 1)
			w.loseClientPower(lab)
			s := w.servers[0]
			s.replaceDisk(renameStore(s.disk.omitFiles("state"), storePrefix+w.drawName()), 0)
			w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
		})
	}
}
