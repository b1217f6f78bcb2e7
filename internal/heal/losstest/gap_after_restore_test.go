package losstest

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncAfterARestoreAndTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	servers := startRemote(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	restoreBackups := servers.TakeBackups()
	pushVersions(t, writer, "tracked")
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	pushVersions(t, writer, "second")
	restoreBackups(0, 1)
	expectRepair(t, writer, bkv.RepairOptions{}, nil) // its entry moves main past the lab's origin/main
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
	ctx, servers := t.Context(), startRemote(t, 2)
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
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)

	lab = reopenClone(servers, lab)
	expectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, lab, bkv.RepairOptions{AcceptLoss: true}, nil)
	reader := servers.CloneFrom()
	ExpectRevision(t, reader, "main", commits["third"])
	ExpectRevision(t, reader, "release", commits["second"])
	expectIdleRepair(servers)
}

func TestRefsThatNoServerHasGetACommitWithoutKeys(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		ctx, writer := t.Context(), servers.CloneFrom()
		commit := pushVersions(t, writer, "lost")["lost"]
		MustReturn(writer.CreateTag(ctx, "release", commit.String()))
		MustReturn(writer.Push(ctx, bkv.PushOptions{Tags: true}))
		operator := servers.CloneLazily()
		for index := range servers.URLs {
			servers.ReplaceDisk(index, "")
		}
		operator = reopenClone(servers, operator)
		expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
		expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)

		for _, reader := range cloneEachServer(servers) {
			for _, revision := range []string{"origin/main", "release"} {
				if _, err := reader.Resolve(ctx, revision); err != nil {
					t.Errorf("Resolve(%q) = %v, expected a commit", revision, err)
				} else if values := ReadAllValues(t, reader, revision); len(values) > 0 {
					t.Errorf("%s has %d keys, expected none", revision, len(values))
				}
			}
		}
		MustReturn(writer.Fetch(ctx, bkv.FetchOptions{}))
		ExpectValue(t, servers.CloneFrom(), commit.String(), "scratch", getVersion("lost"))
	})
}
