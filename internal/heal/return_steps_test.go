package heal_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/heal"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

func (f *fixture) adjustSizes(adjust func(*backend.Sizes)) {
	AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { adjust(&environment.Sizes) })
}

// withRequestDelay returns the remote whose next clones take a millisecond for each request, so that a short step expires. They first
// pass the request to observe.
func (f *fixture) withRequestDelay(observe func(index int, request transport.Request)) *Remote {
	r := f.Remote
	for index := range f.Servers {
		r = r.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			observe(index, request)
			time.Sleep(time.Millisecond)
			return send(request)
		})
	}
	return r
}

// runSingleStep runs one step of duration in a new clone, which shares no memory with earlier steps.
func runSingleStep(ctx context.Context, r *Remote, duration time.Duration) (hasMore bool, _ error) {
	session := MustReturn(OpenBackend(newOperator(r), bkv.DefaultRemote))
	defer session.Close()
	return session.RunStep(ctx, backend.Step{Duration: duration, LeaseContext: r.T.Context()})
}

func isCopyWrite(request transport.Request) bool {
	return IsWrite(request) && strings.Contains(request.Path, "/packs/") && strings.Contains(filepath.Base(request.Path), "-")
}

// saveBranches saves one push with a value of size to each of count new branches.
func (f *fixture) saveBranches(count, size int) (labs []*lab) {
	f.newLab("main").save(1)
	for index := range count {
		labs = append(labs, f.newLab(fmt.Sprint("lab", index)))
		labs[index].commit(1, size)
		labs[index].push(nil)
	}
	return labs
}

// loseFirstPack deletes the pack of the first push of main on the second server, and takes that out of service.
func (f *fixture) loseFirstPack() {
	f.T.Helper()
	path, _ := f.findValue(1, []byte(f.expected["main"]["c1/0"]))
	MustSucceed(os.Remove(path))
	f.withSession(func(ctx context.Context, session *replica.Session) error {
		_, err := session.BeginRepair(ctx, commitlog.StaleLoss, session.Members[1])
		return err
	})
}

func TestShortStepsOfManyClientsFillAServerWhileEveryLabPushes(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.FirstWindow = 1 << 20 })
		labs := f.saveBranches(20, valueSize)
		for _, l := range labs {
			l.save(1)
		}
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		var writtenPaths sync.Map
		healers := f.withRequestDelay(func(index int, request transport.Request) {
			if index == 1 && isCopyWrite(request) && len(request.Data) > 0 {
				if _, wasWritten := writtenPaths.LoadOrStore(request.Path, true); wasWritten && f.listFiles(1, request.Path) != nil {
					t.Errorf("%s is written twice", request.Path)
				}
			}
		})
		for stepCount := 0; !f.isInService(1); stepCount++ {
			if stepCount == 10 {
				t.Fatalf("the server is not in service after %d steps", stepCount)
			}
			for _, l := range labs {
				l.pushWithout(1) // A push that reaches the stale server would run a step of its own.
			}
			recordSize := f.sumSizes(1, "/heads/")
			if MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond)); f.sumSizes(1, "/heads/") == recordSize && !f.isInService(1) {
				t.Fatalf("step %d has appended no move", stepCount)
			}
		}
		for _, l := range labs {
			if moveCount := f.countMoves(1, l.branch); moveCount < 2 {
				t.Errorf("the server has returned with %d moves of %s, expected at least the 2 saved ones", moveCount, l.branch)
			}
		}
		f.runSteps()
		f.expectHealed()
	})
}

func TestRecordThatIsLostAfterItsCatchUpIsCopiedAgainBeforeTheReturn(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.FirstWindow = 1 })
		f.saveBranches(4, valueSize)
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		healers := f.withRequestDelay(func(int, transport.Request) {})
		for len(f.listFiles(1, "/heads/")) < 3 {
			MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
		}
		for _, path := range f.listFiles(1, "/heads/") {
			MustSucceed(os.Remove(path))
		}
		for !f.isInService(1) {
			MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
		}
		f.expectAlone(1)
	})
}

func TestShortStepPreparesOneBatchOfRefs(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const size = 100 << 10
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.PreparedRefCount = 2 })
		f.saveBranches(12, size)
		f.loseFirstPack()
		var writtenBytes atomic.Int64
		healers := f.withRequestDelay(func(_ int, request transport.Request) {
			if isCopyWrite(request) {
				writtenBytes.Add(int64(len(request.Data)))
			}
		})
		var totalBytes int64
		for stepCount := 0; !f.isInService(1) && stepCount < 40; stepCount++ {
			MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
			totalBytes += writtenBytes.Load()
			expectAtMost(t, "the bytes that one step has written", writtenBytes.Swap(0), 3*size)
		}
		expectAtMost(t, "the bytes that all steps have written", totalBytes, 13*size)
		f.expectHealed()
	})
}

