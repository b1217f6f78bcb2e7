package sim

import (
	"path"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The record keeps its size and its confirmation, and the only witness of the ref is zeroed too.
func TestScrubRestoresAZeroedLastEntry(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, author := w.servers[0], w.addClone(false)
		w.runCommand(author, "commit, push", switchTo(author.branch), w.commitKeys(1), pushBranch)
		saved := w.getLastCommit()
		for range 3 {
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.runCommand(lab, "step", runUpkeepStep)
		}
		w.runUntilIdle()
		s.replaceDisk(s.disk.omitFiles("feeds/witness"), 0)
		clear(s.disk.getData(s.auditor.getHeadPath(saved.name))[100:380])
		s.hasHadBitRot, w.servers[1].disk = true, w.servers[1].disk.omitFiles("feeds/witness")
		healer := w.addClone(false)
		for range 4 {
			w.runFor(w.lockTimeout + time.Minute)
			w.runCommand(healer, "step", runUpkeepStep)
		}
		w.require(s.holdsHead(saved), "server0 lacks the saved head")
	})
}

// The other server has only the barrier of the admission, so the clone's snapshot was never durable. The auditor checks the flags.
func TestVanishedAdmissionLeavesTheIntactServerInService(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, operator := w.servers[0], w.addClone(false)
		w.loseSlices(w.servers[1])
		p := w.startCommand(operator, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		admission := w.holdRequest(p, func(r *request) bool { return r.server == s && isServiceAppend(r) && len(r.data) > windowSize })
		w.killProcess(p)
		w.landUnsynced(admission)
		w.waitForExit(w.startCommand(lab, "fetch", fetchEverything))
		s.losePower(nil, 0)
		w.waitForExit(w.startCommand(lab, "step", runUpkeepStep))
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
	})
}

// The first repair dies between the rename of a side file and the fsync of its directory. The auditor checks the return to service.
func TestReturnToServiceSyncsTheSideFileOfAKilledRepair(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, stem := w.servers[1], getPackStem(w.servers[1].getHeadAddress(sharedRef).Pack)
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		w.loseSlices(s, stem)
		p := w.startCommand(lab, "repair --quick", repairRemote(true))
		held := w.holdRequest(p, func(r *request) bool {
			return r.server == s && matchRequest(operationReplace, stem+".0-")(r) && s.disk[path.Dir(r.path)] != nil
		})
		w.killProcess(p)
		w.deliverRequest(held, delivery{isUnsynced: true})
		w.runCommand(lab, "repair", repairRemote(false))
	})
}
