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
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

func TestLabRefusesARemoteThatIsCreatedDuringItsCommand(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runOnRemote(t, serverCount, func(t *testing.T, f *fixture) {
				const newDirectory = replica.StorePrefix + "new"
				// The lab's discovery finds the new store directories without a snapshot, and its next read finds one in each.
				hooked, initRemote := f.Remote, sync.OnceFunc(func() { MustSucceed(bkv.InitRemote(t.Context(), f.URLs, f.Options.Remote)) })
				for index := range serverCount {
					var readCount atomic.Int64
					hooked = hooked.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
						if request.Operation == transport.OperationRead && strings.HasPrefix(request.Path, newDirectory) &&
							strings.HasSuffix(request.Path, replica.StatePath) && readCount.Add(1) > 1 {
							initRemote()
						}
						return send(request)
					})
				}
				main, offsite := f.newLabOn(hooked, "main"), f.newDestination(1)
				main.save(1)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				for index, root := range f.Roots {
					f.ReplaceDisk(index, "")
					MustSucceed(os.Mkdir(filepath.Join(root, fmt.Sprint(newDirectory, index)), 0o700))
				}
				for range 2 {
					if _, err := main.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
						t.Fatalf("a fetch from the unrelated remote returned %v, expected ErrCorrupt", err)
					}
				}
				offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
				main.save(1)
				f.expectHealed()
			})
		})
	}
}

// killRebuild kills the replacement of offsite by successor before its first entry.
func killRebuild(t *testing.T, offsite, successor *fixture) {
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	killed := successor.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if request.Operation == transport.OperationAppend && strings.Contains(request.Path, "/heads/") {
			kill()
			return transport.ErrNoConnection
		}
		return send(request)
	})
	_, err := bkv.CopyRemote(ctx, offsite.URLs, successor.URLs, bkv.CopyOptions{Replace: true}, getJointOptions(offsite.Remote, killed))
	expectError(t, "the killed rebuild", err, context.Canceled)
}

func TestUnfinishedRebuildServesNoNewClone(t *testing.T) {
	for _, replaces := range []bool{true, false} {
		t.Run(fmt.Sprintf("replaces=%t", replaces), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				ctx, offsite, successor := t.Context(), f.newDestination(1), f.newDestination(2)
				f.newLab("main").save(1)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				analyst := successor.CloneFrom()
				CommitKey(t, analyst, "note", "1")
				for range 2 {
					killRebuild(t, offsite, successor)
					_, err := analyst.Fetch(ctx, bkv.FetchOptions{})
					expectError(t, "Fetch", err, replica.ErrUnfinishedRebuild)
					_, err = analyst.Push(ctx, bkv.PushOptions{})
					expectError(t, "Push", err, replica.ErrUnfinishedRebuild)
					_, err = bkv.ListRemote(ctx, successor.URLs, successor.Options.Remote)
					expectError(t, "ListRemote", err, replica.ErrUnfinishedRebuild)
				}
				options := successor.Options.Remote
				options.AllowPartial = true
				MustReturn(bkv.ListRemote(ctx, successor.URLs, options))

				offsite.copyTo(successor, bkv.CopyOptions{Replace: replaces}, bkv.PushSaved, nil)
				MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
				ExpectRevision(t, analyst, "origin/main", f.ReadHeads(0)["heads/main"])
			})
		})
	}
}

func TestRebuildFromAnUnfinishedCopyNeedsAllowPartial(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		unfinished, successor := f.newDestination(1), f.newDestination(2)
		f.newLab("main").save(1)
		killRebuild(t, f, unfinished)
		options := getJointOptions(unfinished.Remote, successor.Remote)
		for _, expectedErr := range []error{bkv.ErrInvalid, nil} {
			_, err := bkv.CopyRemote(t.Context(), unfinished.URLs, successor.URLs, bkv.CopyOptions{Replace: true}, options)
			expectError(t, "the rebuild", err, expectedErr)
			options.AllowPartial = true
		}
	})
}

func TestCopyFromAnUnfinishedRebuildKeepsTheDatesOfTheOffsiteCopy(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		heads, offsite, successor := f.newLab("main").saveHourly(2), f.newDestination(1), f.newDestination(2)
		f.sendHeartbeat()
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		time.Sleep(time.Hour)
		killRebuild(t, offsite, successor)

		successor.copyTo(offsite, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
		offsite.expectDates(heads, false)
		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		successor.expectDates(heads, false)
	})
}

