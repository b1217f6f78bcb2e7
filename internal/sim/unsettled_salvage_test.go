package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The shared branch keeps a lost slice, so the salvage stays unsettled. The auditor checks the closure of the restored head.
func TestUnsettledSalvageLinksARestoredHeadToTheValueOfAnotherRef(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		for range 3 {
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		}
		s, holder, author, value := w.servers[0], w.addClone(false), w.addClone(false), strings.Repeat("reading ", 40)
		w.runCommand(holder, "commit, push", switchTo(holder.branch), commitValue("key", value), pushBranch)
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		w.runCommand(author, "commit, push", switchTo(author.branch), commitValue("key", value), pushBranch)
		restored := savedHead{"heads/" + author.branch, s.getDurableHead("heads/" + author.branch)}
		w.sizes.EagerHistory = 1 // A clone with the history uploads the head again.
		analyst := w.addClone(true)
		w.runUntilIdle()
		authorRecords := s.disk.selectFiles("heads")
		maps.DeleteFunc(authorRecords, func(name string, _ *file) bool { return backup[name] != nil })
		authorPack := getPackStem(s.getHeadAddress(restored.name).Pack)
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		w.runUntilIdle()

		remaining := s.disk.omitFiles(authorPack).omitFiles(getPackStem(s.getHeadAddress(sharedRef).Pack))
		maps.DeleteFunc(remaining, func(name string, _ *file) bool { return authorRecords[name] != nil })
		s.replaceDisk(remaining, 0)
		w.requireCorruption(w.startCommand(analyst, "repair", repairRemote(false)))
		w.require(s.getDurableHead(restored.name) == restored.commit, "the repair has not restored the head")
	})
}

// Two copies of one clone append different slices at one offset. Only the second server has a move that reaches the later one.
func TestSliceThatOnlyTheOtherServerReachesIsNoCorruption(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		copied, reader := w.copyClient(lab), w.addClone(false)
		reconnect := w.refuseConnections(copied, w.servers[1])
		w.requireStatus(w.startCommand(copied, "commit, push", switchTo("copied"), w.commitKeys(8), pushBranch), bkv.PushPartial)
		reconnect()
		reconnect = w.refuseConnections(lab, w.servers[0])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		w.runCommand(reader, "fetch", fetchEverything)
		w.runCommand(reader, "gc", func(p *process, r *bkv.Repository) error {
			_, err := r.CollectGarbage(p.ctx, bkv.GCOptions{})
			return err
		})
	})
}

// loseMergeAndParent gives only the first server a leader's merge and its parent from winner, and makes that server lose both. The
// leader's clone has the merge without that parent's values, and winner does not know of the merge.
func (w *world) loseMergeAndParent(winner *client) (leader *client, merged savedHead) {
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
	merged = savedHead{sharedRef, s.getDurableHead(sharedRef)}
	s.replaceDisk(combineDisks(s.disk, backup), 0)
	w.servers[1].downUntil = 0
	w.requireCorruption(w.startCommand(leader, "repair", repairRemote(false)))
	return leader, merged
}

func TestMaintenanceRestoresAMergeWhoseParentIsInAnotherClone(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		leader, merged := w.loseMergeAndParent(winner)
		for _, c := range []*client{leader, winner, leader} {
			w.waitForExit(w.startCommand(c, "maintenance step", runUpkeepStep))
		}
		w.runCommand(leader, "verify", verifyRemote)
		w.require(w.servers[0].holdsHead(merged) && w.servers[1].holdsHead(merged), "the merge is not on both servers")
	})
}

// The auditor checks that no move of a member in service drops a commit.
func TestSecondHealerKeepsTheMergeOfTheFirstAtAnyRequest(t *testing.T) {
	forEachRequest(t, 2, matchRequest(operationAppend, "heads/"), func(w *world, _ *client, hold func(*process) *request) {
		w.killsBackgroundSteps = true
		s, healers := w.servers[1], w.addClones(2)
		var heads []savedHead
		for index, lab := range w.addClones(2) {
			reconnect := w.refuseConnections(lab, w.servers[1-index])
			w.requireStatus(w.startCommand(lab, "commit, push", commitValue(lab.name, "value"), pushBranch), bkv.PushPartial)
			heads = append(heads, savedHead{sharedRef, w.servers[index].getDurableHead(sharedRef)})
			reconnect()
		}
		s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+w.drawName()), 0)
		w.runCommand(healers[0], "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		p := w.startCommand(healers[0], "maintain", runCompleteUpkeep)
		if held := hold(p); held != nil {
			w.pauseProcess(p, 10*time.Second)
			other := w.startCommand(healers[1], "maintain", runCompleteUpkeep)
			if service := w.tryHoldRequest(other, func(r *request) bool { return isServiceAppend(r) && s.holdsHead(heads[0]) }); service != nil {
				w.pauseProcess(other, 20*time.Second)
				defer w.waitForExit(other)
				defer w.deliverRequest(service, delivery{})
			}
			w.deliverRequest(held, delivery{})
		}
		w.waitForExit(p)
		w.require(s.holdsHead(heads[0]) && w.history.includesHead(s.getDurableHead(sharedRef), heads[1]), "server1 has not merged both heads")
	})
}

// Both servers have one head, in different slices. Another healer's fence voids the entry that gives the stale member the intact slice.
func TestVoidReplacementOfAMoveWithAnEqualHeadIsSentAgain(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, author := w.servers[1], w.addClone(false)
		w.runCommand(author, "commit", w.commitKeys(1))
		for index, c := range []*client{author, w.copyClient(author)} {
			reconnect := w.refuseConnections(c, w.servers[1-index])
			w.requireStatus(w.startCommand(c, "push", pushBranch), bkv.PushPartial)
			reconnect()
		}
		s.replaceDisk(renameStore(s.disk.omitFiles(getPackStem(s.getHeadAddress(sharedRef).Pack)), storePrefix+w.drawName()), 0)
		p := w.startCommand(lab, "repair --quick", repairRemote(true))
		held := w.holdRequest(p, isCommitAppend)
		record := s.disk[held.path]
		record.data = append(record.data, strings.Repeat(" ", 200)...)
		w.deliverRequest(held, delivery{})
		w.requireSuccess(p)
		w.runCommand(lab, "verify", verifyRemote)
	})
}