// A whole batch reads up to 8 MB of records, which takes longer than a slow watcher stays idle.
func TestFirstBatchOfAStepPreparesFewRefs(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.PreparedRefCount = 16 })
		f.saveBranches(16, valueSize)
		f.loseFirstPack()
		var fenceCount atomic.Int64
		MustReturn(runSingleStep(t.Context(), f.withRequestDelay(func(index int, request transport.Request) {
			if index == 1 && strings.Contains(request.Path, "/heads/") && len(request.Data) > 100 {
				fenceCount.Add(1)
			}
		}), time.Nanosecond))
		if count := fenceCount.Load(); count != 2 {
			t.Errorf("the step has fenced %d records, expected 2", count)
		}
		f.runSteps()
		f.expectHealed()
	})
}

// Each step is cancelled after a number of requests that suffices for one batch, and not for the preparation or the hash.
func TestStepsThatAllYieldReturnAServerToService(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const size, maxReadBytes = 100 << 10, 6 * 100 << 10
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.PreparedRefCount, sizes.HashBatch = 2, size })
		f.saveBranches(12, size)
		f.loseFirstPack()
		var fencedPaths sync.Map
		for stepCount := 0; !f.isInService(1); stepCount++ {
			if stepCount == 12 {
				t.Fatalf("the server is not in service after %d steps", stepCount)
			}
			ctx, yield := context.WithCancel(t.Context())
			var readBytes atomic.Int64
			_, _ = runSingleStep(ctx, f.withRequestDelay(func(index int, request transport.Request) {
				if strings.Contains(request.Path, "/packs/") && request.Length > size && readBytes.Add(size) > maxReadBytes {
					yield()
				} else if index == 1 && strings.Contains(request.Path, "/heads/") && len(request.Data) > 100 {
					if _, wasFenced := fencedPaths.LoadOrStore(request.Path, true); wasFenced {
						t.Errorf("%s is fenced twice", request.Path)
					}
				}
			}), time.Minute)
			yield()
		}
		f.expectHealed()
	})
}

func TestStepsOfAReturnAddNothingToTheStateOfTheIntactServer(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.FirstWindow = 1 })
		f.saveBranches(70, valueSize) // A step copies up to 16 files at once.
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		session := MustReturn(OpenBackend(newOperator(f.withRequestDelay(func(int, transport.Request) {})), bkv.DefaultRemote))
		defer session.Close()
		var sizes []int64
		for range 4 {
			MustReturn(session.RunStep(t.Context(), backend.Step{Duration: time.Nanosecond}))
			sizes = append(sizes, f.sumSizes(0, "/state"))
		}
		expectAtMost(t, "the growth of the record", sizes[3]-sizes[0], 0)
	})
}

const smallReturnHash = 64 << 10

// saveLargeStore returns the value of an old push, and the size of a store that is much larger than smallReturnHash.
func (f *fixture) saveLargeStore() (oldValue []byte, storeSize int64) {
	f.adjustSizes(func(sizes *backend.Sizes) { sizes.ReturnHash = smallReturnHash })
	f.newLab("main").save(1)
	quiet := f.newLab("quiet")
	oldValue = quiet.getValue(quiet.save(2))
	main := f.newLab("main")
	quiet.save(1)
	for range 20 {
		main.commit(1, 50<<10)
		main.push(nil)
	}
	return oldValue, f.sumSizes(0, ".data")
}

func TestOnlyTheAdmissionOfASeededDirectoryHashesTheWholeStore(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		_, storeSize := f.saveLargeStore()
		f.restore(1, f.BackUp(0))
		if hashed := f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil).Servers[1].CheckedBytes; hashed < storeSize {
			t.Errorf("the admission has hashed %d of %d bytes", hashed, storeSize)
		}
		f.newLab("main").save(1)
		f.loseFirstPack()
		expectAtMost(t, "the bytes hashed after a lost pack", f.repair(bkv.RepairOptions{Quick: true}, nil).Servers[1].CheckedBytes, storeSize/2)
		for index := range f.Servers {
			f.restore(index, f.BackUp(index))
			hashed := f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil).Servers[index].CheckedBytes
			expectAtMost(t, "the bytes hashed after the restore of a backup", hashed, storeSize/2)
		}
		f.expectHealed()
	})
}

