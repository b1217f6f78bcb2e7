package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncAfterARestoreAndTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	restoreBackups := servers.TakeBackups()
	pushVersions(t, writer, "tracked")
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	pushVersions(t, writer, "second")
	restoreBackups(0, 1)
	ExpectRepair(t, writer, bkv.RepairOptions{}, nil) // its entry moves main past the lab's origin/main
	CommitKey(t, lab, "lab/key", "first")
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))

	commits := pushVersions(t, writer, "third", "fourth", "fifth")
	MustSucceed(SwitchTo(t.Context(), writer, "analysis")) // the recovered branch gets this name
	ExpectPush(t, writer, bkv.PushSaved, nil)
	corruptObject(servers, commits["third"], 0, 1)
	acceptLoss(servers)

	CommitKey(t, lab, "lab/key", "second")
	_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
	if err != nil {
		t.Error(err)
	}
}

func TestAcceptLossKeepsSavedCommitsAfterTheRepairOfARestoredPair(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	restoreBackups := servers.TakeBackups()
	CommitKey(t, writer, "scratch", getVersion("lost"))
	ExpectPush(t, writer, bkv.PushSaved, nil)
	lab := servers.CloneLazily()
	commits := pushVersions(t, lab, "second", "third")
	MustReturn(lab.CreateTag(ctx, "release", commits["second"].String()))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	restoreBackups()
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)

	lab = reopenClone(servers, lab)
	ExpectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, lab, bkv.RepairOptions{AcceptLoss: true}, nil)
	reader := servers.CloneFrom()
	ExpectRevision(t, reader, "main", commits["third"])
	ExpectRevision(t, reader, "release", commits["second"])
	expectIdleRepair(servers)
}
