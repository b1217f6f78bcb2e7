package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestHealingFollowsADiskThatIsEmptiedDuringItsAdmission(t *testing.T) {
	isFirstWrite := func(r *request) bool { return r.isWrite() && r.server.index == 0 }
	forEachRequest(t, 2, isFirstWrite, func(w *world, lab *client, hold func(*process) *request) {
		w.servers[0].replaceDisk(newDisk(), 0)
		p := w.startCommand(lab, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		if held := hold(p); held != nil {
			held.server.replaceDisk(newDisk(), 0)
			w.deliverRequest(held, delivery{})
		}
		w.waitForExit(p)
	})
}

// A killed step has checked the stale server, and has merged its diverged head there. That server then loses the merge's slice.
func TestStepChecksAStaleServerAgainAfterASecondLoss(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, healer, rival, backup := w.servers[1], w.addClone(false), w.addClone(false), w.servers[1].disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		s.replaceDisk(backup, 0)
		reconnect := w.refuseConnections(rival, w.servers[0])
		w.requireStatus(w.startPush(rival, 1), bkv.PushPartial)
		reconnect()
		w.runCommand(lab, "fetch", fetchEverything)
		w.killAfter(w.startCommand(healer, "step", runUpkeepStep), func(r *request) bool {
			return r.server == s && isCommitAppend(r) && trimStore(r.path) == getRecordPath(sharedRef)
		})
		s.replaceDisk(s.disk.omitFiles(getPackStem(s.getHeadAddress(sharedRef).Pack)), 0)
		for range 4 {
			w.runFor(w.lockTimeout + time.Minute)
			w.waitForExit(w.startCommand(healer, "step", runUpkeepStep))
		}
		w.runCommand(healer, "verify, status", verifyRemote, requireHealthyServers)
	})
}
