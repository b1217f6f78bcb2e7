package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// requireUnmovedBranch runs attempt, which must leave the current branch as it is.
func requireUnmovedBranch(attempt step) step {
	return func(p *process, r *bkv.Repository) error {
		before, err := r.GetCurrentBranch()
		if err != nil {
			return err
		}
		if err := attempt(p, r); err != nil {
			return err
		}
		after, err := r.GetCurrentBranch()
		if err == nil && after != before {
			return fmt.Errorf("the branch moved from %.12s to %.12s", before.Commit, after.Commit)
		}
		return err
	}
}

func TestConflictInSecondRoundLeavesLocalBranch(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		runSyncWorld(t, 0, func(w *world, first *client) {
			clone := w.addClone(isLazy)
			w.runCommand(first, "commit, push", commitValue("unrelated", "1"), pushBranch)
			attempt := requireUnmovedBranch(expectSyncError(bkv.MergeOptions{}, bkv.ErrConflict))
			loser := w.startCommand(clone, "commit, sync", commitValue("disputed", "loser"), attempt)
			w.loseRace(loser, first, commitValue("disputed", "winner"))
			w.requireSuccess(loser)
		})
	}
}

// The sync repairs the single server and starts again, with the merge of its first round in the local branch.
func TestConflictAfterTheRepairOfASyncLeavesLocalBranch(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, clone, winner := w.servers[0], w.addClone(false), w.addClone(false)
		backup := s.disk.copyFiles()
		for _, value := range []string{"1", "2"} { // The winner's entry then precedes the one that the sync has fetched.
			w.runCommand(lab, "commit, push", commitValue("unrelated", value), pushBranch)
		}
		attempt := requireUnmovedBranch(expectSyncError(bkv.MergeOptions{}, bkv.ErrConflict))
		loser := w.startCommand(clone, "commit, sync", commitValue("disputed", "loser"), attempt)
		held := w.holdRequest(loser, func(r *request) bool { return r.isWrite() })
		w.pauseProcess(loser, 2*time.Second)
		s.replaceDisk(backup, 0)
		w.runCommand(winner, "commit, push", commitValue("disputed", "winner"), pushBranch)
		w.deliverRequest(held, delivery{})
		w.requireSuccess(loser)
		w.require(strings.Contains(fmt.Sprint(loser.warnings), "pushes it back"), "the sync has not repaired the server: %q", loser.warnings)
		w.clients = []*client{lab} // the recovery check cannot resolve the conflict
	})
}
