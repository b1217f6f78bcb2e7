package losstest

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestLostCommitOfTheOtherParentHidesNoDiscardedHead(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	analyst := servers.CloneFrom()
	pushVersions(t, analyst, "first")
	lab := cloneOnOwnBranch(t, servers, false)
	MustSucceed(SwitchTo(ctx, analyst, "side"))
	CommitKey(t, analyst, "side", "value")
	MustSucceed(SwitchTo(ctx, analyst, "work", "main"))
	commits := pushVersions(t, analyst, "second", "third", "fourth", "fifth")
	MustReturn(analyst.Merge(ctx, []string{"side"}, bkv.MergeOptions{})) // work reaches the root without the lost commit
	ExpectPush(t, analyst, bkv.PushSaved, nil)

	MustReturn(lab.Switch(ctx, "main"))
	CommitKey(t, lab, "result", getVersion("result"))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	MustReturn(lab.Switch(ctx, "lab"))
	MustReturn(analyst.Switch(ctx, "main"))
	MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
	MustReturn(analyst.Merge(ctx, []string{"work"}, bkv.MergeOptions{}))
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	corruptObject(servers, MustReturn(analyst.ReadCommit(ctx, "main")).Tree, 0, 1)
	corruptVersion(servers, "result", 0, 1)
	corruptObject(servers, commits["fourth"], 0, 1)
	acceptLoss(servers)

	var failure error
	if _, err := lab.Sync(ctx, bkv.SyncOptions{}); err == nil {
		failure = errors.New("the sync succeeds, but no branch has the saved head")
	}
	reader := servers.CloneLazily()
	for _, branch := range MustReturn(reader.ListRemote(ctx, "")).Branches {
		if ReadAllValues(t, reader, branch.Commit.String())["result"] != "" {
			failure = nil
		}
	}
	if failure != nil {
		t.Error(failure)
	}
}
