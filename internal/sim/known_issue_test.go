package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// expectViolation runs script on a pair after one saved push. The run must end with a violation that contains reason.
func expectViolation(t *testing.T, bugID, reason string, script func(w *world, lab *client)) {
	t.Helper()
	var failure error
	if result := runWorld(t, *directedSeedFlag, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(2)
		lab := w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(2), pushBranch)
		script(w, lab)
	}); result.Violation != "" {
		failure = errors.New(result.Violation)
	}
	knownissue.ExpectFailure(t, bugID, reason, failure)
}

// The first healer finds server1 ahead. A conflicting push then reaches server0, so the second healer replaces the head of server1.
// That entry is in transit while the first healer returns server1 to service.
func TestKnownIssueHealerReplacesAHeadAfterTheReturnToService(t *testing.T) {
	expectViolation(t, "of two healers", "which drops a commit on server1", func(w *world, lab *client) {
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

// The return to service writes only the slice of the last move again, and counts the unsynced bytes of the earlier one.
func TestKnownIssueServerReturnsToServiceWithAnUnsyncedLateAppend(t *testing.T) {
	expectViolation(t, "of a late append", "which is not durable on server0", func(w *world, lab *client) {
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
	})
}
