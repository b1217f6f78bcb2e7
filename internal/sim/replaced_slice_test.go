package sim

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// loseSlices restarts s under a new name, and without the packs with stems.
func (w *world) loseSlices(s *server, stems ...string) {
	contents := s.disk
	for _, stem := range stems {
		contents = contents.omitFiles(stem)
	}
	s.replaceDisk(renameStore(contents, storePrefix+w.drawName()), 0)
}

// killAfter lands the first request of p that matches, and lets p send no other.
func (w *world) killAfter(p *process, matches matcher) {
	held := w.holdRequest(p, matches)
	w.killProcess(p)
	w.deliverRequest(held, delivery{})
	w.runUntilIdle()
}

// The second server has copied the list of replaced slices, but not yet the move to their substitute, which the first one then loses.
func TestReturnToServiceNeedsTheSubstituteOfAReplacedSlice(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		first, second, stem := w.servers[0], w.servers[1], getPackStem(w.servers[0].getHeadAddress(sharedRef).Pack)
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		operator := w.addClone(false)
		w.loseSlices(first, stem)
		w.loseSlices(second, stem)
		w.runCommand(operator, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		backup := first.disk.copyFiles()
		w.killAfter(w.startCommand(operator, "repair", repairRemote(false)), func(r *request) bool {
			return r.server == second && matchRequest(operationAppend, "absent")(r)
		})
		first.replaceDisk(backup, 0)
		w.runCommand(operator, "repair --quick, verify", repairRemote(true), verifyRemote)
	})
}

// A repair has listed the only move of a branch as broken, and was killed before the removal of that branch. Both servers then lose
// the shared branch's slice, whose substitute the unsettled salvage must not attach to that branch by a move that looks complete.
func TestUnsettledSalvageKeepsAListedHeadBroken(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		first, second, stem := w.servers[0], w.servers[1], getPackStem(w.servers[0].getHeadAddress(sharedRef).Pack)
		author, operator := w.addClone(false), w.addClone(false)
		reconnect := w.refuseConnections(author, second)
		w.requireStatus(w.startCommand(author, "commit, push", switchTo(author.branch), w.commitKeys(1), pushBranch), bkv.PushPartial)
		reconnect()
		w.loseSlices(first, getPackStem(first.getHeadAddress("heads/"+author.branch).Pack))
		w.killAfter(w.startCommand(operator, "repair --quick", repairRemote(true)), matchRequest(operationAppend, "absent"))
		w.loseSlices(first, stem)
		w.loseSlices(second, stem)
		w.requireCorruption(w.startCommand(operator, "repair", repairRemote(false)))
		w.runCommand(author, "repair, verify", repairRemote(false), verifyRemote)
	})
}

// The first salvage lacks objects, and resumes after a second one has settled the same head. A server that gets only the last move
// must find the complete substitute through it.
func TestPausedSalvageKeepsTheSubstituteOfAnother(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		s, partial := w.servers[0], w.addClone(false)
		var stems []string
		for range 2 {
			stems = append(stems, getPackStem(s.getHeadAddress(sharedRef).Pack))
			w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		}
		complete := w.addClone(false)
		w.runUntilIdle()
		w.loseSlices(s, stems...)
		w.runCommand(complete, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		p := w.startCommand(partial, "repair", repairRemote(false))
		held := w.holdRequest(p, matchRequest(operationReplace, "packs/"))
		w.pauseProcess(p, 3*w.lockTimeout)
		settling := w.startCommand(complete, "repair", repairRemote(false))
		listing := w.holdRequest(settling, matchRequest(operationAppend, "absent"))
		w.killProcess(settling)
		settled, isReached := s.getHeadAddress(sharedRef), map[slice.Address]bool{}
		w.deliverRequest(listing, delivery{})
		w.deliverRequest(held, delivery{})
		w.waitForExit(p)
		w.walkSlices(s.getHeadAddress(sharedRef), isReached, func(slice.Address) bool { return true })
		w.require(isReached[settled], "the last move does not reach the settled one")
	})
}

// The second of two uploads of a removed branch is intact, so the salvage of that requested head writes a substitute.
func TestSalvageKeepsARemovedBranchAbsent(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, author := w.servers[0], w.addClone(false)
		reconnect := w.refuseConnections(author, w.servers[1])
		w.requireStatus(w.startCommand(author, "commit, push", switchTo(author.branch), w.commitKeys(1), pushBranch), bkv.PushPartial)
		stem := getPackStem(s.getHeadAddress("heads/" + author.branch).Pack)
		w.sizes.Pack = 100
		w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
		reconnect()
		w.loseSlices(s, stem)
		w.runCommand(lab, "repair --quick", repairRemote(true))
		w.waitForExit(w.startCommand(lab, "repair", repairRemote(false)))
		w.requireStatus(w.startCommand(author, "push", pushBranch), bkv.PushSaved)
	})
}

// The list has no zero byte, unless a power loss has torn an append.
func TestZeroedReplyHidesNoReplacedSlice(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, stem := w.servers[0], getPackStem(w.servers[0].getHeadAddress(sharedRef).Pack)
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		operator := w.addClone(false)
		w.loseSlices(s, stem)
		w.runCommand(operator, "repair", repairRemote(false))
		w.runUntilIdle()
		p := w.startCommand(operator, "remote gc", collectGarbage)
		w.deliverRequest(w.holdRequest(p, matchRequest(operationRead, "absent")), delivery{isReplyZeroed: true})
		w.requireSuccess(p)
	})
}