func TestSeededDirectoryIsHashedWhateverHappensToItsSource(t *testing.T) {
	for name, script := range map[string]func(*fixture){
		"a return to service": func(f *fixture) {
			f.restore(0, f.BackUp(0))
			f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil)
		},
		"nothing": func(*fixture) {},
	} {
		for _, wasSeeded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, source was seeded %t", name, wasSeeded), func(t *testing.T) {
				runOnRemote(t, 2, func(t *testing.T, f *fixture) {
					f.adjustSizes(func(sizes *backend.Sizes) { sizes.HashBatch = smallReturnHash })
					oldValue, _ := f.saveLargeStore()
					if wasSeeded {
						f.restore(0, f.BackUp(1))
						f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil)
					}
					shipped := f.BackUp(0)
					script(f)
					f.restore(1, shipped)
					f.corruptValue(1, oldValue)
					f.repair(bkv.RepairOptions{Start: true, Admit: true}, nil)
					healers := f.withRequestDelay(func(int, transport.Request) {})
					MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
					MustSucceed(os.RemoveAll(filepath.Join(filepath.Dir(f.listFiles(1, "/state")[0]), "buckets")))
					for !f.isInService(1) {
						MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
					}
					f.expectAlone(1)
				})
			})
		}
	}
}

func TestZeroedUploadWithoutAMoveCausesNoHashOfTheStore(t *testing.T) {
	for _, isQuick := range []bool{false, true} {
		t.Run(fmt.Sprint("quick ", isQuick), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				_, storeSize := f.saveLargeStore()
				_, value := f.killPush("main", 1, valueSize, isRefEntry)
				path, offset := f.findValue(0, value)
				editFile(path, func(data []byte) []byte { clear(data[offset:][:512]); return data })
				path, _ = f.findValue(1, value)
				MustSucceed(os.Remove(path))
				time.Sleep(2 * backend.DefaultLockTimeout)
				if hashed := f.repair(bkv.RepairOptions{Quick: isQuick}, nil).Servers[1].CheckedBytes; isQuick {
					expectAtMost(t, "the bytes that a quick repair has hashed", hashed, 0)
				}
				f.adjustSizes(func(sizes *backend.Sizes) { sizes.StatusMoveCount = 1 })
				if health := f.GetHealth(1); health != bkv.ServerHealthy {
					t.Errorf("the second server is %v after the repair", health)
				}
				f.loseFirstPack()
				expectAtMost(t, "the bytes hashed after a lost pack", f.repair(bkv.RepairOptions{Quick: true}, nil).Servers[1].CheckedBytes, storeSize/2)
				f.expectAlone(1)
			})
		})
	}
}

func TestRepeatedCollectionsAddNothingToAQuietRecordOrItsFeed(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.saveBranches(3, valueSize)
		for range 2 {
			f.runSteps()
			time.Sleep(backend.DefaultLockTimeout)
		}
		path, feedSize := f.GetRecordPath(0, "heads/lab0"), f.sumSizes(0, "/feeds/")
		size := MustReturn(os.Stat(path)).Size()
		for range 4 {
			f.killPush("main", 1, valueSize, isRefEntry)
			if freedBytes := MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{})); freedBytes == 0 {
				t.Fatal("the collection has freed nothing")
			}
			time.Sleep(8 * 24 * time.Hour) // Every sweep and pass is then due.
			f.runSteps()
		}
		expectAtMost(t, "the growth of the record", MustReturn(os.Stat(path)).Size()-size, 208)
		expectAtMost(t, "the growth of the feeds", f.sumSizes(0, "/feeds/")-feedSize, 0)
		f.expectHealed()
	})
}

func TestResumedRepairHashesOnlyWhatTheInterruptedOneHasLeft(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.commit(80, 100<<10)
		main.push(nil)
		f.interruptRepair(t, 4)
		size := f.sumSizes(0, ".data")
		if hashed := f.repair(bkv.RepairOptions{Resume: true}, nil).Servers[0].CheckedBytes; hashed == 0 || hashed > size/2 {
			t.Errorf("the resumed repair has hashed %d bytes, expected between 1 and %d", hashed, size/2)
		}
		if hashed := f.repair(bkv.RepairOptions{Resume: true}, nil).Servers[0].CheckedBytes; hashed != size {
			t.Errorf("a repair with nothing to resume has hashed %d of %d bytes", hashed, size)
		}
	})
}

func (f *fixture) changeSnapshot(value string) {
	MustReturn(newOperator(f.Remote).ConfigureRemote(f.T.Context(), "", heal.ScrubLimitSetting, value))
}

// Each `remote gc` that frees something writes a snapshot, as a setting does.
func TestResumedRepairKeepsItsPassAfterAnUnrelatedSnapshot(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.commit(80, 100<<10)
		main.push(nil)
		f.interruptRepair(t, 4)
		f.changeSnapshot("1G")
		size := f.sumSizes(0, ".data")
		if hashed := f.repair(bkv.RepairOptions{Resume: true}, nil).Servers[0].CheckedBytes; hashed == 0 || hashed > size/2 {
			t.Errorf("the resumed repair has hashed %d bytes, expected between 1 and %d", hashed, size/2)
		}
	})
}

