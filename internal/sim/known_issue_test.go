package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// The push reads the record only from the end of the clone's last append. The recovery check then requires that the head is restored.
func TestKnownIssueRepeatedPushMissesBitRotInItsEntry(t *testing.T) {
	var failure error
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s := w.servers[0]
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		head, entries := w.getLastCommit(), s.getStoreView().listEntries(sharedRef)
		s.replaceDisk(s.disk, 0)
		s.hasHadBitRot, s.hasHadCorruptRecord, w.admitsEachRestore = true, true, false
		// The zeros cover the anchor of the entry's base.
		clear(s.disk.getData(s.auditor.getHeadPath(sharedRef))[entries[0].start+2*windowSize : entries[1].start])
		p := w.waitForExit(w.startCommand(lab, "push again", func(p *process, r *bkv.Repository) error {
			_, err := r.Push(p.ctx, bkv.PushOptions{})
			return err
		}))
		if p.err == nil && !s.holdsHead(head) {
			failure = errors.New("the push has succeeded, and server0 has no accepted entry of its head")
		}
	})
	knownissue.ExpectFailure(t, "of a repeated push", "has no accepted entry", failure)
}

// The error is the sum of an undisputed clock offset, the rounding of the move's latest time, and the last second of its interval.
func TestKnownIssueDateOfASlightlySlowClientExceedsItsTolerance(t *testing.T) {
	var failure error
	result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(1)
		w.servers[0].clockResolution = time.Second
		lab := w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		lab.clockOffset = -1990 * time.Millisecond
		for phase := time.Duration(0); phase < time.Second && failure == nil; phase += 100 * time.Millisecond {
			date := time.Now().Truncate(time.Second).Add(10 * time.Second)
			w.runFor(time.Until(date.Add(time.Second + phase)))
			p := w.startPush(lab, 1)
			held := w.holdRequest(p, isCommitAppend)
			w.runFor(time.Until(date.Add(dateTolerance + time.Millisecond)))
			w.deliverRequest(held, delivery{})
			w.requireStatus(p, bkv.PushSaved)
			w.runFor(time.Minute)
			head := w.getLastCommit().commit
			w.runCommand(lab, "date", func(p *process, r *bkv.Repository) error {
				if found, _ := r.Resolve(p.ctx, fmt.Sprintf("%s@{%s}", sharedBranch, date.UTC().Format(time.RFC3339))); found == head {
					failure = fmt.Errorf("the date gives a head that was accepted over %s later", dateTolerance)
				}
				return nil
			})
		}
	})
	if result.Violation != "" {
		t.Fatal(result.Violation)
	}
	knownissue.ExpectFailure(t, "of a slow client's date", "was accepted over", failure)
}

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
