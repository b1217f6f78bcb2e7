package push_test

import (
	"context"
	"errors"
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
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lease"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// partialPushFixture is a pair on which a push of left, and optionally right, has missed one server.
type partialPushFixture struct {
	*Remote
	lab          *bkv.Repository
	old          bkv.Hash
	isDown       [2]atomic.Bool
	laggingIndex int
}

func newPartialPushFixture(t *testing.T, servers *Remote, laggingIndex int, branches ...string) *partialPushFixture {
	f := &partialPushFixture{Remote: servers, laggingIndex: laggingIndex}
	machine := servers.WithLinks(NewFastLink())
	for index := range servers.URLs {
		machine = machine.WithRequestErrors(index, func(transport.Request) error {
			if f.isDown[index].Load() {
				return transport.ErrNoConnection
			}
			return nil
		})
	}
	f.lab = machine.OpenClone(false)
	f.old = SaveNewCommit(t, f.lab, "old")
	for _, name := range []string{"right", "left"} {
		MustReturn(f.lab.CreateBranch(t.Context(), name, "main"))
	}
	MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"left", "right"}}))
	for _, name := range []string{"right", "left"} {
		MustReturn(f.lab.Switch(t.Context(), name))
		CommitKey(t, f.lab, name, "new")
	}
	f.isDown[laggingIndex].Store(true)
	if _, err := f.lab.Push(t.Context(), bkv.PushOptions{Branches: branches}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	return f
}

// checkAtomicity returns an error if some prefix of the lagging server's record has moved only one of the two branches.
func (f *partialPushFixture) checkAtomicity() (err error) {
	f.EditFiles(f.laggingIndex, remote.LengthsPath, func(data []byte) []byte {
		var replay lengthlog.Replay
		replay.Feed(data)
		tables := lengthlog.NewTables()
		for index := range replay.Records {
			tables.Apply(&replay.Records[index])
			if (tables.Refs["heads/left"].Head == f.old) != (tables.Refs["heads/right"].Head == f.old) {
				err = errors.New("the server has moved one branch of a push without the other")
			}
		}
		return data
	})
	return err
}

func TestLaterPushBringsAMissedPushOfSeveralBranchesWhole(t *testing.T) {
	for laggingIndex := range 2 {
		for _, course := range []string{"same head", "later partial pushes and a checkpoint", "sync of a lazy clone"} {
			t.Run(fmt.Sprint(course, ", server ", laggingIndex), func(t *testing.T) {
				RunOnLinks(t, func(t *testing.T, servers *Remote) {
					f := newPartialPushFixture(t, servers, laggingIndex, "left", "right")
					if strings.HasPrefix(course, "later") {
						for index := range 3 {
							CommitKey(t, f.lab, "left", fmt.Sprint(index))
							ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
						}
						_, _ = f.lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it reaches only one server
					}
					f.isDown[laggingIndex].Store(false)
					if strings.HasPrefix(course, "sync") {
						other := servers.WithLinks(NewFastLink()).OpenClone(true)
						MustSucceed(SwitchTo(t.Context(), other, "left", "origin/left"))
						CommitKey(t, other, "other", "1")
						MustReturn(other.Sync(t.Context(), bkv.SyncOptions{}))
					} else {
						MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{}))
					}
					if err := f.checkAtomicity(); err != nil {
						t.Error(err)
					}
				})
			})
		}
	}
}

func TestPushRunsNoReplicationUnlessItWouldSplitAnEarlierOne(t *testing.T) {
	for _, branches := range [][]string{{"left"}, {"left", "right"}} {
		t.Run(fmt.Sprint(branches), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				f := newPartialPushFixture(t, servers, 1, branches...)
				f.isDown[1].Store(false)
				CommitKey(t, f.lab, "left", "newer")
				MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{Branches: branches}))
				f.expectNoReplication(t)
			})
		})
	}
}

func TestPushWithoutTheServerThatHasAPushOfSeveralBranchesKeepsThemTogether(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		f.isDown[0].Store(true)
		f.isDown[1].Store(false)
		_, _ = f.lab.Push(t.Context(), bkv.PushOptions{}) // it may be partial or fail
		if err := f.checkAtomicity(); err != nil {
			t.Error(err)
		}
	})
}

func TestPushOfAnOwnBranchAfterAnOutageDoesNotSearchTheLengthRecord(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left")
		f.AppendEmptyEntries(0, 200_000)                                       // more than a push searches
		_, _ = f.lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it writes a checkpoint on the first server
		f.isDown[1].Store(false)
		MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{}))
		f.expectNoReplication(t)
	})
}

func (f *partialPushFixture) expectNoReplication(t *testing.T) {
	if strings.Contains(string(MustReturn(os.ReadFile(filepath.Join(f.Roots[f.laggingIndex], remote.LengthsPath)))), lengthlog.CopyAuthor) {
		t.Error("the push has waited for replication")
	}
}

func TestPushReplicatesAMissedPushAlthoughAnIdleClientHoldsTheLease(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		f.isDown[1].Store(false)
		f.holdLease(t)
		MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{}))
		if err := f.checkAtomicity(); err != nil {
			t.Error(err)
		}
	})
}

