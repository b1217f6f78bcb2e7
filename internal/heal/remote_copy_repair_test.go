package heal_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// forEachRemoteSize runs test on a pair with the default thresholds, and on one that is above each threshold of a large remote.
func forEachRemoteSize(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("small", func(t *testing.T) { runOnRemote(t, 2, test) })
	t.Run("large", func(t *testing.T) {
		runOnRemote(t, 2, func(t *testing.T, f *fixture) {
			AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
				sizes := &environment.Sizes
				sizes.ReturnHash, sizes.EveryPassRefCount, sizes.StepNoteCount, sizes.DirectoryBatchCount = 1, 1, 1, 1
				sizes.ComparedMoveCount, sizes.WindowMoveCount, sizes.ScannedMoveCount, sizes.WalkMoveCount, sizes.RollbackReplay = 1, 2, 1, 1, 1
			})
			test(t, f)
		})
	})
}

func TestCopyReturnsItsStaleDestinationToService(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			forEachRemoteSize(t, func(t *testing.T, f *fixture) {
				_, first, _ := f.pushFleet()
				value, offsite := first.getValue(first.save(1)), f.newDestination(serverCount)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				for index := range serverCount {
					path, _ := offsite.findValue(index, value)
					MustSucceed(os.Remove(path))
				}
				MustReturn(newOperator(offsite.Remote).GetRemoteStatus(t.Context(), ""))
				if offsite.repair(bkv.RepairOptions{}, bkv.ErrCorrupt); offsite.isInService(0) {
					t.Fatal("the copy is in service without its pack")
				}
				first.save(1)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				offsite.expectHealed()
			})
		})
	}
}

func TestCopyLeavesADestinationOutOfServiceIfTheSourceLacksTheSliceToo(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		value := main.getValue(main.save(1))
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		path, _ := offsite.findValue(0, value)
		MustSucceed(os.Remove(path))
		MustReturn(newOperator(offsite.Remote).GetRemoteStatus(t.Context(), ""))
		f.corruptValue(0, value)
		f.corruptValue(1, value)
		if f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrCorrupt); offsite.isInService(0) {
			t.Fatal("the copy is in service without the value")
		}
		expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
		MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, offsite.Remote)))
		offsite.expectHealed()
	})
}

// A lazy clone admits both restored servers. It knows a head and a tag whose values only the offsite copy has.
func TestCopyRestoresServersThatWaitForALostHead(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("accepted loss ", acceptsLoss), func(t *testing.T) {
			forEachRemoteSize(t, func(t *testing.T, f *fixture) {
				main, first, _ := f.pushFleet()
				backups, offsite := []string{f.BackUp(0), f.BackUp(1)}, f.newDestination(1)
				first.save(3)
				MustReturn(first.CreateTag(t.Context(), "v2", "HEAD"))
				MustReturn(first.Push(t.Context(), bkv.PushOptions{Tags: true}))
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				operator := f.OpenClone(true)
				f.restoreBackups(backups...)
				if f.admit(operator, bkv.ErrCorrupt); acceptsLoss {
					expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
				}
				MustReturn(bkv.CopyRemote(t.Context(), offsite.URLs, f.URLs, bkv.CopyOptions{Replace: true}, getJointOptions(f.Remote, offsite.Remote)))
				f.expectHealed()
				main.save(1)
				MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
				ExpectRevision(t, operator, "origin/lab1", offsite.ReadHeads(0)["heads/lab1"])
				f.expectHealed()
			})
		})
	}
}

func TestCopyRestoresAValueThatBothServersHaveLost(t *testing.T) {
	for _, name := range []string{"reported", "accepted in the head", "accepted in an ancestor", "accepted before a later copy"} {
		t.Run(name, func(t *testing.T) {
			forEachRemoteSize(t, func(t *testing.T, f *fixture) {
				main, offsite := f.newLab("main"), f.newDestination(1)
				main.save(1)
				value := main.getValue(main.save(1))
				if name != "accepted in the head" {
					main.save(1)
				}
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				f.corruptValue(0, value)
				f.corruptValue(1, value)
				if f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt); name != "reported" {
					f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
				}
				if name == "accepted before a later copy" {
					MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, offsite.Remote)))
				}
				MustReturn(bkv.CopyRemote(t.Context(), offsite.URLs, f.URLs, bkv.CopyOptions{Replace: true}, getJointOptions(f.Remote, offsite.Remote)))
				f.expectHealed()
				offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushUpToDate, nil)
				main.save(1)
				f.expectHealed()
			})
		})
	}
}

