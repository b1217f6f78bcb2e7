package recovery_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// measurePushAfterPartialPushes returns the bytes that a push of one key sends after a partial push of four values. If isAdmitted is set,
// the second server is admitted in between, which begins an epoch.
func measurePushAfterPartialPushes(t *testing.T, isAdmitted bool) int64 {
	ctx, servers := t.Context(), newRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	servers.ReplaceDisk(1, "")
	PushPartially(t, lab, "backlog")
	if isAdmitted {
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)
	}
	CommitKey(t, lab, "result", "1")
	result, err := lab.Push(ctx, bkv.PushOptions{})
	if !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("Push = %v, expected ErrPartial", err)
	}
	return result.DataBytes
}

func TestKnownIssueNewEpochMakesALabResendItsPartialPushes(t *testing.T) {
	t.Parallel()
	if byteCount := measurePushAfterPartialPushes(t, false); byteCount > UnsavedValueSize {
		t.Fatalf("without a new epoch, the push has sent %d bytes, expected at most %d", byteCount, UnsavedValueSize)
	}
	var failure error
	if byteCount := measurePushAfterPartialPushes(t, true); byteCount > UnsavedValueSize {
		failure = fmt.Errorf("the push of one key has sent %d bytes", byteCount)
	}
	knownissue.ExpectFailure(t, "of a resent backlog", "has sent", failure)
}

func TestNewBranchFromAHeadThatWasPushedBackIsSavedAfterAnAcceptedLoss(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	analyst := servers.CloneFrom()
	commits := pushVersions(t, analyst, "first", "gap", "last")
	corruptObject(servers, commits["gap"], 0, 1)
	acceptLoss(servers)
	analyst = servers.CloneFrom()
	restoreBackups := servers.TakeBackups()
	SaveNewCommit(t, analyst, "seen")
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(ctx, lab, "lab", "main"))
	CommitKey(t, lab, "result", "1")
	SaveNewCommit(t, analyst, "unseen")
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	analyst, lab = reopenClone(servers, analyst), reopenClone(servers, lab)
	MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))

	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	ExpectValue(t, servers.CloneLazily(), "origin/lab", "result", "1")
}