// Such a repair cannot raise the repair count at its end.
func TestRepairThatOverlapsASnapshotLeavesNothingToResume(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		value := main.getValue(main.save(1))
		var change sync.Once
		MustReturn(newOperator(f.withWriteHook(func(_ int, path string, _ []byte) error {
			if strings.HasSuffix(path, "/scrub") {
				change.Do(func() { f.changeSnapshot("1G") })
			}
			return nil
		})).Repair(t.Context(), bkv.RepairOptions{}))
		f.corruptValue(0, value)
		MustReturn(main.Repair(t.Context(), bkv.RepairOptions{Resume: true}))
		f.expectHealed()
	})
}

// The last step appends no entry, so only its barrier in "state" can show the rollback.
func TestRollbackToAnEarlierStepDuringTheLastOneVoidsTheReturn(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.FirstWindow, sizes.DirectoryBatchCount = 1, 1 })
		f.saveBranches(4, valueSize)
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		var backup string
		var hasListed atomic.Bool
		var rollBack sync.Once
		session := MustReturn(OpenBackend(newOperator(f.withRequestDelay(func(index int, request transport.Request) {
			if strings.HasSuffix(request.Path, "/packs") {
				hasListed.Store(true)
			} else if index == 1 && backup != "" && hasListed.Load() && IsWrite(request) && strings.HasSuffix(request.Path, "/state") {
				rollBack.Do(func() { f.ReplaceDisk(1, backup) })
			}
		})), bkv.DefaultRemote))
		defer session.Close()
		for !f.isInService(1) {
			hasListed.Store(false)
			if MustReturn(session.RunStep(t.Context(), backend.Step{Kind: backend.StepHealing, Duration: time.Nanosecond})); backup == "" {
				backup = f.BackUp(1)
			}
		}
		rollBack.Do(func() { t.Error("the server was not rolled back") })
		f.expectAlone(1)
	})
}

func TestFileThatIsLostAfterItsComparisonIsCopiedBeforeTheReturn(t *testing.T) {
	for _, usesRepair := range []bool{false, true} {
		t.Run(fmt.Sprint("repair ", usesRepair), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.adjustSizes(func(sizes *backend.Sizes) { sizes.DirectoryBatchCount = 1 })
				f.saveBranches(6, valueSize)
				f.ReplaceDisk(1, "")
				f.repair(bkv.RepairOptions{Start: true}, nil)
				healers := f.withRequestDelay(func(int, transport.Request) {})
				for range 3 { // The first step also copies everything, and each compares one directory.
					MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
				}
				MustSucceed(os.Remove(f.listFiles(1, ".0-")[0]))
				if f.isInService(1) {
					t.Fatal("the server has returned before the loss")
				} else if usesRepair {
					f.repair(bkv.RepairOptions{Quick: true}, nil)
				}
				for !f.isInService(1) {
					MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
				}
				f.expectAlone(1)
			})
		})
	}
}

// The seed has unsaved heads whose only copies are corrupt, so its hash meets lost slices before it ends.
func TestShortStepsHashPastALostSlice(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.HashBatch = 1 })
		labs, backup := f.saveBranches(3, valueSize), f.BackUp(0)
		var values [][]byte
		for _, l := range labs {
			saved := f.expected[l.branch]
			values = append(values, l.getValue(l.pushWithout(1)))
			f.expected[l.branch] = saved
		}
		f.restore(1, f.BackUp(0))
		f.ReplaceDisk(0, backup)
		for _, value := range values {
			f.corruptValue(1, value)
		}
		f.repair(bkv.RepairOptions{Start: true, Admit: true}, nil)
		healers := f.withRequestDelay(func(int, transport.Request) {})
		for stepCount := 0; !f.isInService(1); stepCount++ {
			if MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond)); stepCount == 100 {
				t.Fatalf("the server is not in service after %d steps", stepCount)
			}
		}
		f.expectAlone(1)
	})
}

func TestLostReplyToAFenceReceiptDoesNotEndARepair(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		unlucky := f.newLabOn(f.withWriteHook(func(_ int, path string, _ []byte) error {
			if strings.Contains(path, "/heads/") {
				return transport.ErrSyncFailed
			}
			return nil
		}), "main")
		unlucky.commit(1, valueSize)
		_, _ = unlucky.Push(t.Context(), bkv.PushOptions{}) // It flags the failed fsync.
		expectRepair(t, newOperator(f.withWriteHook(func(_ int, path string, data []byte) error {
			if strings.Contains(path, "/heads/") && len(data) == commitlog.AnchorSize {
				return errors.New("connection reset")
			}
			return nil
		})), bkv.RepairOptions{}, nil)
		f.expectHealed()
	})
}