// holdLease holds the maintenance lease until the test ends, and runs no step.
func (f *partialPushFixture) holdLease(t *testing.T) {
	session := MustReturn(OpenSession(f.lab, "origin"))
	t.Cleanup(func() { session.Close() })
	held := lease.Lease{Session: session, Server: session.Members[0], Name: "lease", Timeout: time.Minute, MaxRenewalDuration: time.Hour}
	release, isAcquired := held.Acquire(t.Context(), time.Second)
	t.Cleanup(release)
	if !isAcquired {
		t.Fatal("the lease is held by another client")
	}
}

// Replication needs about 50 s, which is more than one step without the lease.
func TestPushContinuesAReplicationThatMakesProgress(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		MustReturn(f.lab.Switch(t.Context(), "right"))
		for index := range 14 {
			CommitRandomValues(t, f.lab, fmt.Sprint("large", index), 1, 100_000)
			ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		}
		f.isDown[1].Store(false)
		slowLink := NewFastLink()
		other := servers.CloneThrough(NewFastLink(), slowLink)
		MustSucceed(SwitchTo(t.Context(), other, "left", "origin/left"))
		CommitKey(t, other, "other", "1")
		slowLink.BytesPerSecond = 50_000
		f.holdLease(t)
		ExpectPush(t, other, bkv.PushSaved, nil)
		MustSucceed(f.checkAtomicity())
	})
}

// pushBehindALargeMissedValue pushes one key while the second server needs 240 s, on a simulated clock, for a missed push
// of two branches. It returns the time until the first server has that key, and the duration of the push.
func pushBehindALargeMissedValue(t *testing.T, servers *Remote) (commitDelay, pushDuration time.Duration) {
	f := newPartialPushFixture(t, servers, 1, "left", "right")
	MustReturn(f.lab.Switch(t.Context(), "right"))
	CommitRandomValues(t, f.lab, "large", 1, 12_000_000)
	MustReturn(f.lab.Switch(t.Context(), "left"))
	CommitKey(t, f.lab, "left", "newer")
	if _, err := f.lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"left", "right"}}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	slowLink := NewFastLink()
	other := servers.CloneThrough(NewFastLink(), slowLink)
	MustSucceed(SwitchTo(t.Context(), other, "left", "origin/left"))
	head := CommitKey(t, other, "other", "1")
	slowLink.BytesPerSecond = 50_000

	startTime := time.Now()
	var monitor sync.WaitGroup
	monitor.Go(func() {
		for ; commitDelay < 10*time.Minute; commitDelay += time.Second {
			if tables, _ := servers.ReplayRecord(0); tables.Refs["heads/left"].Head == head {
				return
			}
			time.Sleep(time.Second)
		}
		t.Error("the first server lacks the pushed head")
	})
	result, err := other.Push(t.Context(), bkv.PushOptions{})
	pushDuration = time.Since(startTime)
	monitor.Wait()
	if result.Status != bkv.PushPartial {
		t.Errorf("push = %q, %v; expected a partial push", result.Status, err)
	}
	slowLink.BytesPerSecond = NewFastLink().BytesPerSecond
	MustReturn(other.Push(t.Context(), bkv.PushOptions{}))
	if err := f.checkAtomicity(); err != nil {
		t.Error(err)
	}
	return commitDelay, pushDuration
}

func TestPushBoundsItsWaitForTheReplicationOfALargeValue(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		if _, pushDuration := pushBehindALargeMissedValue(t, servers); pushDuration > 90*time.Second {
			t.Errorf("the push took %s, expected at most the retry timeout and a minute", pushDuration)
		}
	})
}

func TestReplicationDoesNotDelayTheCommitOnTheHealthyServer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		if commitDelay, _ := pushBehindALargeMissedValue(t, servers); commitDelay > 10*time.Second {
			t.Errorf("the healthy server has no commit for %s", commitDelay)
		}
	})
}

func TestWaitForReplicationKeepsUsingAFullServerThatIsAhead(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		isFull := func(string, []byte) error { return transport.ErrNoSpace }
		GetOptions(f.lab).Remote = servers.WithLinks(NewFastLink()).WithAppendHook(0, isFull).Options.Remote
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		MustSucceed(f.checkAtomicity())
	})
}

func TestKnownIssuePushSplitsAPushThatOnlyAStaleServerHas(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		f.isDown[1].Store(false)
		session := MustReturn(OpenSession(f.lab, "origin"))
		MustSucceed(session.Load(t.Context(), lengthlog.Selection{}))
		MustSucceed(session.Members[0].SetStaleFlag(t.Context()))
		session.Close()
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		knownissue.ExpectFailure(t, "PR4", "has moved one branch of a push", f.checkAtomicity())
	})
}

