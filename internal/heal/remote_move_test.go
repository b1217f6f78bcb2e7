package heal_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

var moveOptions = bkv.CopyOptions{RetireSource: true}

// newSuccessor returns an empty pair that the later clones of f can reach.
func (f *fixture) newSuccessor() *fixture {
	successor := f.newDestination(2)
	f.Options.Remote = getJointOptions(f.Remote, successor.Remote)
	return successor
}

func (l *lab) expectRetiredRemote() {
	l.f.T.Helper()
	l.commit(1, 10)
	_, pushErr := l.Push(l.f.T.Context(), bkv.PushOptions{})
	_, fetchErr := l.Fetch(l.f.T.Context(), bkv.FetchOptions{})
	_, admissionErr := l.Repair(l.f.T.Context(), bkv.RepairOptions{Admit: true})
	_, listErr := bkv.ListRemote(l.f.T.Context(), l.f.URLs[:1], l.f.Options.Remote)
	for index, err := range []error{pushErr, fetchErr, admissionErr, listErr} {
		if !errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(err.Error(), "set-url") {
			l.f.T.Errorf("operation %d on the old servers returned %v, expected the advice set-url", index, err)
		}
	}
}

func TestMoveRetiresTheSourceAndLosesNoDate(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, f *fixture) {
		successor := f.newSuccessor()
		main, first, _ := f.pushFleet()
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		heads, reflog := main.saveHourly(2), f.readReflog()
		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		if actual := successor.readReflog(); fmt.Sprint(actual) != fmt.Sprint(reflog) {
			t.Errorf("the reflog is %q, expected %q", actual, reflog)
		}
		first.expectRetiredRemote()
		f.copyTo(f.newDestination(1), bkv.CopyOptions{}, bkv.PushUnknown, bkv.ErrCorrupt)
		for _, l := range []*lab{main, first} {
			MustSucceed(l.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
			heads = append(heads, main.saveHourly(1)...)
			f.copyTo(successor, moveOptions, bkv.PushUpToDate, nil)
		}
		first.push(nil)
		heads = append(heads, main.saveHourly(1)...)
		successor.expectDates(heads, false)
		successor.expectHealed()
	})
}

func TestMoveRetiresNothingUnlessItCanRetireEveryServer(t *testing.T) {
	for name, prepare := range map[string]func(f, successor *fixture) (source *fixture, undo func()){
		"source is down": func(f, _ *fixture) (*fixture, func()) {
			f.Servers[1].IsDown.Store(true)
			return f, func() { f.Servers[1].IsDown.Store(false) }
		},
		"source is read-only": func(f, _ *fixture) (*fixture, func()) {
			return &fixture{Remote: f.WithAppendHook(1, func(string, []byte) error { return transport.ErrRejected })}, func() {}
		},
		"one URL": func(f, _ *fixture) (*fixture, func()) {
			remote := *f.Remote
			remote.URLs = f.URLs[:1]
			return &fixture{Remote: &remote}, func() {}
		},
		"destination is down": func(f, successor *fixture) (*fixture, func()) {
			successor.Servers[1].IsDown.Store(true)
			return f, func() {}
		},
		"source is an offsite copy": func(f, _ *fixture) (*fixture, func()) {
			offsite := f.newDestination(1)
			f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
			return offsite, offsite.expectHealed
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, successor := f.newLab("main"), f.newDestination(2)
				main.save(1)
				source, undo := prepare(f, successor)
				options := getJointOptions(source.Remote, successor.Remote)
				options.AllowPartial = true
				if _, err := bkv.CopyRemote(t.Context(), source.URLs, successor.URLs, moveOptions, options); err == nil {
					t.Fatal("the move has succeeded")
				}
				undo()
				main.save(1)
			})
		})
	}
}

