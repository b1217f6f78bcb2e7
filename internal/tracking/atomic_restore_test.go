package tracking_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// branchPair is a remote on which writer has moved left and right from oldCommit to newCommit in one push. reader has
// seen that move only of left, through a push.
type branchPair struct {
	*Remote
	writer, reader       *bkv.Repository
	oldCommit, newCommit bkv.Hash
	// restoreAndRepair returns every server to before that push.
	restoreAndRepair func()
}

func pushBranchesAt(t *testing.T, clone *bkv.Repository, commit bkv.Hash, branches ...string) {
	for _, branch := range branches {
		MustSucceed(SwitchTo(t.Context(), clone, branch, commit.String()))
		MustReturn(clone.Merge(t.Context(), []string{commit.String()}, bkv.MergeOptions{}))
	}
	MustReturn(clone.Push(t.Context(), bkv.PushOptions{Branches: branches}))
}

func newBranchPair(t *testing.T, servers *Remote) *branchPair {
	b := &branchPair{Remote: servers, writer: servers.CloneFrom()}
	b.oldCommit, b.newCommit = SaveNewCommit(t, b.writer, "old"), SaveNewCommit(t, b.writer, "new")
	pushBranchesAt(t, b.writer, b.oldCommit, "left", "right")
	b.reader = servers.CloneFrom()
	operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
	b.restoreAndRepair = func() {
		restoreBackups()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	}
	pushBranchesAt(t, b.writer, b.newCommit, "left", "right")
	pushBranchesAt(t, b.reader, b.oldCommit, "left")
	return b
}

func TestHeadThatWasKeptOnceIsRestoredAfterASecondLoss(t *testing.T) {
	for _, command := range []string{"fetch", "push"} {
		runOnSimulatedClock(t, command, 2, func(t *testing.T, servers *Remote) {
			b := newBranchPair(t, servers)
			b.restoreAndRepair()
			MustReturn(b.reader.Fetch(t.Context(), bkv.FetchOptions{}))
			if command == "fetch" {
				MustReturn(b.writer.Fetch(t.Context(), bkv.FetchOptions{}))
				MustReturn(b.reader.Fetch(t.Context(), bkv.FetchOptions{}))
			} else {
				pushBranchesAt(t, b.reader, b.newCommit, "left", "right")
			}
			b.restoreAndRepair()
			MustReturn(b.reader.Fetch(t.Context(), bkv.FetchOptions{}))
			b.ExpectHeads(0, map[string]bkv.Hash{"left": b.newCommit, "right": b.newCommit})
		})
	}
}

func TestRepairRestoresALostFastForwardToAnotherBranchsCommit(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		analyst := servers.CloneFrom()
		SaveNewCommit(t, analyst, "base")
		operator := servers.CloneFrom()
		MustSucceed(SwitchTo(t.Context(), analyst, "lab"))
		merged := SaveNewCommit(t, analyst, "lab")
		restoreBackups := servers.TakeBackups()
		pushBranchesAt(t, analyst, merged, "main")
		restoreBackups()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		SaveNewCommit(t, operator, "rival")
		ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
		servers.ExpectHeads(0, map[string]bkv.Hash{"recovered/main-" + merged.String()[:8]: merged})
	})
}
