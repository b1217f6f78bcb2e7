package heal_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// removePack deletes every file of the pack that has value on the server at index.
func (f *fixture) removePack(index int, value []byte) {
	path, _ := f.findValue(index, value)
	for _, path := range f.listFiles(index, strings.TrimPrefix(strings.TrimSuffix(path, ".data"), f.Roots[index])) {
		MustSucceed(os.Remove(path))
	}
}

// freeSpaceTransport reports freeBytes of 100 MiB, of which min-free-space keeps 5 by default.
type freeSpaceTransport struct {
	transport.Transport
	freeBytes int64
}

func (f freeSpaceTransport) ReadSpace(context.Context) (transport.Space, error) {
	return transport.Space{FreeBytes: f.freeBytes, TotalBytes: 100 << 20}, nil
}

func (f *fixture) withFreeSpace(index int, freeBytes int64) *fixture {
	limited := *f
	limited.Remote = f.WithTransport(index, func(server transport.Transport) transport.Transport { return freeSpaceTransport{server, freeBytes} })
	return &limited
}

func TestPauseOfTheScrubFollowsTheSizeOfTheStore(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		value := main.getValue(main.commit(40, 100<<10))
		main.push(nil)
		f.runSteps()
		f.corruptValue(1, value)
		time.Sleep(3 * time.Second)
		_, byteCount := f.CountReads(f.runSteps)
		expectAtMost(t, "the bytes of a step during the pause", byteCount, 64<<10)
		time.Sleep(2 * time.Second)
		f.runSteps()
		f.expectHealed()
	})
}

func TestListingRestoresAVanishedPackBeforeTheNextHashPass(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, large := f.newLab("main"), f.newLab("large")
		value := main.getValue(main.save(1))
		large.commit(60, 100<<10)
		large.push(nil)
		time.Sleep(backend.DefaultLockTimeout)
		f.runSteps()
		lastScrubTime := f.readProgress(1).LastScrubTime
		f.removePack(1, value)
		time.Sleep(5 * time.Second)
		if f.runSteps(); !f.readProgress(1).LastScrubTime.Equal(lastScrubTime) {
			t.Fatal("the step has run a hash pass")
		}
		f.expectHealed()
	})
}

func TestAbandonedUploadIsCopiedOnlyWithinTheFreeSpace(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		_, value := f.killPush("main", 2, valueSize, isRefEntry)
		f.removePack(1, value)
		size := f.sumSizes(1, "/packs/")
		time.Sleep(backend.DefaultLockTimeout)
		f.withFreeSpace(1, 5<<20+valueSize).runSteps()
		expectAtMost(t, "the copied bytes", f.sumSizes(1, "/packs/")-size, 0)
	})
}

func TestStepsHealBitRotInAnUnsavedUpload(t *testing.T) {
	for name, indexes := range map[string][]int{"one copy": {1}, "both copies": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				_, value := f.killPush("main", 2, valueSize, isRefEntry)
				for _, index := range indexes {
					path, offset := f.findValue(index, value)
					editFile(path, func(data []byte) []byte { data[offset+10] ^= 1; return data })
				}
				f.verify(false, bkv.ErrCorrupt)
				f.runSteps()
				f.expectHealed()
			})
		})
	}
}

// Two clones of one commit each push it to one server, so the servers have one head in different slices.
func TestStepsReplaceALostSliceOfAHeadThatTheOtherServerHasInAnother(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		first := f.newLab("main")
		value := first.getValue(first.pushWithout(1))
		f.Servers[1].IsDown.Store(true)
		f.Options.Remote.AllowPartial = true
		second := f.newLab("main")
		f.Options.Remote.AllowPartial = false
		f.Servers[1].IsDown.Store(false)
		f.Servers[0].IsDown.Store(true)
		_, _ = second.Push(t.Context(), bkv.PushOptions{})
		f.Servers[0].IsDown.Store(false)
		ownPath, _ := f.findValue(0, value)
		if otherPath, _ := f.findValue(1, value); ownPath[len(ownPath)-20:] == otherPath[len(otherPath)-20:] {
			t.Fatal("both servers have the value in one pack")
		}
		f.corruptValue(0, value)
		f.runSteps()
		expectAtMost(t, "MissingCommitCount", int64(f.readProgress(0).MissingCommitCount), 0)
		f.expectHealed()
		first.save(1)
		f.expectHealed()
	})
}

func TestStatusOfALongHistoryShowsAnOldPackThatOneServerLacks(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.StatusMoveCount = 2 })
		early := f.newLab("main")
		value := early.getValue(early.save(1))
		f.newLab("main").save(5)
		_, torn := f.killPush("main", 2, valueSize, isRefEntry)
		for index := range f.Servers {
			path, offset := f.findValue(index, torn)
			editFile(path, func(data []byte) []byte { return data[:offset+100*index] })
		}
		expectHealth := func(expected bkv.ServerHealth) {
			t.Helper()
			statuses := MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), ""))
			if statuses[0].Health != bkv.ServerHealthy || statuses[1].Health != expected || (statuses[1].MissingBytes > valueSize) != (expected != bkv.ServerHealthy) {
				t.Errorf("the statuses are %+v, expected %q on the second server", statuses, expected)
			}
		}
		time.Sleep(backend.DefaultLockTimeout)
		expectHealth(bkv.ServerHealthy)
		f.removePack(1, value)
		expectHealth(bkv.ServerBehind)
		f.runSteps()
		expectHealth(bkv.ServerHealthy)
		f.expectHealed()
	})
}

