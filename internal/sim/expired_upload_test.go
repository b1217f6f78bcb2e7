package sim

import (
	"maps"
	"testing"
	"time"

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

// A restore removes an upload from server0 before its entry lands, while server1 has yet to get it. Healing lists that slice as broken, and
// removes the new branch. The push then reaches server1, and either goes on, or is killed so that a catch-up copies its move.
func TestHeadWhoseSliceWasListedAsBrokenIsVerified(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		runDirected(t, 2, func(w *world, lab *client) {
			w.killsBackgroundSteps, w.retryTimeout = true, time.Hour
			s, operator := w.servers[0], w.addClone(false)
			w.runUntilIdle()
			packs := [2]disk{s.disk.selectFiles("packs"), w.servers[1].disk.selectFiles("packs")}
			p := w.startCommand(w.addClone(false), "commit, push", switchTo("new"), w.commitKeys(1), pushBranch)
			first := w.holdRequest(p, matchServer(0, isCommitAppend))
			backup := s.disk.omitFiles("packs")
			maps.Copy(backup, packs[0])
			s.replaceDisk(backup, 0)
			w.deliverRequest(first, delivery{})
			second := w.holdRequest(p, matchServer(1, isCommitAppend))
			late := w.servers[1].disk.selectFiles("packs") // as if its append were still in transit
			maps.DeleteFunc(w.servers[1].disk, func(name string, _ *file) bool { return late[name] != nil && packs[1][name] == nil })
			w.runWhilePaused(p, func() {
				w.waitForExit(w.startCommand(operator, "fetch", fetchEverything)) // it finds the loss
				w.waitForExit(w.startCommand(operator, "maintain", runCompleteUpkeep))
			})
			maps.Copy(w.servers[1].disk, late)
			w.require(len(s.getStoreView().readFile("absent")) > 0, "healing has listed no slice")
			if isKilled {
				w.killProcess(p)
			}
			w.deliverRequest(second, delivery{})
			w.waitForExit(p)
			w.runCommand(operator, "maintain", runCompleteUpkeep)
			w.runCommand(operator, "verify", verifyRemote)
		})
	}
}
