package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// repairAsEarlierRelease runs a repair in lab, and deletes its epoch markers, which releases 0.2 and 0.3 do not create.
func repairAsEarlierRelease(servers *Remote, lab *bkv.Repository) {
	listMarkers := func() (paths []string) {
		for index := range servers.Roots {
			paths = append(paths, servers.GlobFiles(index, "packs/epochs/*")...)
		}
		return paths
	}
	previousMarkers := listMarkers()
	ExpectRepair(servers.T, lab, bkv.RepairOptions{Quick: true, Admit: true}, nil) // they ignore admissions
	for _, path := range listMarkers() {
		if !slices.Contains(previousMarkers, path) {
			MustSucceed(os.Remove(path))
		}
	}
}

func TestKnownIssueEarlierReleaseHealsARetiredServerWithoutDerivedFiles(t *testing.T) {
	// checkRetired returns an error if an earlier release saves pushes without the replacement. afterDeletion precedes its step.
	checkRetired := func(t *testing.T, afterDeletion func(lab *bkv.Repository)) error {
		servers := StartWithSmallPacks(t, 2)
		lab := servers.CloneFrom()
		missed, _ := replaceSecondServer(servers, lab)
		MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))
		afterDeletion(lab)
		if !isEarlierHealingBlocked(servers.Roots[0]) {
			repairAsEarlierRelease(servers, missed)
		}
		// Releases 0.2 and 0.3 save pushes on a server that is in service and has the position that the other has recorded.
		_, other := servers.ReplayRecord(0)
		if _, retired := servers.ReplayRecord(1); !retired.IsStale() && retired.Position.Compare(other.Peer) >= 0 {
			return errors.New("the pushes of the earlier release are saved on the retired server")
		}
		return nil
	}
	t.Run("after a maintenance step", func(t *testing.T) {
		MustSucceed(checkRetired(t, func(lab *bkv.Repository) { MustSucceed(RunMaintenanceStep(t.Context(), lab)) }))
	})
	t.Run("before a maintenance step", func(t *testing.T) {
		knownissue.ExpectFailure(t, "TS5", "saved on the retired server", checkRetired(t, func(*bkv.Repository) {}))
	})
}

func TestKnownIssueLabReportsTheLostEpochsOfAnEarlierRelease(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	restoreBackups := servers.TakeBackups()
	for range 3 {
		repairAsEarlierRelease(servers, createEmptyClone(servers))
	}
	SaveNewCommit(t, lab, "second")
	restoreBackups()
	operator := servers.CloneLazily()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)

	_, failure := lab.Sync(t.Context(), bkv.SyncOptions{})
	if _, summary := servers.ReplayRecord(0); errors.Is(failure, bkv.ErrCorrupt) && summary.IsStale() {
		failure = fmt.Errorf("the sync has flagged the repaired server: %w", failure)
	}
	knownissue.ExpectFailure(t, "TO1", "has flagged the repaired server", failure)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
}

// The files are those of a rehearsed restore of the second server that lacks a saved head. That server must leave service.
func TestKnownIssueOldBackupWithALostPushTakesTheOtherServerOutOfService(t *testing.T) {
	servers := startStrictRemote(t, 2)
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil } // it would hold the lease
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "saved")
	other := servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), other, "other"))
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, other, "partial")
	servers.Servers[1].IsDown.Store(false)
	backup := servers.BackUp(0)
	for index := range servers.Roots {
		servers.ReplaceDisk(index, "")
		ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	}

	servers.ReplaceDisk(0, backup)
	var failure error
	if health := servers.GetHealth(1); health == bkv.ServerLost {
		failure = fmt.Errorf("the health of the intact server is %s", health)
	}
	knownissue.ExpectFailure(t, "UO7", "the health of the intact server", failure)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "after")
	servers.ExpectIntact(lab)
}

func TestKnownIssueRestoreToBeforeAReplacementReturnsTheRetiredServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, backup := servers.CloneFrom(), servers.BackUp(0)
	replaceSecondServer(servers, lab)
	servers.ReplaceDisk(0, backup)
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
	missed := servers.CloneFrom()
	CommitKey(t, missed, "second", "value")
	var failure error
	if _, err := missed.Push(t.Context(), bkv.PushOptions{}); err == nil {
		failure = errors.New("a push is saved on the retired server")
	}
	knownissue.ExpectFailure(t, "UI1", "saved on the retired server", failure)
}
