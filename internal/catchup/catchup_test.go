package catchup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

const mainRef, labRef = "heads/main", "heads/lab"

type applyFunc = func(transport.Request) (transport.Reply, error)

func TestCatchUpCopiesOnlyTheMissedMovesInEveryWindowSize(t *testing.T) {
	for _, windowSize := range []int{1, 16, defaultWindowSize} {
		t.Run(fmt.Sprint(windowSize), func(t *testing.T) {
			f := newFixture(t)
			base := f.push(f.prepare(mainRef), 0, 1)
			main, lab := []testPush{base}, []testPush{base}
			for range 70 { // more than one entry holds
				lab = append(lab, f.push(f.prepare(labRef, lab[len(lab)-1]), 0))
				main = append(main, f.push(f.prepare(mainRef, main[len(main)-1], lab[len(lab)-1]), 0))
			}
			c := f.newCopier()
			c.WindowSize = windowSize
			MustSucceed(t, f.catchUp(c, mainRef, labRef, "heads/absent"))
			f.expectMoves(mainRef, main...)
			f.expectMoves(labRef, lab[1:]...)
			expectCopiedBytes(t, c, slices.Concat(main[1:], lab[1:])...)

			syncCount := f.Servers[1].SyncCount.Load()
			MustSucceed(t, f.catchUp(f.newCopier(), mainRef, labRef))
			if added := f.Servers[1].SyncCount.Load() - syncCount; added != 0 {
				t.Errorf("a repeated catch-up made %d writes", added)
			}
		})
	}
}

func TestCatchUpOfOneRefCopiesWhatItReachesOfOthers(t *testing.T) {
	f := newFixture(t)
	lab := f.pushChain(labRef, 5)
	main := f.pushChain(mainRef, 1, lab[3])
	c := f.newCopier()
	MustSucceed(t, f.catchUp(c, mainRef))
	f.expectMoves(mainRef, main...)
	f.expectMoves(labRef)
	expectCopiedBytes(t, c, append(main, lab[:4]...)...)
}

func TestUnacknowledgedBytesOfADataFileDoNotCount(t *testing.T) {
	f := newFixture(t)
	unsynced := f.push(f.prepare(mainRef), 0)
	f.writeData(1, unsynced)
	MustSucceed(t, f.catchUp(f.newCopier(), mainRef))
	MustSucceed(t, os.Truncate(f.getDataPath(1, unsynced.Slice.Pack), 0)) // a power loss, or the truncate of a paused rollback
	f.expectMoves(mainRef, unsynced)
}

func TestMirroredSliceIsCopiedOnlyIfTheTargetLacksItsTrailer(t *testing.T) {
	f := newFixture(t)
	whole := f.prepare(mainRef)
	short := f.prepare(mainRef, whole)
	whole.IsMirrored, short.IsMirrored = true, true
	f.writeData(1, f.push(whole, 0))
	f.writeData(1, f.push(short, 0))
	MustSucceed(t, os.Truncate(f.getDataPath(1, short.Slice.Pack), short.Slice.GetEnd()-1))
	c := f.newCopier()
	MustSucceed(t, f.catchUp(c, mainRef))
	f.expectMoves(mainRef, whole, short)
	expectCopiedBytes(t, c, short)
}

func TestEvidenceIsAnAcceptedMoveWithTheAddress(t *testing.T) {
	f := newFixture(t)
	// One commit is in two slices, and each server has another one.
	first := f.push(f.prepare(labRef), 0)
	second := first
	second.slice = &slice.Slice{Address: first.Slice, Data: slices.Clone(first.slice.Data)}
	second.slice.SetLocation(f.session.GenerateID(), 0)
	second.Slice = second.slice.Address
	f.push(second, 1)
	main := f.pushChain(mainRef, 1, first)
	c := f.newCopier()
	MustSucceed(t, f.catchUp(c, mainRef, labRef))
	f.expectMoves(mainRef, main...)
	if len(c.Diverged) > 0 {
		t.Errorf("equal heads count as diverged")
	}
}

func TestFoundCopyProvesNoClosureAndCountsAfterADirectorySync(t *testing.T) {
	f := newFixture(t)
	lab := f.pushChain(labRef, 1)
	main := f.pushChain(mainRef, 1, lab[0])
	MustSucceed(t, f.session.Members[1].Files.GetPacks().WriteSideFile(t.Context(), main[0].Slice, main[0].slice.Data))
	var isSynced atomic.Bool
	directory := path.Dir(f.session.Members[1].Files.GetPacks().GetSidePath(main[0].Slice))
	f.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		if request.Operation == replicatest.OperationReplace && path.Dir(request.Path) == directory {
			isSynced.Store(true)
		} else if request.Operation == transport.OperationAppend && strings.Contains(request.Path, "/heads/") && !isSynced.Load() {
			t.Errorf("an append to %s precedes the sync of %s", request.Path, directory)
		}
		return apply(request)
	})
	c := f.newCopier()
	MustSucceed(t, f.catchUp(c, mainRef))
	f.expectMoves(mainRef, main...)
	expectCopiedBytes(t, c, lab...)
}

