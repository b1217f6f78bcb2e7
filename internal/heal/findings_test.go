package heal_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// runOnBothSizes runs test on a pair whose moves a bounded step may walk, and on one that is too large for that.
func runOnBothSizes(t *testing.T, test func(*testing.T, *fixture)) {
	for _, isLarge := range []bool{false, true} {
		t.Run(fmt.Sprint("isLarge=", isLarge), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				if isLarge {
					AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
						environment.Sizes.RollbackReplay, environment.Sizes.EveryPassRefCount, environment.Sizes.StepWitnesses = 1, 1, 256
					})
				}
				test(t, f)
			})
		})
	}
}

// newReadOnlyClone returns a clone whose writes both servers reject.
func (f *fixture) newReadOnlyClone() *bkv.Repository {
	return f.withWriteHook(func(int, string, []byte) error { return transport.ErrRejected }).OpenClone(false)
}

func expectHealth(t *testing.T, repository *bkv.Repository, expected ...bkv.ServerHealth) {
	t.Helper()
	for index, status := range MustReturn(repository.GetRemoteStatus(t.Context(), "")) {
		if status.Health != expected[index] {
			t.Fatalf("server %d is %s (%s), expected %s", index, status.Health, status.Reason, expected[index])
		}
	}
}

func TestReadOnlyCloneUsesAServerAgainOnceItsPackIsHealed(t *testing.T) {
	runOnBothSizes(t, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		monitor, author := f.newReadOnlyClone(), f.newLab("lab")
		path, _ := f.findValue(1, author.getValue(author.save(1)))
		f.newLab("main").save(1)
		MustSucceed(os.Remove(path))
		expectHealth(t, monitor, bkv.ServerHealthy, bkv.ServerLost)
		MustReturn(monitor.Fetch(t.Context(), bkv.FetchOptions{}))
		if status := MustReturn(monitor.GetStatus(t.Context(), "")); len(status.LostServers) != 1 {
			t.Errorf("the lost servers are %q before the healing, expected one", status.LostServers)
		}
		f.runSteps()
		f.expectHealed()
		expectHealth(t, monitor, bkv.ServerHealthy, bkv.ServerHealthy)
		if status := MustReturn(monitor.GetStatus(t.Context(), "")); len(status.LostServers) != 0 {
			t.Errorf("the lost servers are %q after the healing, expected none", status.LostServers)
		}
	})
}

func TestReadOnlyCloneUsesAServerAgainOnceItsPackDirectoryHasReturned(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab("main")
		valuePath, _ := f.findValue(1, author.getValue(author.save(1)))
		monitor, packs := f.newReadOnlyClone(), filepath.Dir(filepath.Dir(valuePath))
		expectLostCount := func(when string, expected int) {
			if status := MustReturn(monitor.GetStatus(t.Context(), "")); len(status.LostServers) != expected {
				t.Fatalf("the lost servers are %q %s, expected %d", status.LostServers, when, expected)
			}
		}
		MustReturn(monitor.Fetch(t.Context(), bkv.FetchOptions{}))
		MustSucceed(os.Rename(packs, packs+"-moved"))
		expectHealth(t, monitor, bkv.ServerHealthy, bkv.ServerLost)
		expectLostCount("without the directory", 1)
		MustSucceed(os.Mkdir(packs, 0o777))
		MustReturn(monitor.Fetch(t.Context(), bkv.FetchOptions{}))
		expectLostCount("with an empty directory", 1)
		MustSucceed(os.Remove(packs))
		MustSucceed(os.Rename(packs+"-moved", packs))
		expectHealth(t, monitor, bkv.ServerHealthy, bkv.ServerHealthy)
		expectLostCount("after its return", 0)
	})
}

// zeroRecords makes the records of the server at index read as zeros until the result is called.
func (f *fixture) zeroRecords(index int) (restore func()) {
	contents := map[string][]byte{}
	for _, path := range f.listFiles(index, "/heads/") {
		editFile(path, func(data []byte) []byte {
			contents[path] = data
			return make([]byte, len(data))
		})
	}
	return func() {
		for path, data := range contents {
			editFile(path, func([]byte) []byte { return data })
		}
	}
}

