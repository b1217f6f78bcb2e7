package sim

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// The entries of a killed push have landed, and new epochs expire its upload. The next push reads the parts back, and server0 then loses them.
func TestPushIsNotSavedIfAPartOfItsExpiredUploadIsLostBeforeItsEntry(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps, w.sizes.Part = true, 300
		s, operator := w.servers[0], w.addClone(false)
		killed := w.startPush(lab, 20)
		held := w.holdRequest(killed, matchServer(1, isCommitAppend))
		w.killProcess(killed)
		w.deliverRequest(held, delivery{})
		w.runCommand(operator, "repair --admit", runRepair(bkv.RepairOptions{Admit: true}))
		p := w.startCommand(lab, "push", pushBranch)
		entry := w.holdRequest(p, matchServer(0, isCommitAppend))
		s.replaceDisk(w.omitParts(s.disk, killed), 0)
		w.deliverRequest(entry, delivery{})
		if w.waitForExit(p).err == nil {
			entries := s.auditor.getVisible().listEntries(sharedRef)
			w.walkSlices(entries[len(entries)-1].update.GetLastMove().Slice, map[slice.Address]bool{}, func(address slice.Address) bool {
				w.require(s.auditor.getVisible().hasSlice(address), "the push succeeds, and server0 lacks %s", address)
				return true
			})
		}
	})
}
