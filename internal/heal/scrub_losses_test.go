package heal_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/heal"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// saveOldValue returns a lab and a value of its push, which a pass of the scrub reaches only after several MiB.
func (f *fixture) saveOldValue() (author *lab, value []byte) {
	author = f.newLab("main")
	value = author.getValue(author.save(1))
	later := f.newLab("main")
	for range 6 {
		later.commit(10, 100<<10)
		later.push(nil)
	}
	return author, value
}

// beginNextPass leaves each server in a pass of the scrub that has not reached the value of saveOldValue. Each later step reads one batch.
func (f *fixture) beginNextPass() {
	f.T.Helper()
	MustReturn(newOperator(f.Remote).ConfigureRemote(f.T.Context(), "", heal.ScrubLimitSetting, "1M"))
	time.Sleep(8 * 24 * time.Hour)
	f.runSteps()
	for index := range f.Servers {
		if percent := f.readProgress(index).ScrubbedPercent; percent == 100 {
			f.T.Fatalf("server %d is in no pass", index)
		}
	}
}

// keepScrubFiles returns a function that writes the current scrub files again, as a paused step does.
func (f *fixture) keepScrubFiles() (restore func()) {
	contents := map[string][]byte{}
	for index := range f.Servers {
		path := f.GlobFiles(index, "buckets/scrub")[0]
		contents[path] = MustReturn(os.ReadFile(path))
	}
	return func() {
		for path, data := range contents {
			MustSucceed(os.WriteFile(path, data, 0o644))
		}
	}
}

func (f *fixture) loseValue(value []byte) {
	f.T.Helper()
	for index := range f.Servers {
		f.corruptValue(index, value)
	}
	_, err := newOperator(f.Remote).PerformMaintenance(f.T.Context(), bkv.MaintenanceOptions{})
	expectError(f.T, "PerformMaintenance", err, bkv.ErrCorrupt)
}

func TestQuickRepairSettlesALossOfThePreviousPass(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		author, value := f.saveOldValue()
		f.loseValue(value)
		f.beginNextPass()
		f.repair(bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
		f.beginNextPass()
		expectRepair(t, author.Repository, bkv.RepairOptions{Quick: true}, nil)
		f.expectMissingCommits(false)
		f.expectHealed()
	})
}

func TestLateWriteOfAStepHidesNoLossThatARepairHasFound(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		_, value := f.saveOldValue()
		f.beginNextPass()
		writeLate := f.keepScrubFiles()
		for index := range f.Servers {
			f.corruptValue(index, value)
		}
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
		writeLate()
		f.expectMissingCommits(true)
		f.runSteps()
		f.expectMissingCommits(true)
	})
}

func TestLateWriteOfAStepRevivesNoLossThatARepairHasSettled(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		for _, isInNextPass := range []bool{false, true} {
			t.Run(fmt.Sprint("acceptsLoss=", acceptsLoss, ",isInNextPass=", isInNextPass), func(t *testing.T) {
				runOnRemote(t, 2, func(t *testing.T, f *fixture) {
					author, value := f.saveOldValue()
					if f.loseValue(value); isInNextPass {
						f.beginNextPass()
					}
					writeLate := f.keepScrubFiles()
					if acceptsLoss {
						f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
					} else {
						expectRepair(t, author.Repository, bkv.RepairOptions{}, nil)
					}
					if writeLate(); !acceptsLoss && !isInNextPass { // Only a read shows that the listed slice is intact again.
						f.runSteps()
					}
					f.expectMissingCommits(false)
				})
			})
		}
	}
}

func TestStepRetriesASliceThatWasLostOnlyDuringAnOutage(t *testing.T) {
	for _, passCount := range []int{1, 2} {
		t.Run(fmt.Sprint("passCount=", passCount), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				_, value := f.saveOldValue()
				operator := newOperator(f.Remote)
				f.corruptValue(0, value)
				runStepWithoutPeer := func() {
					f.Servers[1].IsDown.Store(true)
					defer f.Servers[1].IsDown.Store(false)
					time.Sleep(8 * 24 * time.Hour)
					expectError(t, "the step", RunMaintenanceStep(t.Context(), operator), nil)
				}
				runStepWithoutPeer()
				if MustReturn(operator.ConfigureRemote(t.Context(), "", heal.ScrubLimitSetting, "1M")); passCount == 2 {
					operator = newOperator(f.Remote)
					runStepWithoutPeer()
				}
				if count := f.readProgress(0).MissingCommitCount; count != 1 {
					t.Fatalf("the scrub has found %d lost slices, expected 1", count)
				}
				time.Sleep(time.Hour)
				f.runSteps()
				f.expectMissingCommits(false)
				f.expectAlone(0)
			})
		})
	}
}

