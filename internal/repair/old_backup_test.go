package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRestoreOfAnOldBackupLeavesTheOtherServerInService(t *testing.T) {
	for _, laterPushCount := range []int{1, 20} {
		t.Run(fmt.Sprint(laterPushCount, " later pushes"), func(t *testing.T) {
			servers := startStrictRemote(t, 2)
			servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil } // it would hold the lease
			lab := servers.CloneFrom()
			PushCommits(t, lab, "saved", 2, 1)
			servers.Servers[1].IsDown.Store(true)
			PushPartially(t, lab, "partial")
			servers.Servers[1].IsDown.Store(false)
			backup := servers.BackUp(0)
			PushCommits(t, lab, "later", laterPushCount, 1) // the second server gets the partial push only as an ancestor
			for index := range servers.Roots {
				servers.ReplaceDisk(index, "")
				ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			}

			servers.ReplaceDisk(0, backup)
			if health := servers.GetHealth(1); health == bkv.ServerLost {
				t.Errorf("the health of the intact server is %q", health)
			}
			PushPartially(t, lab, "after")
			servers.RunMaintenanceStep()
			servers.ExpectIntact(lab)
		})
	}
}

// The copy has the commit of the later push, but not on that branch.
func TestRehearsedRestoreThatLacksAFastForwardDoesNotOutrankTheIntactServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	SaveNewCommit(t, lab, "second")
	restoreBackups := servers.TakeBackups()
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	rehearsed := servers.BackUp(0)
	restoreBackups()
	MustSucceed(SwitchTo(ctx, lab, "main"))
	MustReturn(lab.Merge(ctx, []string{"lab"}, bkv.MergeOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ReplaceDisk(0, rehearsed)

	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("the health of the restored server is %q, expected %q", health, bkv.ServerLost)
	}
}

// restoreWithLateSeal restores the first server to before both disks were replaced, and appends a seal from before that
// restore. The backup's record ends with at least barrierByteCount bytes of barriers.
func restoreWithLateSeal(t *testing.T, barrierByteCount int) (*Remote, *bkv.Repository) {
	servers := startStrictRemote(t, 2)
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil } // it would hold the lease
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "saved")
	servers.EditFiles(0, "lengths", func(data []byte) []byte {
		for end := len(data) + barrierByteCount; len(data) < end; {
			barrier := lengthlog.Entry{Kind: lengthlog.KindBarrier, Nonce: lengthlog.ID{2, byte(len(data)), byte(len(data) >> 8)}}
			data = append(data, MustReturn(barrier.Encode())...)
		}
		return data
	})
	backup := servers.BackUp(0)
	for index := range servers.Roots {
		servers.ReplaceDisk(index, "")
		ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	}
	_, summary := servers.ReplayRecord(0)
	lateSeal := lengthlog.Entry{Kind: lengthlog.KindSeal, Nonce: lengthlog.ID{1}, Epoch: summary.Position.Epoch, Durable: summary.Position}

	servers.ReplaceDisk(0, backup)
	servers.EditFiles(0, "lengths", func(data []byte) []byte { return append(data, MustReturn(lateSeal.Encode())...) })
	return servers, lab
}

func TestLateEntryOnAnOldBackupLeavesTheOtherServerInService(t *testing.T) { checkLateEntry(t, 0) }

func TestLateEntryOnALongerBackupLeavesTheOtherServerInService(t *testing.T) {
	checkLateEntry(t, 1<<16)
}

// The zeros may have been a push, so the records do not show that the other server has every head.
func TestLateEntryBehindUnconfirmedZerosTakesTheOtherServerOutOfService(t *testing.T) {
	servers, _ := restoreWithLateSeal(t, 1<<16)
	servers.EditFiles(0, "lengths", ZeroMiddle)
	if health := servers.GetHealth(1); health != bkv.ServerLost {
		t.Errorf("the health is %q, expected %q", health, bkv.ServerLost)
	}
}

func checkLateEntry(t *testing.T, barrierByteCount int) {
	servers, lab := restoreWithLateSeal(t, barrierByteCount)
	if health := servers.GetHealth(1); health == bkv.ServerLost {
		t.Fatalf("the health of the intact server is %q", health)
	}
	PushPartially(t, lab, "after")
	servers.RunMaintenanceStep()
	servers.ExpectIntact(lab)
}
