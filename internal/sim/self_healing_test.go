package sim

import (
	"testing"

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