func TestReadOnlyCloneUsesBothServersAfterTheirReadErrorsHaveEnded(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(2)
		instrument := f.newReadOnlyClone()
		for index := range f.Servers {
			restore := f.zeroRecords(index)
			MustReturn(instrument.Fetch(t.Context(), bkv.FetchOptions{}))
			if status := MustReturn(instrument.GetStatus(t.Context(), "")); len(status.LostServers) != 1 {
				t.Fatalf("the lost servers are %q, expected server %d", status.LostServers, index)
			}
			restore()
		}
		MustReturn(instrument.Fetch(t.Context(), bkv.FetchOptions{}))
		expectHealth(t, instrument, bkv.ServerHealthy, bkv.ServerHealthy)
	})
}

func TestFindingStaysWhileAnyOfItsEvidenceIsMissing(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		var paths []string
		for _, branch := range []string{"main", "other"} {
			author := f.newLab(branch)
			path, _ := f.findValue(1, author.getValue(author.save(1)))
			paths = append(paths, path)
		}
		monitor := f.newReadOnlyClone()
		for _, path := range paths {
			MustSucceed(os.Rename(path, path+"-away"))
		}
		expectHealth(t, monitor, bkv.ServerHealthy, bkv.ServerLost)
		for index, path := range paths {
			MustSucceed(os.Rename(path+"-away", path))
			MustReturn(monitor.Fetch(t.Context(), bkv.FetchOptions{}))
			if status := MustReturn(monitor.GetStatus(t.Context(), "")); len(status.LostServers) != 1-index {
				t.Errorf("the lost servers are %q with %d of 2 packs", status.LostServers, index+1)
			}
		}
	})
}

func TestStoredFindingOfAPassingReadErrorIsNotFlagged(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(2)
		lab := f.OpenClone(false)
		restore := f.zeroRecords(1)
		_, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{Quick: true}) // It stores the finding, and flags nothing.
		expectError(t, "VerifyRemote", err, bkv.ErrCorrupt)
		restore()
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		if !f.isInService(1) {
			t.Error("the intact server is out of service")
		}
	})
}

func TestQuickVerificationReportsLostPacksAmongManyDirectories(t *testing.T) {
	runOnBothSizes(t, func(t *testing.T, f *fixture) {
		first := f.newLab("main")
		path, _ := f.findValue(1, first.getValue(first.save(2)))
		f.newLab("main").save(1)
		for index := range f.Servers {
			for number := range 300 {
				MustSucceed(os.MkdirAll(fmt.Sprintf("%s/packs/%03x", filepath.Dir(f.listFiles(index, "/state")[0]), number), 0o777))
			}
		}
		f.runSteps()
		MustSucceed(os.Remove(path))
		if result := f.verify(true, bkv.ErrCorrupt); len(result.Problems) != 2 || result.Comparison.OnlyFirstCount == 0 {
			t.Errorf("the result is %+v with %+v, expected both slices of the pack to be missing", result.Problems, result.Comparison)
		}
	})
}

func TestQuickVerificationAcceptsAnUnsavedUploadOnOneServer(t *testing.T) {
	runOnBothSizes(t, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		_, value := f.killPush("main", 2, valueSize, isRefEntry)
		path, _ := f.findValue(1, value)
		MustSucceed(os.Remove(path))
		if comparison := f.verify(true, nil).Comparison; comparison.OnlyFirstCount == 0 {
			t.Errorf("the comparison is %+v, expected objects only on the first server", comparison)
		}
	})
}

func TestQuickVerificationAcceptsAPartialPushThatIsCompletedMeanwhile(t *testing.T) {
	// The push runs before each listing on the second server in turn.
	for pushIndex, hasPushed := int64(1), true; hasPushed; pushIndex++ {
		runInBubble(t, 2, func(t *testing.T, f *fixture) {
			lab := f.newLab("main")
			lab.save(1)
			lab.pushWithout(1)
			var listCount atomic.Int64
			operator := newOperator(f.WithRequestHook(1, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
				if request.Operation == transport.OperationList && listCount.Add(1) == pushIndex {
					lab.push(nil)
				}
				return send(request)
			}))
			result, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{Quick: true})
			expectError(t, fmt.Sprintf("VerifyRemote with a push before listing %d, and problems %v,", pushIndex, result.Problems), err, nil)
			hasPushed = listCount.Load() >= pushIndex
		})
	}
}

