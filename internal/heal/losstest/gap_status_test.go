package losstest

import (
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestStatusIsSavedAfterTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := cloneOnOwnBranch(t, servers, false)
	commits := pushVersions(t, writer, "second", "third", "fourth", "fifth")
	corruptObject(servers, commits["third"], 0, 1)
	acceptLoss(servers)

	_, _ = lab.Fetch(ctx, bkv.FetchOptions{}) // It cannot fetch main.
	CommitKey(t, lab, "lab/key", "second")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	if status := MustReturn(lab.GetStatus(ctx, "")); !status.IsSaved {
		t.Errorf("the branch is reported as not saved, with the lost servers %v", status.LostServers)
	}
}

func TestRoutineScrubReportsNoMissingCommitThatNoRefNeeds(t *testing.T) {
	servers := startRemote(t, 1)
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

func TestRestoringOneDiscardedCommitMakesNoOtherOneNeeded(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	pushVersions(t, servers.CloneFrom(), "intact")
	lab, other := servers.CloneFrom(), servers.CloneFrom()
	for name, clone := range map[string]*bkv.Repository{"lab": lab, "other": other} {
		MustSucceed(SwitchTo(ctx, clone, name))
		pushVersions(t, clone, name+" lost", name+" later")
		corruptVersion(servers, name+" lost", 0)
		corruptVersion(servers, name+" later", 0)
	}
	acceptLoss(servers)

	lab = reopenClone(servers, lab)
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	ExpectValue(t, servers.CloneFrom(), "origin/lab", "scratch", getVersion("lab later"))
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[0]; status.Health != bkv.ServerHealthy || status.MissingCommitCount > 0 {
		t.Errorf("status = %+v, expected a healthy server without missing commits", status)
	}
}

func TestStatusOfAnUnsavedHistoryCrossesAGap(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), StartOnHTTP(t, 2).UseSmallPacks()
		writer := servers.CloneFrom()
		corruptObject(servers, pushVersions(t, writer, "first", "lost", "third")["lost"], 0, 1)
		acceptLoss(servers)
		lab := servers.NewClone(t, isLazy)
		oldest := CollectItems(lab.Log(ctx, "main"))[1].Time
		MustSucceed(lab.AddRemote(ctx, "other", t.TempDir()))
		if status, err := lab.GetStatus(ctx, "other"); err != nil || status.IsSaved || !status.OldestUnsavedAt.Equal(oldest) {
			t.Errorf("status = %+v, %v; expected an unsaved history since %v", status.SaveStatus, err, oldest)
		}
	})
}
