package losstest

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// manyPushCount exceeds the number of problems that a command reports.
const manyPushCount = 1010

func pushManyCommits(t *testing.T, lab *bkv.Repository) {
	for index := range manyPushCount {
		CommitKey(t, lab, "reading", fmt.Sprint(index))
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
}

func TestAcceptedLossOfManyPushesKeepsTheIntactOnes(t *testing.T) {
	t.Parallel()
	servers := newRemote(t, 1)
	intact := SaveNewCommit(t, servers.CloneFrom(), "intact")
	intactPaths := servers.GlobFiles(0, "packs/*.data")
	pushManyCommits(t, servers.OpenClone(false))
	for _, path := range servers.GlobFiles(0, "packs/*.data") {
		if !slices.Contains(intactPaths, path) {
			MustSucceed(os.Remove(path))
		}
	}

	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)
	ExpectRevision(t, servers.CloneFrom(), "main", intact)
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
}

func TestQuickRepairReportsAMissingCommitThatTheScrubCouldNotList(t *testing.T) {
	t.Parallel()
	servers := newRemote(t, 1)
	first := servers.OpenClone(false)
	pushManyCommits(t, first)
	second := servers.OpenClone(true)
	SaveNewCommit(t, second, "second")
	lostPaths := servers.GlobFiles(0, "packs/*.data")
	PushCommits(t, servers.OpenClone(true), "third", 3, 1)
	for _, path := range lostPaths {
		EditFile(path, func(data []byte) []byte { return make([]byte, len(data)) })
	}
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, bkv.ErrCorrupt)

	expectRepair(t, first, bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
	if statuses, _ := first.GetRemoteStatus(t.Context(), ""); statuses[0].MissingCommitCount == 0 {
		t.Error("the status has no missing commit")
	}
	expectRepair(t, second, bkv.RepairOptions{Quick: true}, nil)
	MustReturn(servers.CloneFrom().Verify(t.Context()))
}