// pushBehindEarlierEntry appends an entry of an earlier release, which states no group size, after a partial push of branches.
// It runs beforeFetch, fetches left in another clone, and returns the error of its push to the other server.
func pushBehindEarlierEntry(t *testing.T, servers *Remote, branches []string, beforeFetch ...string) error {
	f := newPartialPushFixture(t, servers, 1, branches...)
	tables, _ := f.ReplayRecord(0)
	ref := tables.Refs["heads/left"]
	entry := lengthlog.Entry{
		Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{7: 1}, Epoch: 1,
		Updates: []lengthlog.Update{{Name: "heads/left", Expected: ref.Token, Head: ref.Head, Slice: ref.Slice}},
	}
	f.EditFiles(0, remote.LengthsPath, func(data []byte) []byte { return append(data, MustReturn(entry.Encode())...) })
	if slices.Contains(beforeFetch, "checkpoint") {
		_, _ = f.lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it reaches only one server
	}
	if slices.Contains(beforeFetch, "push") {
		CommitKey(t, f.lab, "left", "later")
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
	}
	other := servers.OpenClone(false, "main")
	GetOptions(other).Remote = GetOptions(f.lab).Remote
	_, _ = other.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"left"}}) // it reaches only one server
	MustSucceed(SwitchTo(t.Context(), other, "left", "origin/left"))
	f.isDown[0].Store(true)
	f.isDown[1].Store(false)
	_, err := other.Push(t.Context(), bkv.PushOptions{})
	return err
}

func TestEntryOfAnEarlierReleaseDoesNotHideAMissedPushOfSeveralBranches(t *testing.T) {
	for _, beforeFetch := range [][]string{nil, {"push"}} {
		t.Run(fmt.Sprint(beforeFetch), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				err := pushBehindEarlierEntry(t, servers, []string{"left", "right"}, beforeFetch...)
				if err == nil || !strings.Contains(err.Error(), "must arrive whole") {
					t.Errorf("push = %v, expected it to name the earlier push", err)
				}
			})
		})
	}
}

func TestEntryOfAnEarlierReleaseDoesNotStopAPushThatSplitsNone(t *testing.T) {
	for _, beforeFetch := range [][]string{nil, {"push"}, {"checkpoint"}, {"checkpoint", "push"}} {
		t.Run(fmt.Sprint(beforeFetch), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				if err := pushBehindEarlierEntry(t, servers, []string{"left"}, beforeFetch...); !errors.Is(err, bkv.ErrPartial) {
					t.Errorf("push = %v, expected ErrPartial", err)
				}
			})
		})
	}
}

func TestKnownIssueEarlierEntryBeforeTheCheckpointHidesAMissedPush(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		var failure error
		if err := pushBehindEarlierEntry(t, servers, []string{"left", "right"}, "checkpoint"); errors.Is(err, bkv.ErrPartial) {
			failure = errors.New("the second server has one branch of the push")
		}
		knownissue.ExpectFailure(t, "XC2", "has one branch of the push", failure)
	})
}

func TestPushOfANewBranchDoesNotSplitItsFirstPushWhileTheLeaseIsHeld(t *testing.T) {
	for laterPushCount := range 2 {
		t.Run(fmt.Sprint(laterPushCount, " later partial pushes"), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				f := newPartialPushFixture(t, servers, 1, "left")
				MustReturn(f.lab.Switch(t.Context(), "main"))
				shared := CommitKey(t, f.lab, "main", "new")
				MustReturn(f.lab.CreateBranch(t.Context(), "results", "main"))
				MustReturn(f.lab.Switch(t.Context(), "results"))
				if _, err := f.lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"main", "results"}}); !errors.Is(err, bkv.ErrPartial) {
					t.Fatalf("push = %v, expected ErrPartial", err)
				}
				for range laterPushCount {
					CommitKey(t, f.lab, "results", "partial")
					ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
				}
				f.isDown[1].Store(false)
				f.holdLease(t)
				CommitKey(t, f.lab, "results", "saved")
				ExpectPush(t, f.lab, bkv.PushSaved, nil)
				if tables, _ := f.ReplayRecord(1); tables.Refs["heads/main"].Head != shared {
					t.Error("the second server has moved results without main")
				}
			})
		})
	}
}

func TestKnownIssueCloneSplitsItsOwnInterruptedPush(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "main")
		f.isDown[1].Store(false)
		options := &GetOptions(f.lab).Remote
		original := *options
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		*options = servers.WithLinks(NewFastLink()).WithAppendHook(0, func(path string, entry []byte) error {
			if path != remote.LengthsPath {
				return nil
			}
			f.EditFiles(0, path, func(data []byte) []byte { return append(data, entry...) })
			cancel()
			return context.Canceled
		}).Options.Remote
		together := bkv.PushOptions{Branches: []string{"left", "right"}}
		_, err := f.lab.Push(ctx, together)
		if tables, _ := f.ReplayRecord(0); err == nil || tables.Refs["heads/left"].Head == f.old {
			t.Fatalf("push = %v, expected an interruption after its first entry", err)
		}
		*options = original
		f.isDown[0].Store(true)
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		knownissue.ExpectFailure(t, "YC3", "has moved one branch of a push", f.checkAtomicity())
	})
}