func TestListedMoveIsNoEvidence(t *testing.T) {
	f := newFixture(t)
	lab := f.push(f.prepare(labRef), 0, 1)
	MustSucceed(t, os.Remove(f.getDataPath(1, lab.Slice.Pack)))
	absent, err := ReadAbsent(t.Context(), f.session.Members[1])
	MustSucceed(t, errors.Join(err, absent.Append(t.Context(), f.session.Members[1], nil, Broken, []slice.Address{lab.Slice})))
	ExpectError(t, New(f.session, nil, f.session.Members[1]).CopyClosure(t.Context(), []slice.Link{lab.getLink()}), ErrNoCopy)
	MustSucceed(t, f.newCopier().CopyClosure(t.Context(), []slice.Link{lab.getLink()}))
	f.expectMoves(labRef, lab)
}

func TestCorruptSliceBlocksOnlyWhatReachesIt(t *testing.T) {
	f := newFixture(t)
	lab := f.pushChain(labRef, 3)
	main := f.pushChain(mainRef, 1, lab[0])
	main = append(main, f.pushChain(mainRef, 1, main[0], lab[2])...)
	other := f.pushChain("heads/other", 2)
	lab[1].slice.Data[lab[1].Slice.Length/2] ^= 1 // in its value
	f.writeData(0, lab[1])
	c := f.newCopier()
	ExpectError(t, f.catchUp(c, mainRef, labRef, "heads/other"), ErrNoCopy)
	f.expectMoves(labRef, lab[0])
	f.expectMoves(mainRef, main[0])
	f.expectMoves("heads/other", other...)
	if len(c.Blocked) != 2 {
		t.Errorf("Blocked is %v, expected two refs", c.Blocked)
	}
}

func TestDivergedRefStaysUntilAMergeContainsTheTargetsHead(t *testing.T) {
	f := newFixture(t)
	base := f.push(f.prepare(mainRef), 0, 1)
	own := f.push(f.prepare(mainRef, base), 1)
	delete(f.ends, mainRef)
	others := f.pushChain(mainRef, 3, base)
	c := f.newCopier()
	MustSucceed(t, f.catchUp(c, mainRef))
	f.expectMoves(mainRef, base, own)
	if !slices.Equal(c.Diverged, []commitlog.RefID{commitlog.GetRefID(mainRef)}) {
		t.Errorf("Diverged is %v, expected %s", c.Diverged, mainRef)
	}
	f.writeData(0, own)
	merges := f.pushChain(mainRef, 2, others[2], own)
	MustSucceed(t, f.catchUp(f.newCopier(), mainRef))
	f.expectMoves(mainRef, base, own, merges[1])
}

func TestTagIsRepeatedOnTheFirstServerBeforeItIsCopied(t *testing.T) {
	f := newFixture(t)
	tag := f.pushChain("tags/v1", 1)
	MustSucceed(t, f.catchUp(f.newCopier(), "tags/v1"))
	f.expectMoves("tags/v1", tag...)
	if record, err := f.session.Members[0].ReadRecord(t.Context(), commitlog.GetRefID("tags/v1")); err != nil || !record.IsRepeat {
		t.Errorf("the last entry of the first server is %+v, expected a repeat: %v", record.Entry, err)
	}
}

func TestStoppedCopyIsContinuedByAnotherClient(t *testing.T) {
	f := newFixture(t)
	f.valueSize = 900 << 10
	pushes := f.pushChain(mainRef, 8)
	var copiedBytes int64
	for clientCount := 1; ; clientCount++ {
		c := f.newCopier()
		c.ShouldStop = func() bool { return c.CopiedBytes.Load() > 0 }
		err := f.catchUp(c, mainRef)
		if copiedBytes += c.CopiedBytes.Load(); err == nil && clientCount > 1 {
			break
		}
		ExpectError(t, err, ErrStopped)
		f.expectMoves(mainRef, slices.DeleteFunc(slices.Clone(pushes), func(p testPush) bool { return p.Slice.GetEnd() > copiedBytes })...)
	}
	f.expectMoves(mainRef, pushes...)
	if expected := pushes[7].Slice.GetEnd(); copiedBytes != expected {
		t.Errorf("the clients copied %d bytes, expected %d", copiedBytes, expected)
	}
}