func TestUnusedSuccessorTakesACopy(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		main.save(1)
		f.copyTo(offsite, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
		MustReturn(offsite.collectGarbage(offsite.Remote, backend.CollectRequest{}))
		time.Sleep(time.Hour)
		heads := main.saveHourly(2)
		f.sendHeartbeat()
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.expectHealed()
		offsite.expectDates(heads, false)
		_, err := offsite.collectGarbage(offsite.Remote, backend.CollectRequest{})
		expectError(t, "CollectRemoteGarbage of the copy", err, bkv.ErrInvalid)
	})
}

func TestSuccessorWithAPushOfItsOwnTakesNoCopy(t *testing.T) {
	for _, branch := range []string{"main", "other"} {
		t.Run(branch, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, successor := f.newLab("main"), f.newDestination(2)
				main.save(1)
				f.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
				f.newLab("late").save(1)
				(&lab{successor.OpenClone(true, branch), successor, branch}).save(1)
				f.copyTo(successor, bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrInvalid)
				MustReturn(successor.collectGarbage(successor.Remote, backend.CollectRequest{}))
			})
		})
	}
}

func TestKnownIssueUnrenamedCopyPassesItsPushesToARealServer(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		spare := f.newDestination(2)
		f.Options.Remote = getJointOptions(f.Remote, spare.Remote)
		for index := range spare.Servers {
			spare.ReplaceDisk(index, f.BackUp(index))
		}
		spare.newLab("test").save(1)
		operator := newOperator(f.Remote)
		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs[0], spare.URLs[1]))
		_, _ = operator.Repair(t.Context(), bkv.RepairOptions{}) // A refusal would be correct.
		var failure error
		if len(f.ReadHeads(0)) > 1 {
			failure = errors.New("the real server has the branch of the spare")
		}
		knownissue.ExpectFailure(t, "N25", "the branch of the spare", failure)
	})
}

func TestTagThatIsCreatedAgainAfterARestoreBlocksNoCopy(t *testing.T) {
	for caseIndex := range 4 {
		serverCount, returnsFirst := 1+caseIndex%2, caseIndex >= 2
		t.Run(fmt.Sprint(serverCount, " servers, return first ", returnsFirst), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, offsite := f.newLab("main"), f.newDestination(serverCount)
				main.save(1)
				analyst, backups := f.newLab("analysis"), []string{f.BackUp(0), f.BackUp(1)}
				pushTag := func(l *lab) bkv.Hash {
					l.save(1)
					MustReturn(l.CreateTag(t.Context(), "v1", "HEAD"))
					MustReturn(l.Push(t.Context(), bkv.PushOptions{Tags: true}))
					return MustReturn(l.Resolve(t.Context(), "v1"))
				}
				lost := backend.Head{Name: "tags/v1", Commit: pushTag(main)}
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				f.restoreBackups(backups...)
				f.admit(newOperator(f.Remote), nil)
				current := pushTag(analyst) // The author of the first tag never returns.
				expectTag := func(remote *fixture) {
					t.Helper()
					for index := range remote.Servers {
						if heads := remote.ReadHeads(index); heads[lost.Name] != current || heads[backend.GetRecoveredName(lost)] != lost.Commit {
							t.Errorf("server %d has %v, expected the tag at %.12s, and a branch for %.12s", index, heads, current, lost.Commit)
						}
					}
					remote.verify(false, nil)
				}
				if returnsFirst {
					offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
					offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushUpToDate, nil)
					expectTag(f)
					MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
				}
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
				expectTag(offsite)
				MustReturn(bkv.CopyRemote(t.Context(), offsite.URLs, f.URLs, bkv.CopyOptions{Replace: true}, getJointOptions(f.Remote, offsite.Remote)))
				expectTag(f)
				f.copyTo(f.newDestination(2), moveOptions, bkv.PushSaved, nil)
			})
		})
	}
}

func TestCopyMovesNoTagUnlessItsSourceHasLostData(t *testing.T) { expectUnmovedTagOfCopy(t, 1) }

func TestCopyMovesNoTagOfAPairWhoseFirstServerWasReplaced(t *testing.T) { expectUnmovedTagOfCopy(t, 2) }

