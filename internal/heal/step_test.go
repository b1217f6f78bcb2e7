package heal_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/heal"
	"github.com/cuvela/bkv/internal/protocol"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// killPush runs a push of a new commit of branch, and kills it before the first write that isFatal accepts.
func (f *fixture) killPush(branch string, valueCount, size int, isFatal func(path string, data []byte) bool) (killed *lab, value []byte) {
	ctx, cancel := context.WithCancel(f.T.Context())
	defer cancel()
	var isKilled atomic.Bool
	killed = f.newLabOn(f.withWriteHook(func(_ int, path string, data []byte) error {
		if isKilled.Load() || (ctx.Err() == nil && isFatal(path, data)) {
			isKilled.Store(true)
			cancel()
			return transport.ErrRejected
		}
		return nil
	}), branch)
	value = killed.getValue(killed.commit(valueCount, size))
	if _, err := killed.Push(ctx, bkv.PushOptions{}); err == nil {
		f.T.Fatal("the push was not killed")
	}
	isKilled.Store(false)
	return killed, value
}

func isRefEntry(path string, data []byte) bool { return isEntry(path, data, "/heads/") }

func TestAbandonedPushIsRolledBackAfterTheLockTimeout(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		_, value := f.killPush("main", 2, valueSize, isRefEntry)
		path, offset := f.findValue(0, value)
		editFile(path, func(data []byte) []byte { return data[:offset] })
		for _, expectedSize := range []int64{int64(offset), 0} {
			f.runSteps()
			if size := MustReturn(os.Stat(path)).Size(); size != expectedSize {
				t.Errorf("the torn pack has %d bytes, expected %d", size, expectedSize)
			}
			time.Sleep(backend.DefaultLockTimeout)
		}
		expectAtMost(t, "the number of locks", int64(len(f.listFiles(0, "/locks/"))), 1)
		time.Sleep(24 * time.Hour)
		f.runSteps()
		expectAtMost(t, "the number of locks after a day", int64(len(f.listFiles(0, "/locks/"))), 0)
		f.expectHealed()
	})
}

func TestSavedSliceThatDamageHasShortenedIsNeverTruncated(t *testing.T) {
	for _, replayLimit := range []int64{0, 1} {
		t.Run(fmt.Sprint("RollbackReplay ", replayLimit), func(t *testing.T) {
			runOnRemote(t, 1, func(t *testing.T, f *fixture) {
				AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.RollbackReplay = replayLimit })
				main := f.newLab("main")
				path, _ := f.findValue(0, main.getValue(main.save(2)))
				MustSucceed(os.Remove(strings.TrimSuffix(path, ".data") + ".index"))
				editFile(path, func(data []byte) []byte { return data[:len(data)-30] })
				size := MustReturn(os.Stat(path)).Size()
				time.Sleep(2 * backend.DefaultLockTimeout)
				f.runSteps()
				MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
				f.repair(bkv.RepairOptions{}, nil) // It needs those bytes.
				f.expectHealed()
				if actual := MustReturn(os.Stat(path)).Size(); actual != size {
					t.Errorf("the last copy has %d bytes left of %d", actual, size)
				}
			})
		})
	}
}

func TestSweepAddsTheNoteOfAKilledWriter(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		watcher := f.newLab("main")
		f.runSteps()
		killed, _ := f.killPush("main", 1, valueSize, func(path string, _ []byte) bool { return strings.Contains(path, "/feeds/") })
		f.expected["main"] = ReadAllValues(t, killed.Repository, "HEAD")
		time.Sleep(backend.DefaultLockTimeout)
		f.runSteps()
		f.runSteps()
		MustReturn(watcher.Fetch(t.Context(), bkv.FetchOptions{}))
		ExpectRevision(t, watcher.Repository, "origin/main", MustReturn(killed.Resolve(t.Context(), "HEAD")))
		f.expectHealed()
		size := f.sumSizes(0, "/feeds/")
		for range 2 {
			time.Sleep(backend.DefaultLockTimeout)
			f.runSteps()
		}
		expectAtMost(t, "the growth of the feeds without pushes", f.sumSizes(0, "/feeds/")-size, 0)
	})
}

