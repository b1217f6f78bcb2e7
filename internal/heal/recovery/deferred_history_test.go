package recovery_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tracking"
)

func TestStepOfALazyLabRestoresItsHeadAboveDeferredHistory(t *testing.T) {
	for _, isBranchInBackup := range []bool{true, false} {
		t.Run(fmt.Sprint("isBranchInBackup=", isBranchInBackup), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			ctx, analyst := t.Context(), servers.CloneFrom()
			PushLongHistory(t, analyst)
			lab := servers.CloneLazily()
			MustSucceed(SwitchTo(ctx, lab, "lab/1", "main"))
			if isBranchInBackup {
				SaveNewCommit(t, lab, "before")
			}
			backups := []string{servers.BackUp(0), servers.BackUp(1)}
			SaveNewCommit(t, lab, "first")
			head := SaveNewCommit(t, lab, "second")
			if GetStore(lab).Graph.Contains(head) {
				t.Fatal("the lab has deferred no history")
			}
			for index, backup := range backups {
				restoreDisk(servers, index, backup)
			}
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)

			MustSucceed(RunMaintenanceStep(ctx, lab))
			for index := range backups {
				if health := servers.GetHealth(index); health == bkv.ServerLost {
					t.Errorf("server %d is %s after the lab's step, expected it in service", index, health)
				}
			}
			ExpectRevision(t, servers.CloneFrom(), "origin/lab/1", head)
			servers.ExpectOnEachServer(lab, "lab/1")
		})
	}
}

func TestLazyCloneSyncsALostBranchOnceItsValuesAreBack(t *testing.T) {
	t.Parallel()
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		ctx, writer := t.Context(), servers.CloneFrom()
		first := SaveNewCommit(t, writer, "first")
		restoreBackups := servers.TakeBackups()
		commit := pushVersions(t, writer, "result")["result"]
		analyst := servers.CloneLazily()
		MustReturn(analyst.Push(ctx, bkv.PushOptions{Branches: []string{"main:approved"}}))
		MustSucceed(SwitchTo(ctx, analyst, "other", first.String()))
		restoreBackups()
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
		analyst, writer = reopenClone(servers, analyst), reopenClone(servers, writer)
		if _, err := analyst.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Fatalf("the first sync returned %v, expected it to report the lost commit", err)
		}
		MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
		SaveNewCommit(t, writer, "later")

		MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
		ExpectRevision(t, servers.CloneLazily(), "origin/approved", commit)
		if heads := MustReturn(tracking.ListIncompleteHeads(GetStore(analyst).Local, bkv.DefaultRemote)); len(heads) > 0 {
			t.Errorf("the clone still has the incomplete heads %v", heads)
		}
	})
}