func TestCopyRefusesToMarkItsOwnSourceAsACopy(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		offsite, successor := f.newDestination(1), f.newDestination(2)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		for _, remote := range []*fixture{f, successor} {
			offsite.copyTo(remote, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrInvalid)
			MustReturn(remote.collectGarbage(remote.Remote, backend.CollectRequest{}))
		}
	})
}

func TestSuccessorGetsTheLastSettingsOfTheSourceAndACopyKeepsItsOwn(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite, successor := f.newLab("main"), f.newDestination(1), f.newDestination(2)
		value := main.getValue(main.save(1))
		f.configure("scrub-bytes-per-day", "0")
		f.configure("max-push-size", "1M")
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.corruptValue(0, value)
		offsite.configure("min-free-space", "1%")
		f.configure("max-push-size", "20G")
		MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, offsite.Remote)))
		offsite.expectHealed()

		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		for name, expected := range map[string]string{"scrub-bytes-per-day": "0", "max-push-size": "20G", "min-free-space": "5%"} {
			if actual := successor.configure(name, ""); actual != expected {
				t.Errorf("%s of the successor is %q, expected %q", name, actual, expected)
			}
		}
	})
}

// The copy keeps the value of the first loss, and lacks that of the second, which has no slice on either remote.
func TestCopyListsEachAcceptedLossWhoseObjectItLacks(t *testing.T) {
	forEachRemoteSize(t, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		key := main.save(1)
		value := main.getValue(key)
		main.save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		f.corruptValue(0, value)
		f.corruptValue(1, value)
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
		backups := []string{f.BackUp(0), f.BackUp(1)}
		CommitKey(t, main.Repository, "overwritten", string(value[1:]))
		main.push(nil)
		CommitKey(t, main.Repository, "overwritten", "small")
		main.push(nil)
		analyst := f.OpenClone(true)
		ExpectValue(t, analyst, "HEAD", "overwritten", "small")
		f.restoreBackups(backups...)
		expectRepair(t, analyst, bkv.RepairOptions{Admit: true, AcceptLoss: true}, nil)
		for range 2 {
			MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, offsite.Remote)))
			ExpectValue(t, offsite.OpenClone(false), "origin/main", key, string(value))
		}
		if problems := offsite.verify(false, bkv.ErrCorrupt).Problems; slices.ContainsFunc(problems, func(problem bkv.Problem) bool {
			return !strings.Contains(problem.Message, "accepted loss")
		}) {
			t.Errorf("the copy has the problems %v, expected only accepted losses", problems)
		}
	})
}

// The copy is on a disk of the machine that runs it, so both have the same wrong clock.
func TestCopyUnderAFastClockGivesNoOldHeadForALaterDate(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		main.saveHourly(1)
		options := getJointOptions(f.Remote, offsite.Remote)
		AdjustEnvironment(&options, func(environment *backend.Environment) {
			environment.Now = func() time.Time { return time.Now().Add(24 * time.Hour) }
		})
		offsite.Servers[0].ClockOffset.Store(int64(24 * time.Hour))
		MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, options))
		offsite.Servers[0].ClockOffset.Store(0)
		offsite.expectDates(main.saveHourly(2), true)
	})
}

func TestRebuiltPairHasOnEachServerWhatOnlyTheCopyHasKept(t *testing.T) {
	forEachRemoteSize(t, func(t *testing.T, f *fixture) {
		main, offsite, successor := f.newLab("main"), f.newDestination(1), f.newDestination(2)
		main.save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		value := main.getValue(main.commit(1, valueSize))
		main.save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		f.corruptValue(0, value)
		f.corruptValue(1, value)
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, offsite.Remote)))
		for _, destination := range []*fixture{f.newDestination(2), successor} {
			offsite.copyTo(destination, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
			destination.expectHealed()
		}
	})
}
