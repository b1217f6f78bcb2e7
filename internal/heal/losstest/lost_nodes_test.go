package losstest

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// corruptRootNode corrupts the root of the tree of commit, which clone has, on the first server.
func corruptRootNode(servers *Remote, clone *bkv.Repository, commit bkv.Hash) {
	corruptObject(servers, MustReturn(object.ReadCommit(servers.T.Context(), GetStore(clone), commit)).Tree, 0)
}

func pushEmptyCommit(t *testing.T, clone *bkv.Repository) {
	MustSucceed(clone.Update(t.Context(), func(batch *bkv.Batch) error {
		_, err := batch.Commit(t.Context(), "Change nothing")
		return err
	}))
	ExpectPush(t, clone, bkv.PushSaved, nil)
}

func TestAcceptedLossRebuildsCommitsThatInheritALostRootNode(t *testing.T) {
	servers := startRemote(t, 1)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "intact")
	restoreBackups := servers.TakeBackups()
	pushVersions(t, writer, "lost")
	pushEmptyCommit(t, writer)
	pushEmptyCommit(t, writer)
	head := pushVersions(t, writer, "last")["last"]
	operator := servers.CloneLazily()
	for key, content := range ReadAllValues(t, writer, "main") {
		ExpectValue(t, operator, "main", key, content)
	}
	MustSucceed(GetStore(operator).Flush())
	restoreBackups(0)

	expectRepair(t, reopenClone(servers, operator), bkv.RepairOptions{AcceptLoss: true}, nil)
	ExpectRevision(t, servers.CloneFrom(), "main", head)
}

func TestAcceptedLossSelectsNoHeadThatInheritsALostRootNode(t *testing.T) {
	for _, name := range []string{"intact upload", "lost upload"} {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 1)
			writer := servers.CloneFrom()
			intact := pushVersions(t, writer, "intact")["intact"]
			restoreBackups := servers.TakeBackups()
			lost := pushVersions(t, writer, "lost")["lost"]
			pushEmptyCommit(t, servers.CloneFrom())
			pushVersions(t, servers.CloneFrom(), "last")
			operator := servers.CloneLazily()
			if name == "lost upload" {
				restoreBackups(0)
			} else {
				corruptRootNode(servers, writer, lost)
				corruptVersion(servers, "last", 0)
			}
			expectRepair(t, reopenClone(servers, operator), bkv.RepairOptions{AcceptLoss: true}, nil)
			ExpectRevision(t, servers.CloneLazily(), "main", intact)
		})
	}
}

func TestPushRewritesNoLostTreeNodeThatHidesALostValue(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	writer := servers.CloneFrom()
	commit := pushVersions(t, writer, "first", "incomplete")["incomplete"]
	lab := servers.CloneLazily()
	ExpectValue(t, lab, "main", "run/first", getVersion("run/first")) // it now has the root node
	MustSucceed(GetStore(lab).Flush())
	pushVersions(t, writer, "later")
	corruptVersion(servers, "incomplete", 0)
	corruptRootNode(servers, writer, commit)
	acceptLoss(servers)

	lab = reopenClone(servers, lab)
	sliceCount := len(servers.ListStoredSlices(0))
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	if count := len(servers.ListStoredSlices(0)) - sliceCount; count > 0 {
		t.Errorf("the sync wrote %d slices, expected none", count)
	}
	expectIdleRepair(servers)
}

// The lab has all that its discarded heads add, and the lost root node of their parent, but cannot restore that parent.
func TestFetchKeepsSeveralDiscardedHeadsThatChangeALostTreeNode(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	writer := servers.CloneFrom()
	commit := CommitKeys(t, writer, "archive", 0, 2000)
	pushVersions(t, writer, "parent")
	lab, key := servers.CloneLazily(), GetTestKey("archive", 0)
	for _, branch := range []string{"one", "two"} {
		MustSucceed(SwitchTo(ctx, lab, branch, "main"))
		CommitKey(t, lab, key, getVersion(branch))
		ExpectPush(t, lab, bkv.PushSaved, nil)
		corruptVersion(servers, branch, 0)
	}
	nodes := listAddedObjects(t, writer, commit, object.KindNode)
	for index, node := range nodes {
		if index == len(nodes)/2 || MustReturn(GetStore(lab).Has(node)) {
			corruptObject(servers, node, 0)
		}
	}
	acceptLoss(servers)

	lab = reopenClone(servers, lab)
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[0]; status.Health != bkv.ServerHealthy {
		t.Errorf("status = %+v, expected a healthy server", status)
	}
}

// The closure check of each commit needs the lost root node of its parent.
func TestOneRepairRestoresAChainOfIncompleteCommits(t *testing.T) {
	ctx, servers := t.Context(), newRemote(t, 2)
	lab := servers.CloneFrom()
	CommitKeys(t, lab, "archive", 0, 300)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	lazyLab, restoreBackups := servers.CloneLazily(), servers.TakeBackups()
	for index, keyIndex := range []int{1, 150, 150, 150, 2} {
		writer := []*bkv.Repository{lab, lab, lazyLab, lab, lab}[index]
		MustReturn(writer.Pull(ctx, bkv.PullOptions{}))
		CommitKey(t, writer, GetTestKey("archive", keyIndex), fmt.Sprint(index))
		ExpectPush(t, writer, bkv.PushSaved, nil)
	}
	operator := servers.CloneLazily()
	restoreBackups(0, 1)
	for _, clone := range []*bkv.Repository{operator, lazyLab} {
		expectRepair(t, reopenClone(servers, clone), bkv.RepairOptions{AcceptLoss: true}, nil)
	}

	expectRepair(t, reopenClone(servers, lab), bkv.RepairOptions{}, nil)
	if result, err := createEmptyClone(servers).VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); err != nil {
		t.Errorf("verify = %v with the problems %+v", err, result.Problems)
	}
}
