package sim

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

// loseOldPack returns a lazy clone that has pushed after holder. Every server then loses the pack of holder, whose clone has its objects.
func (w *world) loseOldPack(holder *client) (lab *client) {
	w.killsBackgroundSteps = true
	address := w.servers[0].getHeadAddress(sharedRef)
	lab = w.addClone(true)
	w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
	w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
	w.runCommand(holder, "pull", pullBranches(sharedBranch))
	w.runUntilIdle()
	for _, s := range w.servers {
		s.deletePackFiles(address)
	}
	return lab
}

// pushBesideRepair saves a commit of lab whenever the repair p is about to read the list of absent slices, and before its first entry
// on each server. It returns the number of pushes.
func (w *world) pushBesideRepair(p *process, lab *client) (pushCount int) {
	var hasSentEntry [2]bool
	for {
		held := w.tryHoldRequest(p, func(r *request) bool {
			return matchRequest(operationRead, "absent")(r) || isCommitAppend(r) && !hasSentEntry[r.server.index]
		})
		if held == nil {
			return pushCount
		}
		hasSentEntry[held.server.index] = hasSentEntry[held.server.index] || isCommitAppend(held)
		w.runWhilePaused(p, func() { w.waitForExit(w.startPush(lab, 1)) })
		w.deliverRequest(held, delivery{})
		pushCount++
	}
}

func TestPushesDoNotRestartASalvage(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirected(t, serverCount, func(w *world, holder *client) {
			lab := w.loseOldPack(holder)
			p := w.startCommand(holder, "repair", repairRemote(false))
			pushCount := w.pushBesideRepair(p, lab)
			w.require(p.err == nil && pushCount > 3, "the repair has ended with %v, after %d pushes", p.err, pushCount)
			w.runCommand(w.addClone(true), "verify, read", verifyRemote, readValues(1))
		})
	}
}

// The push gives both servers the same last move, so no comparison of their heads shows that the second lacks the move of the salvage.
func TestSecondServerGetsTheSubstituteAfterAKilledSalvageAndAPush(t *testing.T) {
	isWriteAfterFirstSalvage := func(r *request) bool {
		return r.isWrite() && strings.Contains(string(r.process.world.servers[0].getStoreView().readFile("absent")), "replaced")
	}
	for _, next := range []step{runCompleteUpkeep, repairRemote(true)} {
		forEachRequest(t, 2, isWriteAfterFirstSalvage, func(w *world, holder *client, hold func(*process) *request) {
			lab := w.loseOldPack(holder)
			p := w.startCommand(holder, "repair", repairRemote(false))
			hold(p)
			w.killProcess(p)
			w.waitForExit(w.startPush(lab, 1))
			w.expireLocks()
			operator := w.addClone(true)
			w.runCommand(operator, "repair or maintain", next, verifyRemote)
		})
	}
}

func TestRepairsOfTheClonesRestoreEverythingInAnyOrder(t *testing.T) {
	for _, isAuthorFirst := range []bool{true, false} {
		runDirected(t, 2, func(w *world, _ *client) {
			w.killsBackgroundSteps = true
			author, lab := w.addClone(false), w.addClone(true)
			w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
			first := w.servers[0].getHeadAddress(sharedRef)
			w.runCommand(lab, "pull, commit, push", pullBranches(sharedBranch), w.commitKeys(1), pushBranch)
			w.runUntilIdle()
			second := w.servers[0].getHeadAddress(sharedRef)
			for _, s := range w.servers {
				s.deletePackFiles(first)
				s.deletePackFiles(second)
			}
			clones := map[bool][]*client{true: {author, lab}, false: {lab, author}}[isAuthorFirst]
			w.waitForExit(w.startCommand(clones[0], "repair", repairRemote(false)))
			w.runCommand(clones[1], "repair, verify", repairRemote(false), verifyRemote)
		})
	}
}

// A server that was filled has its small pushes in range files, and no index files.
func TestSalvageFindsTheRecordsOfARangeFileWithoutItsTable(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		operator := w.addClone(true)
		w.requireStatus(w.startPush(lab, 3), bkv.PushSaved)
		address, survivor := w.servers[0].getHeadAddress(sharedRef), w.servers[1]
		survivor.replaceDisk(newDisk(), 0)
		w.runCommand(lab, "repair", repairRemote(false))
		w.runUntilIdle()
		w.servers[0].replaceDisk(newDisk(), 0)
		survivor.recordLoss()
		survivor.hasHadBitRot = true
		w.history.exemptCount, w.history.lastExemptProcess = len(w.history.saved), w.processCount
		names := survivor.getStoreView().listFiles(getPackStem(address.Pack) + ".0-")
		w.require(len(names) == 1 && strings.Count(names[0][strings.IndexByte(names[0], '.'):], "-") == 2, "the files are %v, expected one range file", names)
		survivor.getStoreView().readFile(names[0])[address.Offset+address.GetRecordsOffset()+w.getSlice(address).header.GetRecordsLength()+1] ^= 1
		w.runCommand(operator, "repair, verify", repairRemote(false), verifyRemote)
	})
}
