package repair_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssuePushOfALazyCloneNeedsALostTreeNode(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	commits := pushVersions(t, servers.CloneFrom(), "first", "incomplete")
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	CommitKey(t, lab, "later", "value") // this downloads the root node, but no value
	lab = loseRootNode(t, servers, lab, commits["incomplete"])
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))

	expectProblemOfLostNode(t, servers)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectIdleRepair(servers)
}

func expectProblemOfLostNode(t *testing.T, servers *Remote) {
	var failure error
	if problems := listUnacceptedProblems(servers); len(problems) > 0 {
		failure = fmt.Errorf("the remote has the problems %+v", problems)
	}
	knownissue.ExpectFailure(t, "UG20", "missing object", failure)
}

// loseInheritedLeaf accepts the loss of a leaf that the head has from its parent. It returns a full clone that has the leaf.
func loseInheritedLeaf(t *testing.T, servers *Remote) *bkv.Repository {
	writer := servers.CloneFrom()
	commit := CommitKeys(t, writer, "archive", 0, 2000)
	pushVersions(t, writer, "later")
	var nodes []bkv.Hash
	MustSucceed(remote.WalkCommit(t.Context(), GetStore(writer), commit, func(hash object.Hash, kind object.Kind) error {
		if kind == object.KindNode {
			nodes = append(nodes, hash)
		}
		return nil
	}))
	corruptObject(servers, nodes[len(nodes)/2], 0) // a leaf that the later commit keeps
	acceptLoss(servers)
	return reopenClone(servers, writer)
}

func overwriteArchive(t *testing.T, lab *bkv.Repository) error {
	ctx := t.Context()
	err := lab.Update(ctx, func(batch *bkv.Batch) (err error) {
		for index := 0; err == nil && index < 2000; index++ {
			err = batch.PutBytes(GetTestKey("archive", index), []byte("new"))
		}
		return err
	})
	if err == nil {
		_, err = lab.Commit(ctx, "Write every key again")
	}
	return err
}

func TestKnownIssuePushReplacesAnInheritedLostTreeNode(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := loseInheritedLeaf(t, servers)
	MustSucceed(overwriteArchive(t, lab))
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	expectProblemOfLostNode(t, servers)
}

func TestKnownIssueKeyInALostTreeNodeCannotBeWritten(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	loseInheritedLeaf(t, servers)
	knownissue.ExpectFailure(t, "UG21", "its loss has been accepted", overwriteArchive(t, servers.CloneFrom()))
}

func TestKnownIssueCommitThatWasPushedAfterALossIsNotMergedAcrossItsGap(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 1)
	follower, _ := loseMergeOfLab(t, servers, false)
	CommitKey(t, follower, "note", "text")
	MustSucceed(SwitchTo(ctx, follower, "backup"))
	ExpectPush(t, follower, bkv.PushSaved, nil)
	MustReturn(follower.Switch(ctx, "main"))
	_, err := follower.Sync(ctx, bkv.SyncOptions{})
	knownissue.ExpectFailure(t, "UG22", "merge base", err)
}