func TestLargeBacklogIsLeftToTheHolderOfTheLease(t *testing.T) {
	f := newFixture(t)
	small, large := f.pushChain(labRef, 1), f.pushChain(mainRef, 5)
	release := AcquireLease(t.Context(), f.session, f.session.Members[1], CopyLease, false)
	c := f.newCopier()
	c.MaxBytesWithoutLease, c.MaxLeaseWait = 3000, 0
	MustSucceed(t, f.catchUp(c, labRef))
	f.expectMoves(labRef, small...)
	ExpectError(t, f.catchUp(c, mainRef), ErrBusy)
	release()
	MustSucceed(t, f.catchUp(c, mainRef))
	f.expectMoves(mainRef, large...)
}

func TestConcurrentCopiersWithLostRepliesAppendEachMoveOnce(t *testing.T) {
	f := newFixture(t)
	pushes := f.pushChain(mainRef, 150)
	var writeCount atomic.Int64
	f.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		reply, err := apply(request)
		if len(request.Data) > 0 && writeCount.Add(1)%5 == 0 {
			err = transport.ErrNoConnection
		}
		return reply, err
	})
	var group sync.WaitGroup
	for _, windowSize := range []int{7, 30, 1000} {
		c := f.newCopier()
		c.WindowSize = windowSize
		group.Go(func() {
			if err := f.catchUp(c, mainRef); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	f.expectMoves(mainRef, pushes...)
}

func TestRangeFileIsSplitIfNoConnectionOutlastsIt(t *testing.T) {
	f := newFixture(t)
	pushes := f.pushChain(mainRef, 4)
	f.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		if len(request.Data) > 3500 {
			return transport.Reply{}, errors.New("the connection was lost")
		}
		return apply(request)
	})
	MustSucceed(t, f.catchUp(f.newCopier(), mainRef))
	f.expectMoves(mainRef, pushes...)
}

// A record is read backwards in ranges, one of which can end just behind the start of the first entry.
func TestFirstMoveIsCopiedAtEveryLengthOfTheRecord(t *testing.T) {
	f := newFixture(t)
	for authorSize := 0; authorSize < 120; authorSize += 8 {
		name := fmt.Sprint("heads/lab", authorSize)
		var pushes []testPush
		for index := range 5 {
			next := f.prepare(name, pushes[max(index-1, 0):]...)
			next.Author = strings.Repeat("a", 60+authorSize)
			pushes = append(pushes, f.push(next, 0))
		}
		MustSucceed(t, f.catchUp(f.newCopier(), name))
		f.expectMoves(name, pushes...)
	}
}

func TestBackwardMoveOfARepairIsNotCopiedToAMemberInService(t *testing.T) {
	f := newFixture(t)
	base := f.push(f.prepare(mainRef), 0, 1)
	head := f.push(f.prepare(mainRef, base), 0, 1)
	back, restored := base, head
	back.Kind, back.Sequence, restored.Sequence = commitlog.MoveHealing, 3, 4
	f.push(back, 0)
	later := f.pushChain(mainRef, 1, f.push(restored, 0))
	MustSucceed(t, f.catchUp(f.newCopier(), mainRef))
	f.expectMoves(mainRef, base, head, later[0])
}

func TestWindowIsFilledIfTheRefsHaveMovedOneAfterAnother(t *testing.T) {
	const refCount, moveCount, windowSize = 16, 12, 64
	f, pushes := newFixture(t), map[string][]testPush{}
	var names []string
	for index := range refCount {
		names = append(names, fmt.Sprint("heads/lab", index))
		pushes[names[index]] = f.pushChain(names[index], moveCount)
	}
	c, windowCount := f.newCopier(), -1
	c.WindowSize, c.AfterWindow = windowSize, func(context.Context, int64) { windowCount++ }
	MustSucceed(t, f.catchUp(c, names...))
	if maxCount := 2 * refCount * moveCount / windowSize; windowCount > maxCount {
		t.Errorf("the catch-up has used %d windows, expected at most %d", windowCount, maxCount)
	}
	for _, name := range names {
		f.expectMoves(name, pushes[name]...)
	}
}

// The steps of both members start at once, so one can fail before the other selects its source.
func TestCatchUpWithoutASourceReportsTheFailureOfTheSource(t *testing.T) {
	f := newFixture(t)
	f.push(f.prepare(mainRef), 0)
	c := f.newCopier()
	c.source = nil
	ExpectError(t, c.CatchUp(t.Context(), []commitlog.RefID{commitlog.GetRefID(mainRef)}), ErrSourceFailed)
}
