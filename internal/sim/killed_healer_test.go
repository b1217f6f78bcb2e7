package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

func TestScrubSyncsTheSideFileOfAKilledHealer(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s := w.servers[0]
		reconnect := w.refuseConnections(lab, s)
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		w.runCommand(lab, "repair", repairRemote(false))
		address := s.getHeadAddress(sharedRef)
		sideFileName := getSideFileName(address)
		s.hasHadBitRot = true
		s.replaceDisk(s.disk, 0)
		s.getStoreView().readFile(sideFileName)[address.HeaderLength+address.CommitLength] ^= 1

		healer := w.startCommand(lab, "repair", repairRemote(false))
		replace := w.holdRequest(healer, func(r *request) bool { return r.server == s && matchRequest(operationReplace, sideFileName)(r) })
		w.killProcess(healer)
		replace.isUnsynced = true
		w.require(s.applyRequest(replace).err == nil, "%s failed", replace)
		w.runCommand(w.addClone(false), "maintain, verify", runCompleteUpkeep, verifyRemote)
		s.losePower(nil, 0)
		w.require(s.auditor.getVisible().hasSlice(address), "the side file is corrupt again")
	})
}
