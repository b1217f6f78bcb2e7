package catchup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// newShortCopier returns the Copier of a new client whose step ends as early as it can.
func (f *fixture) newShortCopier() *Copier {
	c := f.newCopier()
	c.MaxLeaseWait, c.WindowDuration, c.ShouldStop = 0, time.Nanosecond, func() bool { return true }
	return c
}

// countCopyChecks counts the checks of an existing copy on the target, each of which syncs a pack directory.
func (f *fixture) countCopyChecks() *atomic.Int64 {
	var checkCount atomic.Int64
	f.Servers[1].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
		if request.Operation == replicatest.OperationReplace && strings.HasSuffix(request.Path, "/synced") {
			checkCount.Add(1)
		}
		return apply(request)
	})
	return &checkCount
}

// runShortSteps lets one short client after the other catch up the refs of pushes, and checks that no byte is copied twice.
func (f *fixture) runShortSteps(pushes map[string][]testPush, maxStepCount int, extraBytes int64) {
	f.T.Helper()
	var names []string
	expectedBytes := extraBytes
	for name, chain := range pushes {
		names, expectedBytes = append(names, name), expectedBytes+chain[len(chain)-1].Slice.GetEnd()
	}
	var copiedBytes int64
	for stepCount := 1; ; stepCount++ {
		c := f.newShortCopier()
		err := f.catchUp(c, names...)
		if copiedBytes += c.CopiedBytes.Load(); err == nil {
			break
		} else if ExpectError(f.T, err, ErrStopped); stepCount == maxStepCount {
			f.T.Fatalf("work remains after %d steps", stepCount)
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			_, isCaughtUp := c.CaughtUp[commitlog.GetRefID(name)]
			return isCaughtUp
		})
	}
	if copiedBytes != expectedBytes {
		f.T.Errorf("the steps copied %d bytes, expected %d", copiedBytes, expectedBytes)
	}
	for name, chain := range pushes {
		f.expectMoves(name, chain...)
	}
}

func TestShortStepsCheckNoCopyOfAnEarlierStep(t *testing.T) {
	f := newFixture(t)
	f.valueSize = 1100 << 10 // Two exceed one range file.
	pushes := map[string][]testPush{mainRef: f.pushChain(mainRef, 14)}
	checkCount := f.countCopyChecks()
	if f.runShortSteps(pushes, 14, 0); checkCount.Load() > 0 {
		t.Errorf("the steps checked %d earlier copies, expected none", checkCount.Load())
	}
}

func TestKilledCopyLosesAtMostOneWindow(t *testing.T) {
	f := newFixture(t)
	f.Environment.Sizes.FirstWindow = 4 * moveWeight
	pushes := f.pushChain(mainRef, 40)
	ctx, kill := context.WithCancel(t.Context())
	c, windowCount := f.newCopier(), -1
	c.WindowDuration, c.AfterWindow = time.Hour, func(context.Context, int64) {
		if windowCount++; windowCount == 1 {
			kill()
		}
	}
	ExpectError(t, c.CatchUp(ctx, []commitlog.RefID{commitlog.GetRefID(mainRef)}), context.Canceled)
	f.expectMoves(mainRef, pushes[:4]...)
}

// The size of an upload in parts is unknown before its last slice has been read, so one window has all of these moves.
func TestStoppedWindowAppendsTheOldestUploadsInParts(t *testing.T) {
	f := newFixture(t)
	var pushes []testPush
	for index := range 12 {
		f.valueSize = 1100 << 10
		part := f.prepare(fmt.Sprint("part", index))
		f.writeData(0, part)
		f.valueSize, f.partLinks = 100, []slice.Link{{Address: part.Slice}}
		pushes, f.partLinks = append(pushes, f.push(f.prepare(mainRef, pushes[max(index-1, 0):]...), 0)), nil
	}
	c := f.newShortCopier()
	c.ShouldStop = func() bool { return c.CopiedBytes.Load() > 1<<20 }
	ExpectError(t, f.catchUp(c, mainRef), ErrStopped)
	f.expectMoves(mainRef, pushes[:c.CopiedBytes.Load()/(1100<<10)]...)
	MustSucceed(t, f.catchUp(f.newCopier(), mainRef))
	f.expectMoves(mainRef, pushes...)
}

func TestShortStepsPlanSomeRefsAndFollowNoLinkToTheOthers(t *testing.T) {
	const refCount = 12
	f, pushes := newFixture(t), map[string][]testPush{}
	f.Environment.Sizes.WindowMoveCount = 2
	var names []string
	var heads []testPush
	for index := range refCount {
		names = append(names, fmt.Sprint("heads/lab", index))
		pushes[names[index]] = f.pushChain(names[index], 3)
		heads = append(heads, pushes[names[index]][2])
	}
	pushes[mainRef] = f.pushChain(mainRef, 1, heads...)

	c, plannedCount := f.newShortCopier(), 0
	c.AfterWindow = func(context.Context, int64) { plannedCount = refCount - len(c.unplanned) }
	if ExpectError(t, f.catchUp(c, names...), ErrStopped); plannedCount != 2 {
		t.Errorf("the step planned %d refs, expected 2", plannedCount)
	}
	f.runShortSteps(pushes, 4*refCount, -c.CopiedBytes.Load())
}

