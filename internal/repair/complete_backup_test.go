package repair_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// restoreAtNewURL returns a copy of the server at index, with the marker of a restore.
func restoreAtNewURL(servers *Remote, index int) string {
	backup := servers.BackUp(index)
	MustSucceed(os.Mkdir(filepath.Join(backup, "packs", "restored"), 0o755))
	return backup
}

func TestRehearsedRestoreOfBothServersRetiresNeither(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	spare := restoreAtNewURL(servers, 0)
	ExpectRepair(t, servers.CloneFrom(spare, restoreAtNewURL(servers, 1)), bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "second")
	servers.ReplaceDisk(0, spare)
	_, _ = lab.Sync(t.Context(), bkv.SyncOptions{}) // it reports the loss
	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err != nil {
		t.Fatal(err)
	}
	SaveNewCommit(t, lab, "last")
}

func TestRepairAdmitsACompleteBackupAfterARollbackHasDeletedItsMarker(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], restoreAtNewURL(servers, 1)))
	session := MustReturn(OpenSession(lab, bkv.DefaultRemote))
	MustSucceed(session.Load(t.Context(), lengthlog.Selection{}))
	MustSucceed(session.Members[1].RetainRestoredPacks(t.Context()))
	session.Close()
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectRetired(t, missed, lab)
}

func TestKnownIssueRestoreOfBothServersDoesNotRetireTheMovedOne(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	servers.ReplaceDisk(0, restoreAtNewURL(servers, 0))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], restoreAtNewURL(servers, 1)))
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	_, _ = missed.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it should report the retired server
	CommitKey(t, missed, "second", "value")
	var failure error
	if _, err := missed.Push(t.Context(), bkv.PushOptions{}); err == nil {
		failure = errors.New("a push is saved on the replaced server")
	}
	knownissue.ExpectFailure(t, "PR5", "saved on the replaced server", failure)
}

func TestKnownIssueAdmissionOfAnUnmarkedCopyDoesNotRetireTheOriginal(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], servers.BackUp(1)))
	ExpectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
	_, _ = missed.Sync(t.Context(), bkv.SyncOptions{}) // it should report the retired server
	CommitKey(t, lab, "second", "value")
	_, failure := lab.Push(t.Context(), bkv.PushOptions{})
	knownissue.ExpectFailure(t, "MV1", "marked as stale", failure)
}

func TestKnownIssueRehearsalThatHealsASpareRetiresTheIntactServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	older := restoreAtNewURL(servers, 0)
	SaveNewCommit(t, lab, "second")
	SaveNewCommit(t, lab, "third")
	newer, operator := restoreAtNewURL(servers, 1), servers.CloneFrom()
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, older, newer))
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "fourth")
	servers.ReplaceDisk(1, newer)
	_, _ = lab.Sync(t.Context(), bkv.SyncOptions{}) // it reports the loss
	_, failure := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
	knownissue.ExpectFailure(t, "YQ6", "has lost data", failure)
	ExpectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
	servers.ExpectIntact(lab)
}