func expectUnmovedTagOfCopy(t *testing.T, serverCount int) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(serverCount)
		main.save(2)
		f.restoreBackups(f.BackUp(0), f.BackUp(1)) // This loss precedes both tags.
		f.admit(newOperator(f.Remote), nil)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		for revision, repository := range map[string]*bkv.Repository{"HEAD": main.Repository, "HEAD~1": offsite.OpenClone(false)} {
			MustReturn(repository.CreateTag(t.Context(), "v1", revision))
			MustReturn(repository.Push(t.Context(), bkv.PushOptions{Tags: true}))
		}
		expected := offsite.ReadHeads(0)["tags/v1"]
		if serverCount == 2 {
			offsite.ReplaceDisk(0, "")
			offsite.admit(newOperator(offsite.Remote), nil)
		}
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushRefused, bkv.ErrRefused)
		if actual := offsite.ReadHeads(0)["tags/v1"]; actual != expected {
			t.Errorf("the tag of the copy is at %.12s, expected %.12s", actual, expected)
		}
	})
}

func TestReturnKeepsTheLostHeadOfABranchThatHasMovedOn(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, offsite := f.newLab("main"), f.newDestination(serverCount)
				main.save(1)
				retired, backups := f.OpenClone(false), []string{f.BackUp(0), f.BackUp(1)}
				lost := backend.Head{Name: "heads/main", Commit: SaveNewCommit(t, retired, "lost")}
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				f.restoreBackups(backups...)
				f.admit(newOperator(f.Remote), nil)
				for _, status := range []bkv.PushStatus{bkv.PushSaved, bkv.PushUpToDate} {
					main.save(1)
					offsite.copyTo(f, bkv.CopyOptions{Replace: true}, status, nil)
					for index := range f.Servers {
						f.ExpectHeads(index, map[string]bkv.Hash{"main": MustReturn(main.Resolve(t.Context(), "HEAD")), getShortRecoveredName(lost): lost.Commit})
					}
					f.verify(false, nil)
					MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
				}
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushRefused, bkv.ErrRefused)
				MustReturn(main.Pull(t.Context(), bkv.PullOptions{Branch: getShortRecoveredName(lost)}))
				main.save(1)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				offsite.expectHealed()
			})
		})
	}
}

func getShortRecoveredName(head backend.Head) string {
	return strings.TrimPrefix(backend.GetRecoveredName(head), backend.BranchPrefix)
}

func TestReturnKeepsAHeadThatAnAcceptedLossHasDiscarded(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		main.save(1)
		retired := &lab{f.OpenClone(false), f, "main"}
		key := retired.save(1)
		lost := backend.Head{Name: "heads/main", Commit: MustReturn(retired.Resolve(t.Context(), "HEAD"))}
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		for index := range f.Servers {
			f.corruptValue(index, retired.getValue(key))
		}
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		SaveNewCommit(t, main.Repository, "later")
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		ExpectValue(t, f.OpenClone(false), lost.Commit.String(), key, string(retired.getValue(key)))
		MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
	})
}

func TestCopyRefusesTheDatesAtWhichItsSourceHadLostAHead(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite, rebuilt := f.newLab("main"), f.newDestination(1), f.newDestination(2)
		restored := main.saveHourly(1)[0]
		backups := []string{f.BackUp(0), f.BackUp(1)}
		main.saveHourly(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		f.restoreBackups(backups...)
		f.admit(newOperator(f.Remote), nil)
		time.Sleep(time.Hour)
		restored.date = time.Now()
		time.Sleep(time.Hour)
		MustReturn(main.Sync(t.Context(), bkv.SyncOptions{}))
		later := main.saveHourly(2)
		f.sendHeartbeat()
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.copyTo(rebuilt, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		for _, remote := range []*fixture{f, offsite, rebuilt} {
			remote.expectDates([]datedHead{restored}, true)
			remote.expectDates(later, false)
		}
	})
}

func TestMoveKeepsTheDatesAfterARestoreUnlessItsCopyHadBegun(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasBegun=%t", hasBegun), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, successor := f.newLab("main"), f.newDestination(2)
				restored := main.saveHourly(1)[0]
				backups := []string{f.BackUp(0), f.BackUp(1)}
				if hasBegun {
					main.saveHourly(1)
					f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
				}
				f.restoreBackups(backups...)
				f.admit(newOperator(f.Remote), nil)
				time.Sleep(time.Hour)
				restored.date = time.Now()
				time.Sleep(time.Hour)
				MustReturn(main.Sync(t.Context(), bkv.SyncOptions{}))
				later := main.saveHourly(2)
				f.copyTo(successor, bkv.CopyOptions{RetireSource: true}, bkv.PushSaved, nil)
				successor.expectDates([]datedHead{restored}, hasBegun)
				successor.expectDates(later, false)
			})
		})
	}
}

