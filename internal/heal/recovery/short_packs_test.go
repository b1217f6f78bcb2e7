package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestAppendOfAKilledPushDoesNotHideAShortPack(t *testing.T) {
	servers := startRemote(t, 1)
	var isArmed, isKilled atomic.Bool
	lab := withWriteHook(servers, 0, func(_, path string, write func() error) error {
		if isKilled.Load() {
			return errKilled
		}
		err := write()
		if isArmed.Load() && strings.HasSuffix(path, ".data") {
			isKilled.Store(true)
		}
		return err
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(0)
	SaveNewCommit(t, lab, "second")
	operator := servers.CloneFrom()
	servers.RestoreFiles(0, backup, "packs/*.data")
	CommitRandomValues(t, lab, "killed", 4, 2000)
	isArmed.Store(true)
	if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err == nil || !isKilled.Load() {
		t.Fatalf("Push = %v, expected it to be killed after its append", err)
	}
	if _, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{Quick: true}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("a quick verify = %v, although a saved push is unreadable", err)
	}
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("the health is %s, although a saved push is unreadable", health)
	}
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(operator)
}

// forEachUnfinishedPack calls check for each file of a pack on the first server of a pair, after an uncommitted append. With
// isShort, that has followed the loss of the file's last bytes. No ref's last move names the pack.
func forEachUnfinishedPack(t *testing.T, check func(t *testing.T, servers *Remote, operator *bkv.Repository, isShort bool)) {
	for _, extension := range []string{"data", "index"} {
		for _, lostLength := range []int{0, 1, 100} {
			t.Run(fmt.Sprintf("%s lacks %d bytes", extension, lostLength), func(t *testing.T) {
				servers := startRemote(t, 2)
				SaveNewCommit(t, servers.CloneFrom(), "first")
				path := servers.GlobFiles(0, "packs/*."+extension)[0]
				operator := servers.CloneFrom()
				SaveNewCommit(t, operator, "second")
				MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				EditFile(path, func(data []byte) []byte {
					return append(data[:len(data)-lostLength], bytes.Repeat([]byte{^data[len(data)-1]}, 1000)...)
				})
				check(t, servers, operator, lostLength > 0 && extension == "data") // an index file is derived
			})
		}
	}
}

func TestQuickVerifyFindsAShortPackBehindUncommittedBytes(t *testing.T) {
	t.Parallel()
	forEachUnfinishedPack(t, func(t *testing.T, _ *Remote, operator *bkv.Repository, isShort bool) {
		var expectedErr error
		if isShort {
			expectedErr = bkv.ErrCorrupt
		}
		if _, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{Quick: true}); !errors.Is(err, expectedErr) {
			t.Errorf("VerifyRemote = %v, expected %v", err, expectedErr)
		}
	})
}

func TestRollbackKeepsTheUncommittedBytesBehindAShortPack(t *testing.T) {
	t.Parallel()
	forEachUnfinishedPack(t, func(t *testing.T, servers *Remote, operator *bkv.Repository, isShort bool) {
		before := sumFileSizes(servers.GlobFiles(0, "packs/*.data"))
		runScrub(servers)
		if after := sumFileSizes(servers.GlobFiles(0, "packs/*.data")); isShort && after != before {
			t.Errorf("the data files have %d bytes, expected the %d before the rollback", after, before)
		}
		SaveNewCommit(t, operator, "third")
		if health := servers.GetHealth(0); health != bkv.ServerHealthy {
			t.Errorf("the health is %s after maintenance, expected %s", health, bkv.ServerHealthy)
		}
		servers.ExpectIntact(operator)
	})
}

func TestQuickRepairRestoresAShortPackBehindUncommittedBytes(t *testing.T) {
	t.Parallel()
	forEachUnfinishedPack(t, func(t *testing.T, servers *Remote, operator *bkv.Repository, isShort bool) {
		result := expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
		if count := result.Servers[0].ReplacedCount; (count > 0) != isShort {
			t.Errorf("the repair has written %d slices, with isShort = %t", count, isShort)
		}
		servers.ExpectIntact(operator)
	})
}

func TestStatusIgnoresTheLostPartsOfABrokenMove(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "saved")
	earlier := servers.GlobFiles(0, "packs/*.data")
	PushPartially(t, servers.CloneFrom(servers.URLs[0]), "unsaved")
	parts := slices.DeleteFunc(servers.GlobFiles(0, "packs/*.data"), func(path string) bool { return slices.Contains(earlier, path) })
	largest := slices.MaxFunc(parts, func(a, b string) int { return int(sumFileSizes([]string{a}) - sumFileSizes([]string{b})) })
	MustSucceed(os.Remove(largest))
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Fatalf("health before the repair = %q, expected %q", health, bkv.ServerLost)
	}
	MustSucceed(RunMaintenanceStep(t.Context(), createEmptyClone(servers))) // It takes the server out of service.
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
	if health := servers.GetHealth(0); health != bkv.ServerHealthy {
		t.Errorf("health after the repair = %q, expected %q", health, bkv.ServerHealthy)
	}
}