// A lab pushes before one request of the move, which then may be killed. Whatever the lab was told is saved must be on the successor.
func TestMoveHasEveryPushThatIsSavedDuringIt(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed ", isKilled), func(t *testing.T) {
			t.Parallel()
			outcomes := map[bool]int{}
			for requestIndex, hasPushed := int64(1), true; hasPushed; requestIndex += int64(max(*copyFaultStride/10, 1)) {
				runInBubble(t, 2, func(t *testing.T, f *fixture) {
					main, successor := f.newLab("main"), f.newDestination(2)
					main.save(1)
					ctx, kill := context.WithCancel(t.Context())
					defer kill()
					var requestCount atomic.Int64
					source := f.Remote
					for index := range f.Servers {
						source = source.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
							// The count omits the many reads of the feeds, which change nothing.
							if strings.Contains(request.Path, "/feeds/") || requestCount.Add(1) != requestIndex {
								return send(request)
							}
							main.commit(1, 10)
							_, err := main.Push(t.Context(), bkv.PushOptions{})
							if outcomes[err == nil]++; err == nil {
								f.expected["main"] = ReadAllValues(t, main.Repository, "HEAD")
							}
							if err = send(request); isKilled {
								kill()
							}
							return err
						})
					}
					_, err := bkv.CopyRemote(ctx, f.URLs, successor.URLs, moveOptions, getJointOptions(source, successor.Remote))
					if hasPushed = requestCount.Load() >= requestIndex; isKilled {
						_, err = bkv.CopyRemote(t.Context(), f.URLs, successor.URLs, moveOptions, getJointOptions(f.Remote, successor.Remote))
					}
					// The successor may also have a push that has reached only one server.
					if MustSucceed(err); successor.ReadHeads(0)["heads/main"] == MustReturn(main.Resolve(t.Context(), "HEAD")) {
						f.expected["main"] = ReadAllValues(t, main.Repository, "HEAD")
					}
					main.expectRetiredRemote()
					successor.expectHealed()
				})
			}
			if outcomes[true] == 0 || outcomes[false] == 0 {
				t.Errorf("%d pushes were saved and %d were not, expected some of each", outcomes[true], outcomes[false])
			}
		})
	}
}

// The move ends between the two entries of a push, or between its last entry and the read of the snapshot.
func TestPushThatSpansAMoveIsNotSaved(t *testing.T) {
	for serverIndex := range 2 {
		t.Run(fmt.Sprint("server ", serverIndex), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				successor := f.newDestination(2)
				var hasMoved atomic.Bool
				l := f.newLabOn(f.WithAppendHook(serverIndex, func(path string, data []byte) error {
					if IsEntryAppend(path, data) && !hasMoved.Swap(true) {
						f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
					}
					return nil
				}), "main")
				l.commit(1, 10)
				if _, err := l.Push(t.Context(), bkv.PushOptions{}); err == nil || !hasMoved.Load() {
					t.Errorf("Push = %v, and the move has run: %t", err, hasMoved.Load())
				}
			})
		})
	}
}

func TestMoveKeepsBothHeadsOfASplitBranch(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor := f.newSuccessor()
		h := newSplitHistory(f)
		h.syncWithout(0, 1)
		h.syncWithout(1, 0)
		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		for index := range 2 {
			if heads := fmt.Sprint(successor.ReadHeads(index)); !strings.Contains(heads, f.ReadHeads(0)["heads/main"].String()) ||
				!strings.Contains(heads, f.ReadHeads(1)["heads/main"].String()) {
				t.Errorf("server %d has the heads %s, expected both of the split", index, heads)
			}
		}
		for _, l := range h.labs {
			MustSucceed(l.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
			MustReturn(l.Sync(t.Context(), bkv.SyncOptions{}))
		}
		f.expected["main"] = ReadAllValues(t, h.labs[1].Repository, "HEAD")
		successor.expectHealed()
	})
}

func TestMoveIsUndoneByAnAdmissionUnderNewNames(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		f.configure("max-push-size", "20G")
		f.copyTo(f.newDestination(2), moveOptions, bkv.PushSaved, nil)
		main.expectRetiredRemote()
		time.Sleep(time.Minute)
		f.restoreBackups(f.BackUp(0), f.BackUp(1))
		f.admit(newOperator(f.Remote), nil)
		main.save(1)
		f.expectHealed()
		if settings := MustReturn(main.ConfigureRemote(t.Context(), bkv.DefaultRemote, "", "")); len(settings) != 3 || settings["max-push-size"] != "20G" {
			t.Errorf("the settings are %v, expected those from before the move", settings)
		}
	})
}

func TestRepeatedReplacementRecordsNoFurtherLoss(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		offsite, successor := f.newDestination(1), f.newSuccessor()
		main := f.newLab("main")
		main.save(1)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		time.Sleep(time.Hour)
		heads := main.saveHourly(2)
		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushUpToDate, nil)
		main.save(1)
		successor.expectDates(heads, false)
	})
}

// sendHeartbeat writes to the servers as an idle watcher does. A copy then knows that their clocks have reached this time.
func (f *fixture) sendHeartbeat() {
	session := MustReturn(OpenBackend(newOperator(f.Remote), bkv.DefaultRemote))
	defer session.Close()
	MustSucceed(session.SendHeartbeat(f.T.Context(), "heads/main", backend.Heartbeat{Release: "test"}))
}

func TestSuccessorReportsAWatcherThatHasNotReachedIt(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		f.sendHeartbeat()
		offsite, successor := f.newDestination(1), f.newDestination(2)
		f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		if statuses := MustReturn(newOperator(successor.Remote).ListBranchStatuses(t.Context(), "")); statuses[0].HeartbeatTime.IsZero() || statuses[0].Release != "test" {
			t.Errorf("the branches are %+v, expected the heartbeat of main", statuses)
		}
	})
}