// returnAfterRestore restores both servers, runs a routine copy, and returns the lost data. The result is the head after that restore.
func (f *fixture) returnAfterRestore(losesPush bool) datedHead {
	main, offsite := f.newLab("main"), f.newDestination(1)
	restored := main.saveHourly(1)[0]
	backups, status := []string{f.BackUp(0), f.BackUp(1)}, bkv.PushUpToDate
	if losesPush {
		main.saveHourly(1)
		status = bkv.PushSaved
	}
	f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
	f.restoreBackups(backups...)
	f.admit(newOperator(f.Remote), nil)
	time.Sleep(time.Hour)
	restored.date = time.Now()
	time.Sleep(time.Hour)
	f.newLab("other").save(1)
	f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
	offsite.copyTo(f, bkv.CopyOptions{Replace: true}, status, nil)
	return restored
}

func TestReturnKeepsTheDatesOfAnIdleBranch(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) { f.expectDates([]datedHead{f.returnAfterRestore(false)}, false) })
}

func TestReturnRefusesTheDatesAtWhichItsHeadWasLost(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		restored := f.returnAfterRestore(true)
		f.expectDates([]datedHead{restored}, true)
		if _, err := f.resolveDate("main", restored.date); err != nil && !strings.Contains(err.Error(), "restore") {
			t.Errorf("the refusal does not name the restore: %v", err)
		}
	})
}

func TestReturnKeepsTheDatesOutsideOfEachLoss(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		restored := main.saveHourly(1)[0]
		backups := [][]string{{f.BackUp(0), f.BackUp(1)}, {f.BackUp(0), f.BackUp(1)}}
		var answered, lost []datedHead
		for index, pair := range backups {
			if index > 0 { // The push back gets the sequence of the lost move, so the copy's record has no gap.
				MustReturn(main.Sync(t.Context(), bkv.SyncOptions{}))
				answered = main.saveHourly(2)
			}
			main.saveHourly(1)
			f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
			f.restoreBackups(pair...)
			f.admit(newOperator(f.Remote), nil)
			time.Sleep(time.Hour)
			lost = append(lost, datedHead{date: time.Now(), head: restored.head})
			time.Sleep(time.Hour)
		}
		f.newLab("other").save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		time.Sleep(time.Hour)
		answered = append(answered, datedHead{date: time.Now(), head: MustReturn(main.Resolve(t.Context(), "HEAD"))})
		time.Sleep(time.Hour)
		for range 2 {
			f.expectDates(lost, true)
			f.expectDates(answered, false)
			answered = append(answered, main.saveHourly(1)...)
		}
	})
}

func TestInterruptedReturnRefusesTheDatesOfItsLastEntry(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		restored, backup := main.saveHourly(1)[0], f.BackUp(0)
		main.save(100) // more moves than one entry holds
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		f.restoreBackups(backup)
		f.admit(newOperator(f.Remote), nil)
		time.Sleep(time.Hour)
		restored.date = time.Now()
		time.Sleep(time.Hour)

		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		killed := f.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if request.Operation == transport.OperationAppend && strings.Contains(request.Path, "/heads/") && len(request.Data) > 1000 {
				defer kill()
			}
			return send(request)
		})
		_, err := bkv.CopyRemote(ctx, offsite.URLs, f.URLs, bkv.CopyOptions{Replace: true}, getJointOptions(offsite.Remote, killed))
		expectError(t, "the killed return", err, context.Canceled)
		later := &lab{f.OpenClone(false), f, "main"}
		if head := MustReturn(later.Resolve(t.Context(), "HEAD")); head == restored.head || head == MustReturn(main.Resolve(t.Context(), "HEAD")) {
			t.Fatalf("the head is %.12s, expected one between the restored and the last", head)
		}
		later.save(1)
		f.expectDates([]datedHead{restored}, true)
	})
}