func TestDivergedHeadsGetRecoveredBranchesOnBothServers(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		labs := []*lab{f.newLab("main"), f.newLab("main")}
		for index, l := range labs {
			l.pushWithout(index)
			f.expected[fmt.Sprintf("recovered/main-%.8s", MustReturn(l.Resolve(t.Context(), "HEAD")))] = f.expected["main"]
		}
		delete(f.expected, "main")
		if splits := f.repair(bkv.RepairOptions{Quick: true}, nil).Splits; !slices.Equal(splits, []string{"heads/main"}) {
			t.Errorf("Splits is %q, expected heads/main", splits)
		}
		f.expectHealed()
		for index, l := range labs {
			ExpectRevision(t, f.CloneFrom(f.URLs[1-index]), "origin/main", MustReturn(l.Resolve(t.Context(), "HEAD")))
		}
		MustReturn(labs[0].Sync(t.Context(), bkv.SyncOptions{}))
		f.expected = map[string]map[string]string{"main": ReadAllValues(t, labs[0].Repository, "HEAD")}
		f.expectHealed()
	})
}

func TestStepRemovesOnlyOldTemporaryFiles(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		directory := filepath.Dir(f.listFiles(0, ".data")[0])
		for _, name := range []string{"old", "new"} {
			time.Sleep(2 * time.Hour)
			MustSucceed(os.WriteFile(filepath.Join(directory, ".bkv-tmp-"+name), nil, 0o666))
			editFile(filepath.Join(directory, ".bkv-tmp-"+name), slices.Clone)
		}
		f.runSteps()
		if paths := f.listFiles(0, ".bkv-tmp-"); len(paths) != 1 || !strings.HasSuffix(paths[0], "new") {
			t.Errorf("the temporary files are %q, expected the new one", paths)
		}
	})
}

// withSession runs work in an operation of a new client.
func (f *fixture) withSession(work func(context.Context, *replica.Session) error) {
	session := MustReturn(replica.Open(GetBackendConfig(newOperator(f.Remote), bkv.DefaultRemote)))
	defer session.Close()
	MustSucceed(session.RunOperation(f.T.Context(), func(ctx context.Context) error {
		return runUnlessFailed(session.Refresh(ctx, nil), func() error { return work(ctx, session) })
	}))
}

func (f *fixture) setScrubLimit(byteCount int) {
	MustReturn(newOperator(f.Remote).ConfigureRemote(f.T.Context(), "", heal.ScrubLimitSetting, fmt.Sprint(byteCount)))
}

func (f *fixture) readProgress(index int) (progress backend.RepairProgress) {
	f.withSession(func(ctx context.Context, session *replica.Session) (err error) {
		progress, err = heal.ReadProgress(ctx, session.Members[index], session.Members[index].GetError() != nil)
		return err
	})
	return progress
}

func TestScrubHealsBitRotWithinTheDailyLimitOfEachClone(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const limit = 1 << 20
		main, _, _ := f.pushFleet()
		value := main.getValue(main.commit(20, 100<<10))
		main.push(nil)
		f.corruptValue(1, value)
		f.setScrubLimit(0)
		f.runSteps()
		f.setScrubLimit(limit)
		dayCount := 0
		for ; f.readProgress(0).LastScrubTime.IsZero() || f.readProgress(1).LastScrubTime.IsZero(); dayCount++ {
			_, byteCount := f.CountReads(func() {
				for range 3 {
					MustSucceed(RunMaintenanceStep(t.Context(), main.Repository))
				}
			})
			// Each server's batch can end with a part beyond the limit, and a corrupt part is read again and copied.
			expectAtMost(t, "the bytes of one day", byteCount, 2*limit+limit/2)
			if time.Sleep(24 * time.Hour); dayCount > 20 {
				t.Fatal("the pass does not end")
			}
		}
		if dayCount < 4 {
			t.Errorf("the pass has taken only %d days", dayCount)
		}
		f.expectHealed()
	})
}

