package recovery_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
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