func TestStepRetriesALostSliceAlthoughTheScrubLimitIsUsedUp(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		_, value := f.saveOldValue()
		operator := newOperator(f.Remote)
		f.corruptValue(0, value)
		f.Servers[1].IsDown.Store(true)
		time.Sleep(8 * 24 * time.Hour)
		expectError(t, "the step", RunMaintenanceStep(t.Context(), operator), nil)
		f.Servers[1].IsDown.Store(false)
		MustReturn(operator.ConfigureRemote(t.Context(), "", heal.ScrubLimitSetting, "1"))
		if count := f.readProgress(0).MissingCommitCount; count != 1 {
			t.Fatalf("the scrub has found %d lost slices, expected 1", count)
		}
		time.Sleep(time.Hour)
		f.runSteps()
		f.expectMissingCommits(false)
		f.expectAlone(0)
	})
}

func TestCollectionRetainsTheLastCopyOfAValueWhoseSliceIsLost(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		winner, loser := f.newLab("main"), f.newLab("main")
		value := winner.getValue(winner.save(1))
		f.corruptValue(0, value)
		CommitKey(t, loser.Repository, "copy", string(value))
		ExpectPush(t, loser.Repository, bkv.PushRefused, bkv.ErrRefused)
		_, err := newOperator(f.Remote).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
		expectError(t, "PerformMaintenance", err, bkv.ErrCorrupt)
		expectAtMost(t, "the freed bytes", MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{})), 0)
		f.repair(bkv.RepairOptions{}, nil)
		f.expectHealed()
		if freedBytes := MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{})); freedBytes == 0 {
			t.Error("the collection after the repair has freed nothing")
		}
	})
}

func TestCopyRetriesALostSliceOfItsPreviousPass(t *testing.T) {
	for _, limit := range []int{0, 1 << 20} {
		for _, failingRunCount := range []int{0, 3} {
			t.Run(fmt.Sprint("limit=", limit, ",failingRunCount=", failingRunCount), func(t *testing.T) {
				runOnRemote(t, 1, func(t *testing.T, f *fixture) {
					author, value := f.saveOldValue()
					destination := f.newDestination(1)
					f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
					f.corruptValue(0, value)
					destination.corruptValue(0, value)
					time.Sleep(8 * 24 * time.Hour)
					f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrCorrupt)
					destination.setScrubLimit(limit)
					time.Sleep(8 * 24 * time.Hour) // The next pass is then due.
					for range failingRunCount {
						f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrCorrupt)
					}
					expectRepair(t, author.Repository, bkv.RepairOptions{}, nil)
					f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
					destination.expectMissingCommits(false)
					destination.expectHealed()
				})
			})
		}
	}
}

func TestCollectionRetainsTheLastCopyOfAValueThatItsCloneHasFoundCorrupt(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint("serverCount=", serverCount), func(t *testing.T) {
			runOnRemote(t, serverCount, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				winner, loser, operator := f.newLab("main"), f.newLab("main"), newOperator(f.Remote)
				value := winner.getValue(winner.save(1))
				f.corruptValue(0, value)
				CommitKey(t, loser.Repository, "copy", string(value))
				ExpectPush(t, loser.Repository, bkv.PushRefused, bkv.ErrRefused)
				_, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
				expectError(t, "VerifyRemote", err, bkv.ErrCorrupt)
				sizeBefore := f.sumSizes(0, ".data")
				MustReturn(operator.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
				if isRetained := f.sumSizes(0, ".data") == sizeBefore; isRetained != (serverCount == 1) {
					t.Errorf("the refused upload is retained: %t, expected that only without an intact peer", isRetained)
				}
				f.repair(bkv.RepairOptions{}, nil)
				f.expectHealed()
			})
		})
	}
}

func TestInterruptedRepairKeepsALossOfAnUnfinishedPass(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		_, _ = f.saveOldValue()
		author := f.newLab("main")
		f.corruptValue(0, author.getValue(author.save(1)))
		f.beginNextPass()
		for stepCount := 0; stepCount < 3 && f.readProgress(0).MissingCommitCount == 0; stepCount++ {
			f.runSteps()
		}
		if progress := f.readProgress(0); progress.MissingCommitCount == 0 || progress.ScrubbedPercent == 100 {
			t.Fatalf("the progress is %+v, expected a loss in an unfinished pass", progress)
		}
		for range 6 { // The next pass begins with these.
			author.commit(10, 100<<10)
			author.push(nil)
		}
		f.interruptRepair(t, 2)
		f.expectMissingCommits(true)
		f.repair(bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
	})
}