func TestIdleStepAndHealingCostNoMoreInALargerStore(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.ReturnHash = 64 << 10 }) // The store is larger.
		main, first, second := f.pushFleet()
		var idleCounts []int64
		for range 2 {
			f.runSteps()
			f.runSteps()
			requestCount, byteCount := f.CountReads(func() { MustSucceed(RunMaintenanceStep(t.Context(), main.Repository)) })
			expectAtMost(t, "the bytes of an idle step", byteCount, 32<<10)
			idleCounts = append(idleCounts, requestCount)
			for range 60 {
				second.commit(2, 40<<10)
				second.push(nil)
			}
		}
		expectAtMost(t, "the requests of an idle step", idleCounts[1], idleCounts[0])
		f.runSteps()
		measure := func(name string, lostBytes int64, heal func()) {
			_, byteCount := f.CountReads(heal)
			expectAtMost(t, "the bytes read after "+name, byteCount, 3*lostBytes+256<<10)
			f.expectHealed()
		}
		getLag := func() int64 { return f.sumSizes(0, ".data") - f.sumSizes(1, "/packs/") + f.sumSizes(1, ".index") }

		path, _ := f.findValue(1, second.getValue(second.save(1)))
		editFile(path, func(data []byte) []byte { return data[:len(data)-1] })
		f.verify(true, bkv.ErrCorrupt)
		measure("one short pack", 2*valueSize, func() { f.repair(bkv.RepairOptions{Quick: true}, nil) })

		backup := f.BackUp(1)
		first.save(30)
		f.restore(1, backup)
		measure("a restore", getLag(), func() { f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil) })

		f.runSteps()
		f.setScrubLimit(0) // The outage outlasts the pause of the scrub, which has its own byte limit.
		for range 40 {
			first.pushWithout(1)
		}
		measure("an outage", 40*2*valueSize, f.runSteps)
	})
}

func TestReadOnlyClientAndHeldLeaseMakeAStepDoNothing(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").pushWithout(1)
		readOnly := newOperator(f.withWriteHook(func(int, string, []byte) error { return transport.ErrRejected }))
		expectError(t, "the step of a read-only client", RunMaintenanceStep(t.Context(), readOnly), nil)
		var once sync.Once
		MustSucceed(RunMaintenanceStep(t.Context(), newOperator(f.withWriteHook(func(_ int, path string, _ []byte) error {
			if strings.Contains(path, "/packs/") {
				once.Do(func() {
					f.runSteps()
					expectAtMost(t, "the bytes that the second client has copied", f.sumSizes(1, "/packs/"), 0)
				})
			}
			return nil
		}))))
		f.expectHealed()
	})
}

func TestCollectionFreesOnlyOldUploadsThatNoMoveReaches(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		_, first, _ := f.pushFleet()
		first.pushWithout(0)
		saved := f.sumSizes(0, "/packs/") + f.sumSizes(1, "/packs/")
		killed, _ := f.killPush("large", 10, 100<<10, isRefEntry)
		garbage := f.sumSizes(0, "/packs/") + f.sumSizes(1, "/packs/") - saved
		collect := func(request backend.CollectRequest, expectedBytes int64) {
			t.Helper()
			if freedBytes, err := f.collectGarbage(f.Remote, request); err != nil || freedBytes != expectedBytes {
				t.Errorf("CollectGarbage(%+v) = %d, %v; expected %d", request, freedBytes, err, expectedBytes)
			}
		}
		collect(backend.CollectRequest{MinAge: time.Hour}, 0)
		time.Sleep(time.Hour)
		f.Servers[1].IsDown.Store(true)
		_, err := f.collectGarbage(f.Remote, backend.CollectRequest{})
		expectError(t, "CollectGarbage with one server", err, bkv.ErrUnreachable)
		f.Servers[1].IsDown.Store(false)
		collect(backend.CollectRequest{MinAge: time.Hour, IsDryRun: true}, garbage)
		collect(backend.CollectRequest{MinAge: time.Hour}, garbage)
		collect(backend.CollectRequest{}, 0)
		killed.push(nil)
		f.runSteps()
		f.expectHealed()
	})
}

