package losstest

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairsRestoreTheCommitsThatLazyClonesMadeAlternately(t *testing.T) {
	const commitCount = 4
	for _, syncsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("syncsFirst=", syncsFirst), func(t *testing.T) {
			servers := startRemote(t, 2)
			ctx, operator := t.Context(), servers.CloneFrom()
			SaveNewCommit(t, operator, "root")
			labs := []*bkv.Repository{servers.CloneLazily(), servers.CloneLazily()}
			restoreBackups := servers.TakeBackups()
			for index := range commitCount {
				MustReturn(labs[index%2].Sync(ctx, bkv.SyncOptions{}))
				commitVersions(t, labs[index%2], fmt.Sprint(index))
				MustReturn(labs[index%2].Sync(ctx, bkv.SyncOptions{}))
			}
			expected := ReadAllValues(t, servers.CloneFrom(), "main")
			restoreBackups()
			for index, lab := range labs { // a handle caches the slices that it has read
				labs[index] = MustReturn(bkv.Open(filepath.Dir(GetStoreDirectory(lab)), servers.Options))
				t.Cleanup(func() { MustSucceed(labs[index].Close()) })
			}
			expectRepair(t, operator, bkv.RepairOptions{}, nil)
			for index := 0; syncsFirst && index < len(labs); index++ {
				if _, err := labs[index].Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
					t.Fatalf("sync in lab %d = %v, expected ErrCorrupt", index, err)
				}
			}

			// Each repair stores all that its clone has, so one in each clone suffices.
			for index, expectedErr := range []error{bkv.ErrCorrupt, nil, nil, nil} {
				expectRepair(t, labs[index%2], bkv.RepairOptions{}, expectedErr)
			}
			expectValues(servers, "main", expected)
			for _, lab := range labs {
				MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
				servers.ExpectIntact(lab)
			}
		})
	}
}

func TestRepairRestoresALostFastForwardToACommitOfAnotherBranch(t *testing.T) {
	servers := startRemote(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "root")
	other := servers.CloneFrom()
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	head := SaveNewCommit(t, lab, "lab")
	restoreBackups, analyst := servers.TakeBackups(), servers.CloneFrom()
	MustReturn(analyst.Merge(ctx, []string{"origin/lab"}, bkv.MergeOptions{}))
	MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	SaveNewCommit(t, other, "other")

	if result := expectRepair(t, analyst, bkv.RepairOptions{}, nil); result.Servers[0].MovedRefCount != 1 {
		t.Errorf("the repair has moved %d refs, expected 1", result.Servers[0].MovedRefCount)
	}
	servers.ExpectHeads(0, map[string]bkv.Hash{fmt.Sprintf("recovered/main-%.8s", head): head})
}

func TestEveryCloneKeepsAServerOutOfServiceForAHeadThatOneCloneKnows(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("acceptsLoss=", acceptsLoss), func(t *testing.T) {
			servers := startRemote(t, 2)
			other := servers.CloneFrom()
			SaveNewCommit(t, other, "root")
			restoreBackups, author := servers.TakeBackups(), servers.CloneFrom()
			SaveNewCommit(t, author, "lost")
			operator := servers.CloneLazily()
			restoreBackups()
			expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)

			MustSucceed(RunMaintenanceStep(t.Context(), other))
			expectRepair(t, other, bkv.RepairOptions{}, bkv.ErrCorrupt)
			if servers.GetHealth(0) != bkv.ServerLost || servers.GetHealth(1) != bkv.ServerLost {
				t.Error("a server is in service without the saved head")
			}
			repairer := author
			if acceptsLoss {
				repairer = other
			}
			expectRepair(t, repairer, bkv.RepairOptions{AcceptLoss: acceptsLoss}, nil)
			servers.ExpectIntact(repairer)
		})
	}
}
