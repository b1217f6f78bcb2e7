package repair_test

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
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

// lossMarkerRecorder records the creation of remote.UnrepairedLossMarker, which stays if the step then times out.
type lossMarkerRecorder struct {
	transport.Transport
	isCreated *atomic.Bool
}

func (r lossMarkerRecorder) Mkdir(ctx context.Context, path string) error {
	r.isCreated.CompareAndSwap(false, path == string(remote.UnrepairedLossMarker))
	return r.Transport.Mkdir(ctx, path)
}

func TestRestoringOneDiscardedCommitMakesNoOtherOneNeeded(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 1)
	pushVersions(t, servers.CloneFrom(), "intact")
	var hasReportedLoss atomic.Bool
	lab, other := servers.CloneFrom(), servers.CloneFrom()
	for name, clone := range map[string]*bkv.Repository{"lab": lab, "other": other} {
		MustSucceed(SwitchTo(ctx, clone, name))
		pushVersions(t, clone, name+" lost", name+" later")
		corruptVersion(servers, name+" lost", 0)
		corruptVersion(servers, name+" later", 0)
	}
	acceptLoss(servers)

	lab = reopenClone(servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return lossMarkerRecorder{server, &hasReportedLoss}
	}), lab)
	sliceCount := len(servers.ListSlices(0))
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	if len(servers.ListSlices(0)) == sliceCount || hasReportedLoss.Load() {
		t.Errorf("hasReportedLoss = %t, expected maintenance to restore a commit without reporting a loss", hasReportedLoss.Load())
	}
}

func TestStatusOfAnUnsavedHistoryCrossesAGap(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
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
