package backend_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/upgrade"
)

func TestCreateRefusesAUsedDirectoryAndTwoURLsOfOne(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
		MustSucceed(os.Symlink(directory, link))
		for _, urls := range [][]string{f.URLs, {t.TempDir(), f.URLs[1]}, {directory, link}} {
			expectError(t, fmt.Sprint("Create of ", urls), bkv.InitRemote(t.Context(), urls, bkv.RemoteOptions{}), bkv.ErrInvalid)
		}
		MustSucceed(bkv.InitRemote(t.Context(), []string{directory}, bkv.RemoteOptions{}))
		f.expectRefs()
	})
}

func TestPushMovesABranchOnlyToADescendant(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab, rival := f.newClient(), f.newClient()
		first, second := lab.saveCommit("first"), lab.saveCommit("second")
		lab.expectPush(backend.UpToDate, nil, second)
		lab.expectPush(backend.UpToDate, nil, first)
		expectEqual(t, "WasRefused", rival.expectPush(backend.Refused, bkv.ErrRefused, rival.commit("rival")).WasRefused, true)
		f.expectRefs(toRef(second))
	})
}

func TestPushNeverMovesATag(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		tag := rename(lab.commit("first"), tagRef)
		lab.expectPush(backend.Saved, nil, tag)
		lab.expectPush(backend.UpToDate, nil, tag)
		lab.expectPush(backend.Refused, bkv.ErrRefused, rename(lab.commit("second"), tagRef))
		expectEqual(t, "the fetched tag", f.newClient().fetch(allRefs).GetRef(tagRef), backend.Ref{Name: tagRef, Head: tag.Commit, IsSavedTag: true})
	})
}

func TestPushChecksEveryHeadBeforeItMovesARef(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		saved, rival := f.newClient().saveCommit("saved"), f.newClient()
		head := rival.commit("rival")
		result := rival.expectPush(backend.Refused, bkv.ErrRefused, rename(head, "heads/a"), head)
		expectEqual(t, "the status of heads/a", result.GetStatus(0).IsAccepted(), false)
		f.expectRefs(toRef(saved))
	})
}

func TestAtomicPushIsRefusedByAFormatThatMovesRefsSeparately(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		head := lab.commit("first")
		request := backend.PushRequest{Heads: []backend.Head{head, rename(head, tagRef)}, IsAtomic: true}
		_, err := lab.openSession(true).Push(t.Context(), request)
		expectError(t, "Push", err, bkv.ErrInvalid)
		f.expectRefs()
	})
}

func TestRacingPushesHaveOneWinner(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		var group sync.WaitGroup
		winners := make(chan backend.Head, 6)
		for index := range cap(winners) {
			lab := f.newClient()
			head, session := lab.commit(fmt.Sprint("lab", index)), lab.openSession(true)
			group.Go(func() {
				if _, err := session.Push(t.Context(), backend.PushRequest{Heads: []backend.Head{head}}); err == nil {
					winners <- head
				} else if !errors.Is(err, bkv.ErrRefused) {
					t.Errorf("Push returned %v, expected nil or ErrRefused", err)
				}
			})
		}
		if group.Wait(); len(winners) != 1 {
			t.Fatalf("%d pushes were saved, expected 1", len(winners))
		}
		f.expectRefs(toRef(<-winners))
	})
}

func TestPushIsPartialUntilEveryServerHasIt(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		saved := lab.saveCommit("saved")
		for index := range f.Servers {
			head := lab.commit(fmt.Sprint("partial", index))
			f.pushWithout(index, lab, head)
			state := MustReturn(upgrade.ReadSavedState(t.Context(), lab.config))
			expectEqual(t, "the saved head after a partial push", state.Heads["main"], saved.Commit)

			saved = lab.saveCommit(fmt.Sprint("later", index))
			state = MustReturn(upgrade.ReadSavedState(t.Context(), lab.config))
			expectEqual(t, "the saved head", state.Heads["main"], saved.Commit)
			expectEqual(t, "SavedAt.IsZero()", state.SavedAt.IsZero(), false)
			f.ExpectOnEachServer(lab.Repository, "main")
		}
	})
}

func TestPushWithoutAServerIsUnknown(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		for _, server := range f.Servers {
			server.IsDown.Store(true)
		}
		lab.expectPush(backend.Unknown, bkv.ErrUnreachable, lab.commit("offline"))
	})
}

func TestConcurrentSyncsSaveEveryCommit(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		const labCount, roundCount = 6, 3
		f.newClient().saveCommit("base")
		var group sync.WaitGroup
		for index := range labCount {
			lab := f.OpenClone(index%2 == 0)
			group.Go(func() {
				for round := range roundCount {
					CommitKey(t, lab, fmt.Sprint("lab", index, "/", round), "value")
					if result, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil || result.Status != backend.Saved {
						t.Errorf("Sync = %q, %v; expected %q", result.Status, err, backend.Saved)
					}
				}
			})
		}
		group.Wait()
		for _, url := range f.URLs {
			expectEqual(t, "the number of keys on "+url, len(ReadAllValues(t, f.CloneFrom(url), "main")), 2+labCount*roundCount)
		}
	})
}

func TestCancelledOfferIsNeverMerged(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.newClient().saveCommit("base")
		rival, lab := f.OpenClone(false), f.newLazyClient()
		head, session := lab.commit("offered"), lab.openSession(true)
		branchSync := session.BeginSync(mainRef, nil)
		defer branchSync.Close()
		fetch := func(ctx context.Context) error {
			_, err := session.Fetch(ctx, backend.Patterns{mainRef}, nil)
			return err
		}
		MustSucceed(branchSync.Fetch(ctx, fetch))
		SaveNewCommit(t, rival, "rival")
		result, _ := branchSync.Push(ctx, backend.PushRequest{Heads: []backend.Head{head}, MayOffer: true})
		expectEqual(t, "WasRefused", result.WasRefused, true)

		MustSucceed(branchSync.Fetch(ctx, fetch))
		expectEqual(t, "the cancellation", branchSync.CancelOffers(ctx), backend.CancellationConfirmed)
		later := CommitKey(t, rival, "later", "value")
		MustReturn(rival.Sync(ctx, bkv.SyncOptions{}))
		f.expectRefs(backend.Ref{Name: mainRef, Head: later})
	})
}