func TestCollectionRefusesIfAHeaderIsUnreadable(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.commit(10, 100<<10)
		main.push(nil)
		lock := f.listFiles(0, "/locks/")[0]
		editFile(f.listFiles(0, filepath.Base(lock)+".data")[0], func(data []byte) []byte { data[50] ^= 1; return data })
		size := f.sumSizes(0, "/packs/")
		_, err := f.collectGarbage(f.Remote, backend.CollectRequest{})
		expectError(t, "CollectGarbage", err, bkv.ErrCorrupt)
		expectAtMost(t, "the deleted bytes", size-f.sumSizes(0, "/packs/"), 0)
	})
}

// The writer pauses before each of its writes in turn, and the collection's deletions arrive before or after the rest of the push.
func TestCollectionBesideAPausedWriterLeavesNoDanglingHead(t *testing.T) {
	for pauseIndex := range int64(14) {
		t.Run(fmt.Sprint("write ", pauseIndex), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				for _, deletesLate := range []bool{false, true} {
					var writeCount atomic.Int64
					var once sync.Once
					paused, resumed, pushed := make(chan struct{}), make(chan struct{}), make(chan struct{})
					writer := f.newLabOn(f.withWriteHook(func(_ int, path string, _ []byte) error {
						if count := writeCount.Add(1); count == pauseIndex+1 {
							close(paused)
							<-resumed
						}
						return nil
					}), "main")
					writer.commit(1, valueSize)
					go func() {
						defer close(pushed)
						if _, err := writer.Push(t.Context(), bkv.PushOptions{}); err != nil {
							t.Errorf("the paused push returned %v", err)
						}
					}()
					select {
					case <-paused:
					case <-pushed:
					}
					resume := func() { once.Do(func() { close(resumed) }); <-pushed }
					MustReturn(f.collectGarbage(f.withWriteHook(func(_ int, path string, _ []byte) error {
						if deletesLate && strings.Contains(path, "/packs/") {
							resume()
						}
						return nil
					}), backend.CollectRequest{}))
					resume()
					f.expected["main"] = ReadAllValues(t, writer.Repository, "HEAD")
					f.expectHealed()
				}
			})
		})
	}
}

func TestCloneRewritesTheCorruptionThatItHasRead(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		t.Run(fmt.Sprint("lazy ", isLazy), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main := f.newLab("main")
				key := main.save(2)
				f.runSteps()
				f.corruptValue(0, main.getValue(key))
				reader := &lab{f.OpenClone(isLazy), f, "main"}
				if reader.getValue(key); !isLazy { // A full fetch draws its server.
					_, _ = reader.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
				}
				for _, expected := range [][]string{f.URLs[:1], nil} {
					if lost := MustReturn(reader.GetStatus(t.Context(), "")).LostServers; !slices.Equal(lost, expected) {
						t.Errorf("LostServers is %q, expected %q", lost, expected)
					}
					reader.save(1)
				}
				f.expectHealed()
			})
		})
	}
}

func TestSettingsAreValidatedAndShared(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		operator := newOperator(f.Remote)
		for _, arguments := range [][2]string{{"unknown", ""}, {"max-push-size", "large"}, {"max-push-size", "-1"}} {
			_, err := operator.ConfigureRemote(t.Context(), "", arguments[0], arguments[1])
			expectError(t, fmt.Sprint("ConfigureRemote", arguments), err, bkv.ErrInvalid)
		}
		MustReturn(operator.ConfigureRemote(t.Context(), "", "max-push-size", "1k"))
		main := f.newLab("main")
		main.commit(1, valueSize)
		main.push(bkv.ErrInvalid)
	})
}

func TestMaintenanceRemovesAnUnsavedHeadWhoseOnlyCopyIsLost(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		saved := f.expected["main"]
		f.corruptValue(0, main.getValue(main.pushWithout(1)))
		f.expected["main"] = saved
		f.runSteps()
		f.expectHealed()
		main.push(nil)
		f.expectHealed()
	})
}