func TestGoalEndsTheCatchUpOfARefThatKeepsMoving(t *testing.T) {
	f := newFixture(t)
	f.valueSize = 1100 << 10
	pushes, goals := f.pushChain(mainRef, 3), map[commitlog.RefID]int64{}
	for err := ErrStopped; errors.Is(err, ErrStopped); pushes = append(pushes, f.pushChain(mainRef, 2, pushes[len(pushes)-1])...) {
		c := f.newShortCopier()
		if c.Goals = goals; len(pushes) > 12 {
			t.Fatal("the catch-up does not end")
		}
		err = f.catchUp(c, mainRef)
	}
	f.expectMoves(mainRef, pushes[:3]...)
}

func TestSideFileBehindARangeFileIsFound(t *testing.T) {
	f := newFixture(t)
	pushes := f.pushChain(mainRef, 3)
	for _, addresses := range [][]slice.Address{{pushes[0].Slice, pushes[1].Slice}, {pushes[2].Slice}} {
		_, err := f.newCopier().CopySlices(t.Context(), addresses)
		MustSucceed(t, err)
	}
	c := f.newCopier()
	MustSucceed(t, f.catchUp(c, mainRef))
	expectCopiedBytes(t, c)
	f.expectMoves(mainRef, pushes...)
}

func TestOneOfSimultaneousClientsReservesAFreeLease(t *testing.T) {
	const name = "step"
	f := newFixture(t)
	reserve := func() bool { return ReserveLease(t.Context(), f.session, f.session.Members[0], name) }
	isFree := func() bool { return IsLeaseFree(t.Context(), f.session, f.session.Members[0], name) }
	if results := []bool{reserve(), reserve(), isFree()}; !slices.Equal(results, []bool{true, false, true}) {
		t.Errorf("two reservations and IsLeaseFree returned %v, expected only the second reservation to fail", results)
	}
	release := AcquireLease(t.Context(), f.session, f.session.Members[0], name, true)
	if release == nil || reserve() || isFree() {
		t.Fatal("the reserved lease was not acquired, or is still available")
	}
	if release(); !reserve() {
		t.Error("the released lease cannot be reserved")
	}
}

func TestFailedSyncOfTheAbsentListTakesTheServerOutOfService(t *testing.T) {
	f := newFixture(t)
	target := f.session.Members[1]
	absent, err := ReadAbsent(t.Context(), target)
	MustSucceed(t, err)
	f.Servers[1].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
		reply, err := apply(request)
		if request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, "/absent") {
			err = transport.ErrSyncFailed
		}
		return reply, err
	})
	if err := absent.Append(t.Context(), target, nil, Broken, []slice.Address{f.prepare(mainRef).Slice}); err == nil || !target.HasSyncFailure() {
		t.Errorf("Append returned %v, and HasSyncFailure is %t; expected a failed fsync", err, target.HasSyncFailure())
	}
}

func TestTargetInServiceGetsEveryMoveThatNoRepairHasDropped(t *testing.T) {
	for _, test := range []struct {
		windowSize int
		isForeign  bool
	}{{100, false}, {100, true}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newFixture(t)
			early := f.pushChain(mainRef, 3)
			dropped, back := f.pushChain(mainRef, 6, early[2]), early[2]
			back.Kind, back.Sequence = commitlog.MoveHealing, 10
			later := f.pushChain(mainRef, 6, f.push(back, 0))
			c := f.newCopier()
			c.WindowSize, c.IsForeign = test.windowSize, test.isForeign
			MustSucceed(t, f.catchUp(c, mainRef))
			f.expectMoves(mainRef, slices.Concat(early, []testPush{back}, later)...)
			gap, err := ReadGap(t.Context(), c.target, commitlog.GetRefID(mainRef), early[2].Sequence, back.Move)
			if err != nil || !slices.EqualFunc(gap, dropped, func(move commitlog.Move, p testPush) bool { return move.Head == p.Head }) {
				t.Errorf("ReadGap returned %d moves and %v, expected the %d dropped ones", len(gap), err, len(dropped))
			}
		})
	}
}

func TestWindowsWalkTheHistoryBehindALostSliceOnce(t *testing.T) {
	const moveCount = 40
	f := newFixture(t)
	lost := f.pushChain(labRef, 1)[0]
	f.pushChain(mainRef, moveCount, lost)
	MustSucceed(t, os.Remove(f.getDataPath(0, lost.Slice.Pack)))
	c, checkCount := f.newCopier(), f.countCopyChecks()
	c.WindowSize = 1
	if err := f.catchUp(c, mainRef); !errors.Is(err, ErrNoCopy) || !strings.Contains(err.Error(), lost.Slice.String()) || checkCount.Load() > 0 {
		t.Errorf("CatchUp returned %v after %d checks of its own copies, expected the loss of %s and none", err, checkCount.Load(), lost.Slice)
	}
}

func TestCopierForgetsItsCopiesOnceARefHasAnUnexpectedHead(t *testing.T) {
	f := newFixture(t)
	f.Environment.Sizes.FirstWindow = 1
	pushes, backup := f.pushChain(mainRef, 4), f.Servers[1].Backup()
	c := f.newShortCopier()
	ExpectError(t, f.catchUp(c, mainRef), ErrStopped)
	f.Servers[1].RollBack(backup)
	_, err := c.session.BeginRepair(t.Context(), commitlog.StaleLoss, c.target)
	MustSucceed(t, err)
	c.ShouldStop = nil
	MustSucceed(t, f.catchUp(c, mainRef))
	f.expectMoves(mainRef, pushes...)
}
