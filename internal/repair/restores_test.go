package repair_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

func TestMaintenanceAdmitsNoDirectoryThatIsEmptiedDuringAStep(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	restoreBackups := servers.TakeBackups()
	var remainingCount atomic.Int64
	hooked := servers.WithReadHook(1, func(path string) error {
		if path == "lengths" && remainingCount.Add(-1) == 0 {
			servers.ReplaceDisk(1, "")
		}
		return nil
	})
	for readCount := int64(1); ; readCount++ {
		remainingCount.Store(0)
		restoreBackups()
		lab := hooked.CloneFrom()
		remainingCount.Store(readCount)
		_, _ = lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
		if remainingCount.Swap(0) > 0 {
			return
		}
		_ = RunMaintenanceStep(t.Context(), lab)
		if admitted := slices.Concat(servers.GlobFiles(1, "format"), servers.GlobFiles(1, "claims")); len(admitted) > 0 {
			t.Fatalf("after read %d of the length record, the empty directory has %q", readCount, admitted)
		}
	}
}

func TestRepairsInACloneThatHasNeverFetchedChooseDifferentEpochs(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	restoreBackups, operator := servers.TakeBackups(), createEmptyClone(servers)
	ExpectRepair(t, operator, bkv.RepairOptions{Start: true}, nil)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	_, before := servers.ReplayRecord(0)
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	if _, after := servers.ReplayRecord(0); after.Position.Epoch <= before.Position.Epoch {
		t.Errorf("the second repair has chosen epoch %d, expected one after %d", after.Position.Epoch, before.Position.Epoch)
	}
}

// restoreAcrossEpochs restores a single server to before several epochs and a saved push of lab, and repairs it.
func restoreAcrossEpochs(r *Remote) (lab, operator *bkv.Repository) {
	lab = r.CloneFrom()
	SaveNewCommit(r.T, lab, "first")
	restoreBackups := r.TakeBackups()
	for range 3 {
		ExpectRepair(r.T, createEmptyClone(r), bkv.RepairOptions{}, nil)
	}
	SaveNewCommit(r.T, lab, "second")
	restoreBackups()
	operator = r.CloneLazily()
	ExpectRepair(r.T, operator, bkv.RepairOptions{}, nil)
	return lab, operator
}

func TestOneRepairSupersedesTheLostEpochsThatALabHasReported(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab, operator := restoreAcrossEpochs(servers)
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); errors.Is(err, bkv.ErrCorrupt) {
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	}
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
}

func TestLabSyncsAfterTheRepairOfARestoreAcrossEpochs(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			servers := StartWithSmallPacks(t, serverCount)
			lab, operator := restoreAcrossEpochs(servers)
			MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
			MustReturn(operator.Sync(t.Context(), bkv.SyncOptions{}))
			servers.ExpectIntact(lab)
		})
	}
}

func TestRestoreToBeforeTheReplacementOfTheOtherServerCopiesOnlyWhatIsMissing(t *testing.T) {
	const valueCount, valueSize = 20, 5000
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "large", valueCount, valueSize)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	backup := servers.BackUp(0)
	MustSucceed(os.RemoveAll(filepath.Join(backup, "buckets")))
	SaveNewCommit(t, lab, "small")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	servers.ReplaceDisk(0, backup)

	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	if size := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[0].CommittedBytes; size > valueCount*valueSize*3/2 {
		t.Errorf("the restored server has %d bytes, expected one copy of %d", size, valueCount*valueSize)
	}
	servers.ExpectIntact(lab)
}

func TestMaintenanceDoesNotReturnARetiredServerToService(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)

	_ = RunMaintenanceStep(ctx, missed) // It may report the retired server.
	CommitRandomValues(t, missed, "second", 1, 10)
	ExpectPush(t, missed, bkv.PushPartial, bkv.ErrPartial)
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[1]; status.Health == bkv.ServerLost {
		t.Errorf("the replacement is out of service: %s", status.Reason)
	}
}

func TestMaintenanceHealsAReplacementThatWasAdmittedUnderAnAlias(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab, operator := t.Context(), servers.CloneFrom(), servers.CloneLazily()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(1)
	servers.ReplaceDisk(1, "")
	alias := strings.Replace(servers.URLs[1], "127.0.0.1", "localhost", 1)
	MustSucceed(operator.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], alias))
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	SaveNewCommit(t, lab, "second")

	servers.ReplaceDisk(1, backup)
	CommitRandomValues(t, lab, "third", 1, 10)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	SaveNewCommit(t, lab, "fourth")
}

func TestLazyCloneOfOneServerIgnoresAnAcceptedLoss(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	for _, name := range []string{"lost", "second"} {
		commitVersions(t, lab, name)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	corruptVersion(servers, "lost", 0, 1)
	acceptLoss(servers)
	servers.ReplaceDisk(0, "")
	expectValues(servers, "main", ReadAllValues(t, lab, "main"))
}

func TestRemovedRemoteKeepsTheHeadsThatNoLocalBranchIncludes(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	ctx, lab := t.Context(), servers.CloneFrom()
	merged := SaveNewCommit(t, lab, "first")
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	head := SaveNewCommit(t, lab, "second")
	reader := servers.CloneFrom()

	MustSucceed(reader.RemoveRemote(ctx, bkv.DefaultRemote))
	ExpectRevision(t, reader, fmt.Sprintf("kept/origin/heads/lab-%.12s", head), head)
	for _, revision := range []string{"origin/lab", fmt.Sprintf("kept/origin/heads/main-%.12s", merged)} {
		if _, err := reader.Resolve(ctx, revision); !errors.Is(err, bkv.ErrRevisionNotFound) {
			t.Errorf("resolve %s = %v, expected ErrRevisionNotFound", revision, err)
		}
	}
}

func TestRepairDiscardsACorruptLocalObjectOnlyWhileNothingRefersToIt(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	ctx, lab, value := t.Context(), servers.CloneFrom(), getVersion("draft")
	SaveNewCommit(t, lab, "first")
	MustSucceed(SwitchTo(ctx, lab, "draft"))
	draft := CommitKey(t, lab, "draft", value)
	MustSucceed(SwitchTo(ctx, lab, "main"))
	CorruptValue(t, MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(lab), "packs/*"))), value)
	ExpectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)

	MustSucceed(GetStore(lab).UpdateRefs([]store.RefUpdate{{Name: "heads/draft"}}))
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	MustReturn(lab.Verify(ctx))
	MustSucceed(GetStore(lab).UpdateRefs([]store.RefUpdate{{Name: "heads/draft", New: draft}}))
	if _, err := lab.Verify(ctx); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("verify = %v after the object has got a ref again, expected ErrCorrupt", err)
	}
}

func TestFullDiskDoesNotBlockTheProbeOfMaintenanceAndRepair(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	var needsReserve atomic.Bool
	AdjustEnvironment(&servers.Options.Remote, func(environment *remote.Environment) {
		environment.GetProbe = func(string) remote.Probe {
			return func(context.Context, *reliable.Client) error {
				if needsReserve.Load() && len(servers.GlobFiles(0, "reserve")) > 0 {
					return transport.ErrNoSpace
				}
				needsReserve.Store(false) // the rollbacks then free space
				return nil
			}
		}
	})
	needsReserve.Store(true)
	MustReturn(createEmptyClone(servers).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	needsReserve.Store(true)
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
}
