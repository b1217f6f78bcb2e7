package heal_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
)

func TestRecoveredBranchContainsTheEarlierMarksOfItsRef(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab("main")
		author.save(1)
		other, sizes := f.newLab("main"), []int64{f.sumSizes(0, "/heads/"), f.sumSizes(1, "/heads/")}
		author.save(1)
		witnessSize := f.sumSizes(0, "/witness-")
		author.save(1)
		for index := range f.Servers { // Without the mark of that push, the next one does not supersede the previous one.
			MustSucceed(os.Truncate(f.listFiles(index, "/witness-")[0], witnessSize))
		}
		author.save(1)
		for index, size := range sizes {
			MustSucceed(os.Truncate(f.getRecordPath(index, "main"), size))
		}
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
		other.save(1)
		MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
		f.verify(false, nil)
		f.removeRecords("recovered/main-" + MustReturn(author.Resolve(t.Context(), "HEAD")).String()[:8])
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
	})
}

func TestAcceptedLossOfARestoredCommitHidesNoLostRecord(t *testing.T) {
	for _, directory := range []string{"/tags/", "/heads/"} {
		t.Run(directory[1:len(directory)-1], func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				author := f.newLab("main")
				f.deletePack(author.getValue(author.save(1)))
				f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
				MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
				MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
				MustReturn(author.CreateTag(t.Context(), "release", "HEAD"))
				MustReturn(author.Push(t.Context(), bkv.PushOptions{Tags: true}))
				f.verify(false, nil)
				f.removeFiles(directory)
				f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
				f.expectLostPush()
			})
		})
	}
}

func TestRepeatedUpgradeMarksTheHeadsThatAnInterruptedOneHasLeft(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.removeMarkFeature()
		f.pushTwoBranches()
		MustSucceed(newOperator(f.Remote).UpgradeRemote(t.Context(), ""))
		f.removeFiles("/" + replica.MarkPath) // The remote has the feature and no mark, as after a kill before the pass.
		MustSucceed(newOperator(f.Remote).UpgradeRemote(t.Context(), ""))
		f.removeRecords("older")
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
	})
}

func TestSecondLossOfARestoredHeadNeedsAnotherAcceptance(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		author := f.newLab("main")
		f.deletePack(author.getValue(author.save(1)))
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		sizes := []int64{MustReturn(os.Stat(f.getRecordPath(0, "main"))).Size(), MustReturn(os.Stat(f.getRecordPath(1, "main"))).Size()}
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
		for index, size := range sizes {
			MustSucceed(os.Truncate(f.getRecordPath(index, "main"), size))
		}
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
		backup := f.BackUp(1)
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		f.restore(1, backup) // It has only the first acceptance.
		f.admit(newOperator(f.Remote), nil)
		f.repair(bkv.RepairOptions{}, nil)
	})
}

// repairSecondLoss discards a head without a mark, lets its author restore it, removes that entry, and returns the error of a repair.
// afterAcceptance and afterRestore follow those steps.
func (f *fixture) repairSecondLoss(afterAcceptance, afterRestore func()) error {
	f.newLab("main").save(1)
	author, witnessSize := f.newLab("main"), f.sumSizes(0, "/witness-")
	head := author.save(1)
	for index := range f.Servers { // The mark of that push has not arrived.
		MustSucceed(os.Truncate(f.listFiles(index, "/witness-")[0], witnessSize))
	}
	f.deletePack(author.getValue(head))
	f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
	afterAcceptance()
	sizes := []int64{MustReturn(os.Stat(f.getRecordPath(0, "main"))).Size(), MustReturn(os.Stat(f.getRecordPath(1, "main"))).Size()}
	MustReturn(author.Sync(f.T.Context(), bkv.SyncOptions{}))
	afterRestore()
	for index, size := range sizes {
		MustSucceed(os.Truncate(f.getRecordPath(index, "main"), size))
	}
	_, err := newOperator(f.Remote).Repair(f.T.Context(), bkv.RepairOptions{})
	return err
}

// removeAcceptances leaves the marks that an acceptance by release 0.5 does.
func (f *fixture) removeAcceptances() { f.removeFiles("/" + replica.MarkPath) }

func TestSecondLossOfARestoredHeadWithoutAFirstMarkIsReported(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		if err := f.repairSecondLoss(func() {}, func() {}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("the repair has returned %v, expected ErrCorrupt", err)
		}
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		f.repair(bkv.RepairOptions{}, nil)
	})
}

func TestSecondLossOfAHeadThatRelease05HasDiscardedIsReportedAfterAPass(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		if err := f.repairSecondLoss(f.removeAcceptances, func() { f.repair(bkv.RepairOptions{}, nil) }); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("the repair has returned %v, expected ErrCorrupt", err)
		}
	})
}

func TestSecondLossOfAHeadThatRelease05HasDiscardedIsReportedBeforeAPass(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		expectError(t, "the repair", f.repairSecondLoss(f.removeAcceptances, func() {}), bkv.ErrCorrupt)
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		f.repair(bkv.RepairOptions{}, nil)
	})
}

func TestLossOfAPushOfADiscardedCommitThatWasNeverAHeadIsReported(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		author, restorer := f.newLab("main"), f.newLab("main")
		value := author.getValue(author.commit(1, valueSize))
		author.save(1)
		MustReturn(restorer.Fetch(t.Context(), bkv.FetchOptions{}))
		MustReturn(restorer.Merge(t.Context(), []string{"origin/main~1"}, bkv.MergeOptions{}))
		operator := f.CloneLazily() // It has both commits, and neither tree.
		f.deletePack(value)
		expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
		sizes := []int64{MustReturn(os.Stat(f.getRecordPath(0, "main"))).Size(), MustReturn(os.Stat(f.getRecordPath(1, "main"))).Size()}
		restorer.push(nil)
		for index, size := range sizes {
			MustSucceed(os.Truncate(f.getRecordPath(index, "main"), size))
		}
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
	})
}

func TestBackupRevivesNoMarkOfAnAcceptedLoss(t *testing.T) {
	for _, replacesDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("replacesDisk=", replacesDisk), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.pushTwoBranches()
				f.removeRecords("older")
				f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
				backup := f.BackUp(0)
				f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
				if replacesDisk {
					f.ReplaceDisk(1, "")
					f.admit(newOperator(f.Remote), nil)
				}
				f.restore(0, backup)
				f.admit(newOperator(f.Remote), nil)
				f.repair(bkv.RepairOptions{}, nil)
			})
		})
	}
}

func TestAcceptanceInABackupHidesNoLossOfTheRestoredHead(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab("main")
		author.save(1)
		f.removeRecords("main")
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		backup := f.BackUp(0)
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
		f.repair(bkv.RepairOptions{}, nil)
		f.removeRecords("main")
		f.restore(0, backup)
		f.admit(newOperator(f.Remote), bkv.ErrCorrupt)
	})
}

func TestCopyBackLeavesNoCopyIfANewerPushStaysLost(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab("main")
		author.save(1)
		offsite := f.newDestination(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		author.save(1)
		f.removeRecords("main")
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushUnknown, bkv.ErrCorrupt)
		f.expectLostPush()
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
		MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
		f.expectHealed()
	})
}
