package sim

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// While the first server hangs, the second gets the entry of the branch. It loses the pack before the entry of the tag, which waits for the first.
func TestKnownIssuePushChecksNoSliceAfterTheEntryOfAWithheldTag(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 8000300001513", "reported as saved on 2 servers, and is durable on 1", findViolation(t, func(w *world, _ *client) {
		s, lab := w.servers[1], w.addClone(false)
		w.runCommand(lab, "commit, tag", w.commitKeys(1), func(p *process, r *bkv.Repository) error {
			_, err := r.CreateTag(p.ctx, disputedTag, "HEAD")
			return err
		})
		w.servers[0].isSerial, s.isSerial = true, true
		p := w.startCommand(lab, "push", pushEverything)
		w.deliverAfterStall(w.holdRequest(p, matchServer(0, isCommitAppend)))
		held := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) && strings.Contains(r.path, "/tags/") })
		s.replaceDisk(s.disk.omitFiles(getPackStem(getEntryMove(held).Slice.Pack)), 0)
		w.deliverRequest(held, delivery{})
		w.waitForExit(p)
	}))
}

// The second restore gives the store directory its first name again, and with it an epoch that lab has seen superseded.
func TestKnownIssueStatusIsNotSavedAfterARestoreOfASupersededEpoch(t *testing.T) {
	var failure error
	if result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(1)
		s, lab := w.servers[0], w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		operator, backup := w.addClone(false), s.disk.copyFiles()
		s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+w.drawName()), 0)
		w.runCommand(operator, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		w.waitForExit(w.startPush(lab, 1))
		s.replaceDisk(backup, 0)
		w.runCommand(lab, "repair", repairRemote(false))
		w.runCommand(lab, "commit, sync, status", w.commitKeys(1), syncBranch, requireSavedStatus)
	}); result.Violation != "" {
		failure = errors.New(result.Violation)
	}
	knownissue.ExpectFailure(t, "seed 8000300006223", "after a sync the status of lab0", failure)
}