func TestStepsSettleBitRotInAnUnsavedUpload(t *testing.T) {
	runOnBothSizes(t, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		_, value := f.killPush("main", 2, valueSize, isRefEntry)
		f.corruptValue(1, value)
		f.runSteps()
		f.expectHealed()
	})
}

func TestCloneForgetsTheCorruptionOfACollectedUpload(t *testing.T) {
	for name, run := range map[string]func(*testing.T, *bkv.Repository){
		"repair": func(t *testing.T, operator *bkv.Repository) { expectRepair(t, operator, bkv.RepairOptions{}, nil) },
		"steps": func(t *testing.T, operator *bkv.Repository) {
			for range 2 { // The first ones build the inventory.
				MustSucceed(RunMaintenanceStep(t.Context(), operator))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothSizes(t, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				_, value := f.killPush("main", 2, valueSize, isRefEntry)
				f.corruptValue(0, value)
				operator := f.OpenClone(false)
				_, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
				expectError(t, "VerifyRemote", err, bkv.ErrCorrupt)
				MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
				run(t, operator)
				if status := MustReturn(operator.GetStatus(t.Context(), "")); len(status.LostServers) != 0 {
					t.Errorf("the lost servers are %q, expected none", status.LostServers)
				}
			})
		})
	}
}

func TestStepsEndTheReportOfALostEntryThatManyPushesFollow(t *testing.T) {
	runOnBothSizes(t, func(t *testing.T, f *fixture) {
		lab := f.newLab("main")
		lab.save(1)
		start := f.sumSizes(1, "/heads/")
		lab.save(1)
		end := f.sumSizes(1, "/heads/")
		lab.save(12)
		editFile(f.getRecordPath(1, "main"), func(data []byte) []byte { clear(data[start:end]); return data })
		f.verify(false, bkv.ErrCorrupt)
		f.runSteps()
		f.expectHealed()
	})
}

func TestScrubCopiesAnUnsavedUploadIntoADirectoryThatTheServerLacks(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.StatusMoveCount = 1 })
		f.newLab("main").save(2)
		_, value := f.killPush("main", 2, valueSize, isRefEntry)
		path, _ := f.findValue(1, value)
		for _, other := range f.listFiles(1, strings.TrimPrefix(filepath.Dir(path), f.Roots[1])) {
			if !strings.Contains(other, strings.TrimSuffix(filepath.Base(path), ".data")) && strings.HasSuffix(other, ".data") {
				t.Skip("both packs are in one directory")
			}
		}
		MustSucceed(os.RemoveAll(filepath.Dir(path)))
		time.Sleep(2 * backend.DefaultLockTimeout)
		f.expectStatus(1, bkv.ServerBehind, false)
		f.runSteps()
		f.expectStatus(1, bkv.ServerHealthy, false)
	})
}

func TestCollectionKeepsThePacksWhoseFileTimesFollowTheTimeOfALoss(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		backups := []string{f.BackUp(0), f.BackUp(1)}
		author := f.newLab("main")
		key := author.save(1)
		analyst := f.OpenClone(true)
		for index, backup := range backups { // The backups have newer packs than records, and the clocks of the admission are a day behind.
			f.RestoreFiles(index, backup, "store-*/heads/*/*")
			f.restore(index, f.BackUp(index))
			for _, path := range f.listFiles(index, "/packs/") {
				MustSucceed(os.Chtimes(path, time.Time{}, time.Now().Add(24*time.Hour)))
			}
		}
		f.removeFiles("/feeds/")
		f.repair(bkv.RepairOptions{Admit: true}, nil)
		time.Sleep(48 * time.Hour)
		MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
		expectRepair(t, analyst, bkv.RepairOptions{}, nil)
		ExpectValue(t, f.OpenClone(false), "origin/main", key, string(author.getValue(key)))
	})
}

func TestShortStateOfOneServerLeavesTheHealedOneInService(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		lab := f.newLab("main")
		lab.save(1)
		snapshot := f.BackUp(0)
		lab.save(1)
		f.RestoreFiles(0, snapshot, "store-*/heads/*/*")
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		f.runSteps()
		lab.save(1)
		editFile(f.listFiles(1, "/state")[0], func(data []byte) []byte { return data[:len(data)-300] })
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		expectHealth(t, lab.Repository, bkv.ServerHealthy, bkv.ServerLost)
	})
}
