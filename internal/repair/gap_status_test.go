package repair_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestStatusIsSavedAfterTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := cloneOnOwnBranch(t, servers, false)
	commits := pushVersions(t, writer, "second", "third", "fourth", "fifth")
	corruptObject(servers, commits["third"], 0, 1)
	acceptLoss(servers)

	_, _ = lab.Fetch(ctx, bkv.FetchOptions{}) // It cannot fetch main.
	CommitKey(t, lab, "lab/key", "second")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	var failure error
	if status := MustReturn(lab.GetStatus(ctx, "")); !status.IsSaved {
		failure = fmt.Errorf("the branch is reported as not saved, with the lost servers %v", status.LostServers)
	}
	if failure != nil {
		t.Error(failure)
	}
}