func TestCopyHealsBitRotOfTheDestinationFromTheSource(t *testing.T) {
	forEachDestination(t, func(t *testing.T, f, destination *fixture) {
		_, first, _ := f.pushFleet()
		value, rejection := first.getValue(first.save(1)), transport.ErrRejected
		f.corruptValue(0, value)
		f.SetWriteError(&rejection)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		for index := range destination.Servers {
			destination.corruptValue(index, value)
		}
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
		destination.expectHealed()
	})
}

func TestCopyFailsUntilTheSourceHasWhatIsCorruptOnTheDestination(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main, destination := f.newLab("main"), f.newDestination(1)
		value := main.getValue(main.save(1))
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		f.corruptValue(0, value)
		destination.corruptValue(0, value)
		for range 2 {
			f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrCorrupt)
		}
		expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
		destination.expectHealed()
	})
}

func TestCopyHealsWhatARepairHasListedBeyondTheDailyLimit(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main, destination := f.newLab("main"), f.newDestination(1)
		value := main.getValue(main.commit(8, 100<<10))
		main.push(nil)
		destination.setScrubLimit(0)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		destination.corruptValue(0, value)
		destination.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
		destination.expectHealed()
	})
}

func TestScrubOfACopyKeepsItsDailyLimit(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		const limit = 1 << 20
		main, destination := f.newLab("main"), f.newDestination(1)
		value := main.getValue(main.commit(40, 100<<10))
		main.push(nil)
		destination.setScrubLimit(limit)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		destination.corruptValue(0, value)
		for range 5 {
			_, byteCount := destination.CountReads(func() {
				for range 3 {
					f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
				}
			})
			expectAtMost(t, "the bytes of one day", byteCount, 2*limit+limit/2) // A corrupt part is read again.
			time.Sleep(24 * time.Hour)
		}
		destination.expectHealed()
	})
}

func TestCopyLeavesTheFreeSpaceOfEachServer(t *testing.T) {
	forEachDestination(t, func(t *testing.T, f, destination *fixture) {
		main, index := f.newLab("main"), len(destination.Servers)-1
		main.commit(30, 100<<10)
		main.push(nil)
		f.copyTo(destination.withFreeSpace(index, 6<<20), bkv.CopyOptions{}, bkv.PushUnknown, transport.ErrNoSpace)
		expectAtMost(t, "the copied bytes", destination.sumSizes(index, "/packs/"), 1<<20+4096)
		_, err := bkv.CopyRemote(t.Context(), f.URLs, destination.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, destination.withFreeSpace(index, 9<<20).Remote))
		expectError(t, "CopyRemote", err, nil)
		destination.expectHealed()
	})
}

func TestStatusShowsWhatAStaleMemberHasLostAfterItsHash(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		backup, later := f.BackUp(1), f.newLab("main")
		value := later.getValue(later.save(1))
		f.restore(0, f.BackUp(0))
		f.restore(1, backup)
		f.repair(bkv.RepairOptions{Start: true}, nil)
		var once sync.Once
		MustSucceed(RunMaintenanceStep(t.Context(), newOperator(f.withWriteHook(func(index int, path string, data []byte) error {
			if index == 0 && strings.HasSuffix(path, "/scrub") && strings.Contains(string(data), `"IsHashing":false`) {
				once.Do(func() { f.removePack(0, value) })
			}
			return nil
		}))))
		f.runSteps()
		if statuses := MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), "")); statuses[0].MissingCommitCount == 0 {
			t.Errorf("the statuses %+v show no missing commit", statuses)
		}
		expectRepair(t, later.Repository, bkv.RepairOptions{}, nil)
		f.expectHealed()
	})
}

func TestStepsEndTheReportOfACorruptSupersededEntry(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		record := f.listFiles(1, "/heads/")[0]
		size := MustReturn(os.Stat(record)).Size()
		main.save(3)
		f.runSteps()
		editFile(record, func(data []byte) []byte { clear(data[:size]); return data })
		f.verify(false, bkv.ErrCorrupt)
		time.Sleep(time.Second)
		f.runSteps()
		f.expectHealed()
	})
}

func TestQuickVerificationOfManyDirectoriesCountsThePushesSinceTheDigests(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		first, second := f.newLab("main"), f.newLab("other")
		first.save(1)
		second.save(1)
		for index := range f.Servers {
			for number := range 300 {
				MustSucceed(os.MkdirAll(fmt.Sprintf("%s/packs/%03x", filepath.Dir(f.listFiles(index, "/state")[0]), number), 0o777))
			}
		}
		f.runSteps()
		first.pushWithout(1)
		second.pushWithout(0)
		// Each push has a commit, a tree node and two values.
		if comparison := f.verify(true, nil).Comparison; comparison.OnlyFirstCount != 4 || comparison.OnlySecondCount != 4 {
			t.Errorf("the comparison is %+v, expected 4 objects only on each server", comparison)
		}
	})
}
