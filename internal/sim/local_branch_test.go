package sim

import (
	"fmt"
	"testing"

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
