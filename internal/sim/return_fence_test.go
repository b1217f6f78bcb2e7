package sim

import (
	"maps"
	"testing"

	"github.com/cuvela/bkv"
)

// The first healer finds server1 ahead. A conflicting push then reaches server0, so the second healer replaces the head of server1.
// That entry is in transit while the first healer returns server1 to service.
func TestNoHealerReplacesAHeadAfterTheReturnToService(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, author, first, second := w.servers[1], w.addClone(false), w.addClone(false), w.addClone(false)
		pushConflict := func(c *client, unreachable *server) {
			w.refuseConnections(c, unreachable)
			changes := edits{register{key: contestedPrefix + "0"}: w.drawName()}
			w.requireStatus(w.startCommand(c, "commit, push", w.commitEdits(changes), pushBranch), bkv.PushPartial)
		}
		pushConflict(author, w.servers[0])
		w.runUntilIdle()
		s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+w.drawName()), 0)
		w.runCommand(first, "repair --admit --start", runRepair(bkv.RepairOptions{Admit: true, Start: true}))
		returning := w.startCommand(first, "repair --quick", repairRemote(true))
		copiedEntry := w.holdRequest(returning, matchServer(0, isCommitAppend))
		var replacement *request
		w.runWhilePaused(returning, func() {
			pushConflict(lab, s)
			replacing := w.startCommand(second, "repair --quick", repairRemote(true))
			replacement = w.holdRequest(replacing, func(r *request) bool {
				return r.server == s && isCommitAppend(r) && r.path == s.auditor.getHeadPath(sharedRef)
			})
			w.killProcess(replacing)
		})
		w.deliverRequest(copiedEntry, delivery{})
		w.requireSuccess(returning)
		w.deliverRequest(replacement, delivery{})
		w.runUntilIdle()
	})
}

// The restore removes the side file of an earlier move than the last, whose late append then lands without its fsync.
func TestReturnToServiceCountsNoUnsyncedLateAppend(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, p := w.servers[0], w.startPush(lab, 1)
		late := w.holdRequest(p, matchServer(0, isDataAppend))
		sideFile := w.holdRequest(p, matchServer(0, matchRequest(operationReplace, "/packs/")))
		w.deliverRequest(sideFile, delivery{})
		w.requireStatus(p, bkv.PushSaved)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		backup := s.disk.copyFiles()
		delete(backup, sideFile.path)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		s.replaceDisk(backup, 0)
		w.landUnsynced(late)
		w.runCommand(lab, "repair --quick", repairRemote(true))
		w.require(!s.auditor.isStale(), "server0 has not returned to service")
	})
}

// A killed healer has appended a line to "absent" without its fsync. The next healer reads that line, and returns the server to service.
func TestReturnToServiceSyncsTheListOfBrokenMoves(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, first, second := w.servers[1], w.addClone(false), w.addClone(false)
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		reconnect := w.refuseConnections(lab, w.servers[0])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		w.runUntilIdle()
		maps.Copy(backup, s.disk.selectFiles("heads"))
		s.replaceDisk(renameStore(backup, storePrefix+w.drawName()), 0)
		w.runCommand(first, "repair --admit --start", runRepair(bkv.RepairOptions{Admit: true, Start: true}))
		killed := w.startCommand(first, "repair --quick", repairRemote(true))
		line := w.holdRequest(killed, matchRequest(operationAppend, "/absent"))
		w.killProcess(killed)
		w.landUnsynced(line)
		w.runCommand(second, "repair --quick", repairRemote(true))
		w.require(!s.auditor.isStale(), "server1 has not returned to service")
		s.losePower(nil, 0)
		w.runCommand(second, "verify", verifyRemote)
	})
}

// The second healer sends its replacement while the first is at each of its appends in turn. That entry lands after the first has exited.
func TestNoReplacementLandsAfterAReturnToServiceAtAnyAppend(t *testing.T) {
	forEachRequest(t, 2, matchRequest(operationAppend, ""), func(w *world, lab *client, hold func(*process) *request) {
		w.killsBackgroundSteps = true
		s, author, first, second := w.servers[1], w.addClone(false), w.addClone(false), w.addClone(false)
		pushConflict := func(c *client, unreachable *server) {
			reconnect := w.refuseConnections(c, unreachable)
			changes := edits{register{key: contestedPrefix + "0"}: w.drawName()}
			w.waitForExit(w.startCommand(c, "commit, push", w.commitEdits(changes), pushBranch))
			reconnect()
		}
		pushConflict(author, w.servers[0])
		w.runUntilIdle()
		s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+w.drawName()), 0)
		w.runCommand(first, "repair --admit --start", runRepair(bkv.RepairOptions{Admit: true, Start: true}))
		returning := w.startCommand(first, "repair --quick", repairRemote(true))
		held := hold(returning)
		if held == nil {
			return
		}
		var replacement *request
		w.runWhilePaused(returning, func() {
			pushConflict(lab, s)
			replacing := w.startCommand(second, "repair --quick", repairRemote(true))
			replacement = w.tryHoldRequest(replacing, func(r *request) bool {
				return r.server == s && isCommitAppend(r) && r.path == s.auditor.getHeadPath(sharedRef)
			})
			w.killProcess(replacing)
		})
		w.deliverRequest(held, delivery{})
		if w.waitForExit(returning); replacement != nil {
			w.deliverRequest(replacement, delivery{})
		}
		w.runUntilIdle()
	})
}