// A client fetches an entry whose fsync has failed, the entry vanishes before the first fence, and the client then links to its slice.
func TestSecondPassOfACollectionFindsALinkToAVanishedEntry(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		reader, record := f.newLab("main"), f.listFiles(0, "/heads/")[0]
		saved, before := f.expected["main"], MustReturn(os.ReadFile(record))
		f.newLab("main").save(1)
		after := MustReturn(os.ReadFile(record))
		MustSucceed(os.Remove(f.listFiles(0, "/witness-")[0]))
		MustSucceed(os.WriteFile(record, before, 0o666))
		var fetch, push sync.Once
		var hasFetched atomic.Bool
		MustReturn(f.collectGarbage(f.withWriteHook(func(_ int, path string, _ []byte) error {
			if strings.Contains(path, "/heads/") {
				fetch.Do(func() {
					MustSucceed(os.WriteFile(record, after, 0o666))
					MustReturn(reader.Pull(t.Context(), bkv.PullOptions{}))
					MustSucceed(os.WriteFile(record, before, 0o666))
					hasFetched.Store(true)
				})
			} else if hasFetched.Load() && (strings.HasSuffix(path, "/state") || strings.Contains(path, "/packs/")) {
				push.Do(func() {
					MustSucceed(SwitchTo(t.Context(), reader.Repository, "other"))
					reader.branch = "other"
					reader.save(1)
				})
			}
			return nil
		}), backend.CollectRequest{}))
		f.expected["main"] = saved
		f.expectHealed()
	})
}

func TestStatusShowsTheProgressAndTheTimeLeftOfAFill(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(300)
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		var progress backend.RepairProgress
		session := MustReturn(protocol.Open(GetBackendConfig(newOperator(f.withWriteHook(func(_ int, path string, _ []byte) error {
			if strings.Contains(path, "/packs/") {
				time.Sleep(10 * time.Second)
			}
			return nil
		})), bkv.DefaultRemote)))
		defer session.Close()
		for hasMore := true; hasMore && progress.ReplicatedPercent == 0; progress = f.readProgress(1) {
			hasMore = MustReturn(session.RunStep(t.Context(), backend.Step{Duration: time.Millisecond}))
		}
		moveCount := f.countMoves(1, "main")
		if moveCount == 300 || progress.ReplicatedPercent != 100*moveCount/300 || progress.RemainingSeconds == 0 {
			t.Errorf("the progress after one window is %+v, expected %d of 300 moves and a time", progress, moveCount)
		}
	})
}

func TestFailedSyncKeepsAMemberOutOfServiceUntilARepairHasHashedIt(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		value := main.getValue(main.save(1))
		main.save(1)
		unlucky := f.newLabOn(f.withWriteHook(func(index int, path string, _ []byte) error {
			if index == 1 && strings.Contains(path, "/heads/") {
				return transport.ErrSyncFailed
			}
			return nil
		}), "main")
		unlucky.commit(1, valueSize)
		unlucky.push(bkv.ErrPartial)
		f.corruptValue(1, value) // after the remount
		if f.runSteps(); f.isInService(1) {
			t.Fatal("maintenance has returned the server to service")
		}
		f.repair(bkv.RepairOptions{Quick: true}, nil)
		f.expectHealed()
	})
}

func TestScrubStartsAgainIfItsFileNamesAnImpossibleSlice(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		f.runSteps()
		editFile(f.listFiles(0, "/buckets/scrub")[0], func(data []byte) []byte {
			body := strings.NewReplacer(`"IsHashing":false`, `"IsHashing":true`, `"Pending":[]`, `"Pending":[{"Length":-1}]`).Replace(string(data[2*codec.IDSize:]))
			if !strings.Contains(body, "-1}]") {
				t.Errorf("the file has another encoding: %s", body)
			}
			return []byte(codec.ComputeDigest([]byte(body)).String() + body)
		})
		f.runSteps()
		expectAtMost(t, "MissingCommitCount", int64(f.readProgress(0).MissingCommitCount), 0)
	})
}

// countMoves returns the sequence of the last move of branch on the server at index.
func (f *fixture) countMoves(index int, branch string) (moveCount int) {
	f.withSession(func(ctx context.Context, session *replica.Session) error {
		record, err := session.Members[index].ReadRecord(ctx, commitlog.GetRefID("heads/"+branch))
		moveCount = int(record.GetMove().Sequence)
		return err
	})
	return moveCount
}