func TestHeartbeatKeepsItsTimeWhileOneServerIsReplacedAfterTheOther(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		readTime := func() time.Time {
			return MustReturn(newOperator(f.Remote).ListBranchStatuses(t.Context(), ""))[0].HeartbeatTime
		}
		for range 2 {
			f.sendHeartbeat()
			expected := time.Now()
			for _, index := range []int{0, 1, 0} {
				time.Sleep(time.Hour)
				f.ReplaceDisk(index, "")
				f.admit(newOperator(f.Remote), nil)
				if actual := readTime(); actual.Sub(expected).Abs() > time.Minute {
					t.Fatalf("after the replacement of server %d the heartbeat has the time %v, expected %v", index, actual, expected)
				}
			}
		}
	})
}

func TestLabsContinueAfterARestoreOfBackupsFromBeforeAMove(t *testing.T) {
	for _, changesURLs := range []bool{false, true} {
		t.Run(fmt.Sprint("changes URLs: ", changesURLs), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				successor := f.newDestination(2)
				f.Options.Remote = getJointOptions(f.Remote, successor.Remote)
				main := f.newLab("main")
				main.save(1)
				f.restoreBackups(f.BackUp(0), f.BackUp(1)) // A restore from before the move makes no predecessor acceptable.
				f.admit(newOperator(f.Remote), nil)
				backups := []string{f.BackUp(0), f.BackUp(1)}
				time.Sleep(time.Hour)
				f.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
				for _, restored := range []*fixture{successor, f, successor} {
					MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, restored.URLs...))
					if restored == successor {
						main.save(1)
					} else if _, err := main.Fetch(t.Context(), bkv.FetchOptions{}); err == nil || !strings.Contains(err.Error(), "before a move") {
						t.Fatalf("a fetch from the predecessor returned %v, expected a refusal", err)
					}
				}
				restored := successor
				if changesURLs {
					restored = f
					MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs...))
				}
				restored.restoreBackups(backups...)
				if _, err := main.Repair(t.Context(), bkv.RepairOptions{Admit: true}); err == nil || !strings.Contains(err.Error(), "in a new repository") {
					t.Fatalf("the admission in the lab returned %v, expected the advice of a new repository", err)
				}
				restored.admit(newOperator(restored.Remote), nil)
				main.save(1)
				restored.expectHealed()
			})
		})
	}
}

func TestLabSavesPartiallyWhileOneServerHasABackupFromBeforeAMove(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor := f.newDestination(2)
		f.Options.Remote = getJointOptions(f.Remote, successor.Remote)
		main := f.newLab("main")
		main.save(1)
		backup := f.BackUp(1)
		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		main.save(1)
		successor.restore(1, backup)
		main.commit(1, 10)
		ExpectPush(t, main.Repository, bkv.PushPartial, bkv.ErrPartial)
		successor.ReplaceDisk(1, "")
		successor.admit(main.Repository, nil)
		main.save(1)
		successor.expectHealed()
	})
}

func TestOffsiteCopyContinuesAfterARestoreOfBackupsFromBeforeAMove(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		successor, offsite := f.newDestination(2), f.newDestination(1)
		f.Options.Remote = getJointOptions(f.Remote, successor.Remote)
		main := f.newLab("main")
		main.save(1)
		backups := []string{f.BackUp(0), f.BackUp(1)}
		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		MustSucceed(main.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		main.save(1)
		successor.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		time.Sleep(time.Hour)
		successor.restoreBackups(backups...)
		successor.admit(newOperator(successor.Remote), nil)
		offsite.copyTo(successor, bkv.CopyOptions{Replace: true}, bkv.PushSaved, nil)
		successor.expectHealed()
		time.Sleep(time.Hour)
		heads := main.saveHourly(2)
		successor.sendHeartbeat()
		successor.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
		offsite.expectDates(heads, false)
	})
}

func TestMoveCompletesAfterAnAcceptedLoss(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, f *fixture) {
		successor, author := f.newSuccessor(), f.OpenClone(false)
		lost := rand.Text()
		CommitKey(t, author, "value", lost)
		CommitKey(t, author, "value", "a later version")
		ExpectPush(t, author, bkv.PushSaved, nil)
		for index := range f.URLs {
			CorruptValue(t, f.GlobFiles(index, "packs/*.data"), lost)
		}
		expectRepair(t, newOperator(f.Remote), bkv.RepairOptions{AcceptLoss: true}, nil)
		f.copyTo(successor, bkv.CopyOptions{}, bkv.PushSaved, nil)
		lab := f.OpenClone(false)
		head := SaveNewCommit(t, lab, "later")

		f.copyTo(successor, moveOptions, bkv.PushSaved, nil)
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, successor.URLs...))
		ExpectRevision(t, successor.OpenClone(false), "origin/main", head)
		SaveNewCommit(t, lab, "last")
	})
}
