package sim

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
)

// The head of "side" loses its tree, and a push with a merge on "child" loses two commits. Nothing then shows that the commit before
// those is on "child", so it gets a recovered/ branch of "side".
func TestKnownIssueStatusReportsAnAcceptedHeadBelowARecoveredBranch(t *testing.T) {
	var failure error
	if result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(1)
		s, lab := w.servers[0], w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		operator := w.addClone(true)
		w.runCommand(lab, "commit, push", switchTo("side"), w.commitKeys(1), pushBranch)
		head, err := object.ReadCommit(context.Background(), &w.history.objects, w.getLastCommit().commit)
		w.require(err == nil, "the history lacks the head of side: %v", err)
		w.runCommand(lab, "commit, push", switchTo("child"), w.commitKeys(1), pushBranch)
		w.runCommand(w.addClone(false), "commit, push", switchTo("child"), w.commitKeys(1), pushBranch)
		w.runCommand(lab, "commit", w.commitKeys(1), w.commitKeys(1))
		lost := []object.Hash{head.Tree, w.getLastCommit().commit}
		w.runCommand(lab, "commit", w.commitKeys(1))
		lost = append(lost, w.getLastCommit().commit)
		w.runCommand(lab, "sync", syncBranch)
		w.runUntilIdle()
		contents := s.disk.copyFiles()
		for _, stored := range w.newStoreView(contents, false).listReachedRecords() {
			for _, piece := range stored.pieces {
				if slices.Contains(lost, stored.Hash) {
					clear(piece)
				}
			}
		}
		s.hasHadBitRot = true
		s.replaceDisk(contents, 0)
		w.runCommand(operator, "repair --accept-loss", runRepair(bkv.RepairOptions{AcceptLoss: true}))
		w.runCommand(w.addClone(true), "status", requireHealthyRemote)
	}); result.Violation != "" {
		failure = errors.New(result.Violation)
	}
	knownissue.ExpectFailure(t, "seed 9000300002421", "which was saved on heads/side", failure)
}
