package repair_test

import (
	"fmt"
	"os"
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

func TestRoutineScrubReportsNoMissingCommitThatNoRefNeeds(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	writer := servers.CloneFrom()
	commits := pushVersions(t, writer, "intact", "lost", "later")
	corruptVersion(servers, "lost", 0)
	corruptVersion(servers, "later", 0)
	acceptLoss(servers)
	ExpectRevision(t, servers.CloneLazily(), "main", commits["intact"])
	cursorPaths := servers.GlobFiles(0, "*/*/scrub*")
	if len(cursorPaths) == 0 {
		t.Fatal("the server has no scrub cursor")
	}
	for _, path := range cursorPaths { // the next pass finds the discarded commits again
		MustSucceed(os.Remove(path))
	}

	servers.RunMaintenanceStep()
	statuses, err := bkv.GetRemoteStatus(t.Context(), servers.URLs, servers.Options.Remote)
	if err != nil || statuses[0].MissingCommitCount > 0 || statuses[0].LastScrubTime.IsZero() {
		t.Errorf("remote status = %+v, %v; expected a complete scrub without missing commits", statuses, err)
	}
}
