package remote_test

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const entryCopyPattern = "packs/lengths-copies-*"

// pushAcrossRival saves a push of lab whose first append fails its fsync and loses its reply. rival syncs a commit on
// branch before lab repeats that append.
func pushAcrossRival(t *testing.T, servers *Remote, branch string) (lab, rival *bkv.Repository, fault *syncFault) {
	lab, fault = cloneWithSyncFault(t, servers)
	rival = servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), rival, branch))
	CommitKey(t, rival, "rival", "value")
	fault.onFailure = func() error {
		MustReturn(rival.Sync(t.Context(), bkv.SyncOptions{}))
		return io.ErrUnexpectedEOF
	}
	fault.remainingCount.Store(1)
	SaveNewCommit(t, lab, "failed")
	return lab, rival, fault
}

func TestPushOfARivalSurvivesAFailedSyncWithALostReply(t *testing.T) {
	for _, branch := range []string{"main", "rival"} {
		t.Run(branch, func(t *testing.T) {
			servers := StartLocal(t, 1)
			lab, rival, fault := pushAcrossRival(t, servers, branch)
			fault.evictPages()
			reader := servers.CloneFrom()
			ExpectValue(t, reader, "origin/"+branch, "rival", "value")
			MustReturn(rival.Fetch(t.Context(), bkv.FetchOptions{}))
			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			MustReturn(servers.CloneFrom().VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}))
		})
	}
}

func TestFailedSyncOfAnyAppendLosesNothingIfAnotherEntryPrecedesItsRepetition(t *testing.T) {
	t.Parallel()
	separateCopies := func(fault *syncFault) error {
		barrier := lengthlog.Entry{Kind: lengthlog.KindBarrier, Nonce: lengthlog.ID{1}}
		file := MustReturn(os.OpenFile(fault.path, os.O_WRONLY|os.O_APPEND, 0)) // EditFile would race with concurrent reads
		MustReturn(file.Write(MustReturn(barrier.Encode())))
		MustSucceed(file.Close())
		return io.ErrUnexpectedEOF
	}
	forEachFailureOfAppend(t, separateCopies, func(t *testing.T, servers *Remote, lab *bkv.Repository, fault *syncFault, err error) {
		MustSucceed(err)
		if err := verifyAfterEviction(t, servers, lab, fault); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAdjacentRepetitionStoresNoEntryCopy(t *testing.T) {
	servers := StartLocal(t, 1)
	lab, fault := cloneWithSyncFault(t, servers)
	fault.onFailure = func() error { return io.ErrUnexpectedEOF }
	fault.remainingCount.Store(1)
	SaveNewCommit(t, lab, "failed")
	if paths := servers.GlobFiles(0, entryCopyPattern); len(paths) > 0 {
		t.Errorf("the push has stored %v", paths)
	}
}

// An earlier release reads no copies, like this one while their file is absent.
func TestRecordThatWasHealedWithoutEntryCopiesStaysInService(t *testing.T) {
	servers := StartLocal(t, 1)
	lab, _, fault := pushAcrossRival(t, servers, "main")
	fault.evictPages()
	path := servers.GlobFiles(0, entryCopyPattern)[0]
	MustSucceed(os.Rename(path, path+"-hidden"))
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	CommitKey(t, lab, "last", "value")
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	MustSucceed(os.Rename(path+"-hidden", path))

	if result, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); err != nil {
		t.Fatalf("verify returned %+v, %v", result, err)
	}
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	for _, checkpoint := range servers.GlobFiles(0, "buckets/checkpoint*") {
		MustSucceed(os.Remove(checkpoint))
	}
	ExpectValue(t, servers.CloneFrom(), "origin/main", "last", "value")
}

func TestEntryCopyDoesNotApplyToARestoredRecord(t *testing.T) {
	servers := StartLocal(t, 1)
	_, _, fault := pushAcrossRival(t, servers, "rival")
	fault.evictPages()
	EditFile(fault.path, func(data []byte) []byte { return data[:fault.end] })
	MustSucceed(os.RemoveAll(servers.Roots[0] + "/buckets"))
	tables, _ := servers.ReplayRecord(0)
	ExpectRevision(t, servers.CloneFrom(), "origin/main", tables.Refs["heads/main"].Head)
}

func TestKnownIssueFailedSyncOfAKilledWriterBreaksALaterPush(t *testing.T) {
	servers := StartLocal(t, 1)
	lab, fault := cloneWithSyncFault(t, servers)
	rival := servers.CloneFrom()
	CommitKey(t, lab, "failed", "value")
	ctx, kill := context.WithCancel(t.Context())
	fault.onFailure = func() error {
		kill()
		return io.ErrUnexpectedEOF
	}
	fault.remainingCount.Store(1)
	if _, err := lab.Push(ctx, bkv.PushOptions{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the push returned %v, expected %v", err, context.Canceled)
	}
	MustSucceed(SwitchTo(t.Context(), rival, "rival"))
	knownissue.ExpectFailure(t, "KB14", "the remote has problems", verifyAfterEviction(t, servers, rival, fault))
}
