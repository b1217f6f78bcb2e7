package losstest

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestCloneReportsTheLossThatItsScrubHasFound(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		writer := servers.CloneFrom()
		pushVersions(t, writer, "lost")
		lab := servers.CloneLazily()
		expectLostCount := func(expected int) {
			t.Helper()
			MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
			if count := countLostServers(t, lab); count != expected {
				t.Errorf("%d servers are lost, expected %d", count, expected)
			}
		}
		corruptVersion(servers, "lost", []int{0, 1}[:len(servers.URLs)]...)

		if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("the maintenance has returned %v, expected ErrCorrupt", err)
		}
		expectLostCount(len(servers.URLs))
		expectRepair(t, writer, bkv.RepairOptions{}, nil)
		expectLostCount(0)
	})
}

func TestFindingOutlastsCommandsThatRepairNothing(t *testing.T) {
	ctx, servers := t.Context(), newRemote(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	address := readLastMove(servers, 0, "heads/main").Slice
	SaveNewCommit(t, servers.CloneFrom(), "second")
	lab, operator := servers.CloneFrom(), servers.CloneFrom()
	MustReturn(operator.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	corruptHeader(servers, 0, address)
	if _, err := lab.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); err == nil {
		t.Fatal("verify has missed the corrupt header")
	}
	expectLostCount := func(command string, expected int) {
		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		if count := countLostServers(t, lab); count != expected {
			t.Errorf("after %s, %d servers are lost, expected %d", command, count, expected)
		}
	}

	MustReturn(operator.Sync(ctx, bkv.SyncOptions{}))
	expectLostCount("a sync of another clone", 1)
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.Roots[0]))
	expectLostCount("set-url", 1)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	expectLostCount("the repair", 0)
}

// findCorruptHeader lets a lab verify a server whose slice header is corrupted after a backup and a repair. hasFinding syncs that lab.
func findCorruptHeader(t *testing.T) (servers *Remote, restoreBackups func(...int), hasFinding func() bool) {
	ctx, servers := t.Context(), newRemote(t, 1)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	address := readLastMove(servers, 0, "heads/main").Slice
	SaveNewCommit(t, lab, "second")
	restoreBackups = servers.TakeBackups()
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	corruptHeader(servers, 0, address)
	if _, err := lab.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); err == nil {
		t.Fatal("verify has missed the corrupt header")
	}
	return servers, restoreBackups, func() bool {
		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		return countLostServers(t, lab) > 0
	}
}

func TestFindingEndsAfterARestoreToAnEarlierEpochAndARepair(t *testing.T) {
	servers, restoreBackups, hasFinding := findCorruptHeader(t)
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	if hasFinding() {
		t.Error("the finding outlasts the repair")
	}
}

func TestFindingOutlastsAQuickRepairWithoutAScrubCursor(t *testing.T) {
	servers, _, hasFinding := findCorruptHeader(t)
	MustSucceed(os.Remove(servers.GlobFiles(0, "buckets/scrub")[0]))
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
	if !hasFinding() {
		t.Error("the finding has ended without a scrub")
	}
}

func TestFindingEndsAfterARepairWhoseScrubCursorIsDeleted(t *testing.T) {
	servers, _, hasFinding := findCorruptHeader(t)
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	MustSucceed(os.Remove(servers.GlobFiles(0, "buckets/scrub")[0]))
	if hasFinding() {
		t.Error("the finding outlasts the repair")
	}
}

func TestFetchWarnsOfATagThatTheNewURLLacks(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 1)
	var warningCount atomic.Int64
	servers.Options.Remote.OnWarning = func(message string) {
		warningCount.Add(int64(strings.Count(message, "tag release was saved at an earlier URL")))
	}
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(0)
	MustReturn(lab.CreateTag(ctx, "release", "main"))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, backup))

	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	if count := warningCount.Load(); count != 1 {
		t.Errorf("%d warnings name the tag, expected that of the first fetch", count)
	}
}