func TestCopyRefusesTheDatesAtWhichItsSourceHadDiscardedAHead(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestored=%t", isRestored), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, offsite, rebuilt := f.newLab("main"), f.newDestination(1), f.newDestination(2)
				earlier := main.saveHourly(2)
				value := main.getValue(main.save(1))
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				f.corruptValue(0, value)
				f.corruptValue(1, value)
				f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
				time.Sleep(time.Hour)
				lost := []datedHead{{time.Now(), earlier[1].head}}
				if time.Sleep(time.Hour); isRestored {
					expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
					MustReturn(main.Sync(t.Context(), bkv.SyncOptions{}))
				}
				f.newLab("other").save(1)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				offsite.copyTo(rebuilt, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
				for _, remote := range []*fixture{offsite, rebuilt} {
					remote.expectDates(lost, true)
					remote.expectDates(earlier[:1], false)
				}
			})
		})
	}
}

func TestCopyRefusesTheDatesAfterARebuildFromAnOlderCopy(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor, older, newer := f.newSuccessor(), f.newDestination(1), f.newDestination(1)
		main := f.newLab("main")
		lost := main.saveHourly(1)
		f.copyTo(older, bkv.CopyOptions{}, bkv.PushSaved, nil)
		main.saveHourly(1)
		f.copyTo(newer, bkv.CopyOptions{}, bkv.PushSaved, nil)
		older.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		time.Sleep(time.Hour)
		lost[0].date = time.Now()
		time.Sleep(time.Hour)
		(&lab{successor.OpenClone(true, "other"), successor, "other"}).save(1)
		successor.copyTo(older, bkv.CopyOptions{}, bkv.PushSaved, nil)
		older.expectDates(lost, false)

		MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		MustReturn(main.Sync(t.Context(), bkv.SyncOptions{}))
		later := main.saveHourly(2)
		successor.sendHeartbeat()
		successor.copyTo(newer, bkv.CopyOptions{}, bkv.PushSaved, nil)
		newer.expectDates(lost, true)
		newer.expectDates(later, false)
	})
}

func TestCopyRefusesTheDatesOfAnUnsavedHeadThatItsSourceHasLost(t *testing.T) {
	for _, name := range []string{"lost", "pushed again", "on the survivor"} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, offsite := f.newLab("main"), f.newDestination(1)
				expected, replacedIndex := main.saveHourly(1)[0], 0
				f.Servers[1].IsDown.Store(true)
				main.commit(1, 10)
				main.push(bkv.ErrPartial)
				f.Servers[1].IsDown.Store(false)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				if name == "on the survivor" {
					expected.head, replacedIndex = MustReturn(main.Resolve(t.Context(), "HEAD")), 1
				}
				f.ReplaceDisk(replacedIndex, "")
				f.admit(newOperator(f.Remote), nil)
				time.Sleep(time.Hour)
				expected.date = time.Now()
				if time.Sleep(time.Hour); name == "pushed again" {
					main.push(nil)
				}
				f.newLab("other").save(1)
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				offsite.expectDates([]datedHead{expected}, replacedIndex == 0)
			})
		})
	}
}

func TestReturnRestoresSeveralAcceptedLosses(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		var values [][]byte
		for range 20 {
			values = append(values, main.getValue(main.save(1)))
		}
		main.save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		for _, value := range values {
			f.corruptValue(0, value)
			f.corruptValue(1, value)
		}
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		f.expectHealed()
	})
}

func TestKnownIssueCopyOverlooksItsLostRecordBetweenTwoPasses(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.pushTags(1)
		offsite := f.newDestination(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.removeFiles("/tags/")
		var failure error
		result, err := bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, offsite.Remote))
		if err == nil && result.Status == bkv.PushUpToDate {
			failure = errors.New("the run has succeeded without the tag")
		}
		knownissue.ExpectFailure(t, "ZO14", "without the tag", failure)
	})
}

func TestReturnKeepsADiscardedHeadThatItsBranchHasOutgrown(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, offsite := f.newLab("main"), f.newDestination(1)
		main.save(1)
		retired := &lab{f.OpenClone(false), f, "main"}
		key := retired.save(1)
		lost := backend.Head{Name: "heads/main", Commit: MustReturn(retired.Resolve(t.Context(), "HEAD"))}
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		for index := range f.Servers {
			f.corruptValue(index, retired.getValue(key))
		}
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		SaveNewCommit(t, main.Repository, "later")
		SaveNewCommit(t, main.Repository, "last")
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		ExpectValue(t, f.OpenClone(false), lost.Commit.String(), key, string(retired.getValue(key)))
		offsite.copyTo(f, bkv.CopyOptions{Replace: true}, bkv.PushUpToDate, nil)
	})
}
