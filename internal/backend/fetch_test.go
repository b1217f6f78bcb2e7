package backend_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/upgrade"
)

func TestFetchStoresTheClosuresOfTheSelectedRefs(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab, reader := f.newClient(), f.newClient()
		first, second := rename(lab.commit("first"), "heads/lab/1"), lab.commit("second")
		lab.expectPush(backend.Saved, nil, first, second)
		for _, patterns := range []backend.Patterns{{"heads/lab/*"}, {first.Name, "heads/absent"}} {
			result := reader.fetch(patterns)
			if !slices.Equal(result.Refs, []backend.Ref{toRef(first)}) || !result.IsComplete || !result.IsCompared || len(result.Missing) > 0 {
				t.Errorf("Fetch(%q) = %+v, expected only %v", patterns, result, first)
			}
		}
		expectEqual(t, "Graph.Contains(first)", reader.config.Local.Graph.Contains(first.Commit), true)
		expectEqual(t, "the number of values", len(ReadAllValues(t, reader.Repository, first.Commit.String())), 2)

		// A repeated pattern returns its unchanged refs too, and every push since.
		third := lab.saveCommit("third")
		for range 2 {
			if refs := reader.fetch(allRefs).Refs; !slices.Equal(refs, []backend.Ref{toRef(first), toRef(third)}) {
				t.Errorf("the fetched refs are %v, expected %v and %v", refs, first, third)
			}
			third = lab.saveCommit(third.Commit.String())
		}
		expectEqual(t, "the number of local refs", len(MustReturn(GetStore(reader.Repository).Local.ListRefs("remotes/"))), 0)
	})
}

func TestOnlyAnExclusiveSessionStoresWhatItHasSeen(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		head, reader := f.newClient().saveCommit("first"), f.newClient()
		readState := func() backend.SeenState {
			return MustReturn(upgrade.ReadSeenState(reader.config))
		}
		MustReturn(reader.openSession(false).ListRefs(t.Context(), allRefs))
		expectEqual(t, "HasSeenHead after ListRefs", readState().HasSeenHead(head), false)
		expectEqual(t, "hasObject after ListRefs", reader.hasObject(head.Commit), false)
		reader.fetch(allRefs)
		seen := readState()
		expectEqual(t, "ServerCount", seen.ServerCount, len(f.URLs))
		for index := range f.URLs {
			expectEqual(t, "the seen head", seen.Servers[index][mainRef], head.Commit)
		}
	})
}

func TestReadOfOneServerIsPartial(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		head := f.newClient().saveCommit("first")
		for _, server := range f.Servers {
			server.IsDown.Store(true)
			session := f.newClient().openSession(true)
			result := MustReturn(session.Fetch(t.Context(), allRefs, nil))
			expectEqual(t, "the fetched ref", result.GetRef(mainRef), toRef(head))
			expectEqual(t, "completeness", result.IsComplete || result.IsCompared || session.IsEveryServerUsable(), false)
			expectError(t, "CheckReadComplete", session.CheckReadComplete(), bkv.ErrPartial)

			server.IsDown.Store(false)
			MustReturn(session.Fetch(t.Context(), allRefs, nil))
			expectError(t, "CheckReadComplete", session.CheckReadComplete(), nil)
		}
	})
}

func TestReadCombinesTheHeadsOfAPair(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		lab.saveCommit("base")
		rival := f.newLazyClient()
		onSecond, onFirst := lab.commit("second"), rival.commit("first")
		f.pushWithout(0, lab, onSecond)
		f.expectRefs(toRef(onSecond))
		f.expectHealth(backend.Behind, backend.Healthy)

		f.pushWithout(1, rival, onFirst)
		split := backend.Ref{Name: mainRef, Head: onFirst.Commit, SplitHead: onSecond.Commit}
		f.expectRefs(split)
		reader := f.newClient()
		expectEqual(t, "the fetched ref", reader.fetch(allRefs).GetRef(mainRef), split)
		expectEqual(t, "the presence of both trees", reader.hasObject(reader.getTree(onFirst.Commit)) && reader.hasObject(reader.getTree(onSecond.Commit)), true)
		f.expectHealth(backend.Split, backend.Split)
	})
}

func TestFetchReportsHeadsThatEveryServerHasLost(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab, operator := f.newClient(), f.newClient()
		old := lab.saveCommit("old")
		restoreBackups := f.TakeBackups()
		lost := lab.saveCommit("lost")
		tag := rename(lost, tagRef)
		lab.expectPush(backend.Saved, nil, tag)
		restoreBackups()
		f.repair(operator, backend.RepairRequest{}, nil)

		session := lab.openSession(true)
		listMissing := func() (heads []backend.Head) {
			result := MustReturn(session.Fetch(t.Context(), allRefs, []backend.Head{lost}))
			expectEqual(t, "the fetched ref", result.GetRef(mainRef), toRef(old))
			for _, head := range result.Missing {
				heads = append(heads, head.Head)
			}
			return slices.SortedFunc(slices.Values(heads), backend.Head.Compare)
		}
		expected := []backend.Head{lost, tag}
		for range 2 {
			if missing := listMissing(); !slices.Equal(missing, expected) {
				t.Fatalf("Missing is %v, expected %v", missing, expected)
			}
		}
		session.ForgetMissingHeads(expected)
		if missing := listMissing(); !slices.Equal(missing, expected[:1]) {
			t.Fatalf("after ForgetMissingHeads, Missing is %v, expected only %v", missing, lost)
		}
		var reported []backend.Head
		MustSucceed(session.RestoreLostHeads(t.Context(), []backend.Head{old, lost}, true, func(heads []backend.Head) error {
			reported = heads
			_, err := session.Push(t.Context(), backend.PushRequest{Heads: expected, IsRecovery: true})
			return err
		}))
		if !slices.Equal(reported, expected[:1]) {
			t.Errorf("RestoreLostHeads reported %v, expected only %v", reported, lost)
		}
		f.expectRefs(toRef(lost), toRef(tag))
	})
}

func TestFetchNamesTheCorruptRefs(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		intact := rename(lab.commit("intact"), "heads/intact")
		lab.expectPush(backend.Saved, nil, intact)
		lab.saveCommit("corrupt")
		for index := range f.Servers {
			MustReturn(f.newClient().openSession(true).Fetch(t.Context(), allRefs, nil)) // one intact copy suffices
			f.corruptValue(index, lab.getValue("corrupt/0"))
		}
		reader := f.newClient()
		_, err := reader.openSession(true).Fetch(t.Context(), allRefs, nil)
		corrupt, isCorrupt := errors.AsType[*backend.CorruptRefsError](err)
		if !isCorrupt || !errors.Is(err, bkv.ErrCorrupt) || !slices.Equal(corrupt.Corrupt, []string{mainRef}) {
			t.Fatalf("Fetch returned %v, expected a CorruptRefsError for %s", err, mainRef)
		}
		expectEqual(t, "the intact ref", reader.fetch(corrupt.SelectIntact(allRefs)).GetRef(intact.Name), toRef(intact))
	})
}

func TestDownloaderTellsAbsenceFromAnOutage(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		prefetch := func(reader *client, hashes ...object.Hash) error {
			return reader.openSession(false).NewDownloader(reader.config.Local.Store).Prefetch(t.Context(), hashes)
		}
		indexed := lab.getTree(lab.saveCommit("indexed").Commit)
		f.runStep(lab, backend.StepComplete)
		recent, reader := lab.getTree(lab.saveCommit("recent").Commit), f.newClient()
		expectError(t, "Prefetch with an absent object", prefetch(reader, indexed, absentHash, recent), object.ErrMissing)
		expectEqual(t, "the presence of the others", reader.hasObject(indexed) && reader.hasObject(recent), true)

		f.Servers[0].IsDown.Store(true)
		if err := prefetch(reader, absentHash); errors.Is(err, object.ErrMissing) || !errors.Is(err, bkv.ErrUnreachable) {
			t.Errorf("Prefetch during an outage returned %v, expected only ErrUnreachable", err)
		}
		if len(f.Servers) == 2 {
			expectError(t, "Prefetch from the second server", prefetch(f.newClient(), indexed, recent), nil)
		}
	})
}

func TestLazyFetchDefersValuesAndLongHistories(t *testing.T) {
	forEachServerCount(t, onOneOrTwo, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		oldest := lab.saveCommit("oldest")
		for index := range 40 {
			lab.expectPush(backend.Saved, nil, backend.Head{Name: mainRef, Commit: CommitKey(t, lab.Repository, "key", fmt.Sprint(index))})
		}
		head := lab.saveCommit("newest")
		reader := f.newLazyClient()
		expectEqual(t, "the presence of the oldest tree", reader.hasObject(lab.getTree(oldest.Commit)), false)
		MustSucceed(reader.openSession(false).CompleteHistory(t.Context(), []object.Hash{head.Commit}))
		expectEqual(t, "Graph.Contains(oldest)", reader.config.Local.Graph.Contains(oldest.Commit), true)
		expectEqual(t, "the oldest value", string(reader.getValue("oldest/0")), string(lab.getValue("oldest/0")))
	})
}

func TestCommitLocatorCountsTheServersThatHaveACommit(t *testing.T) {
	forEachServerCount(t, onPair, func(t *testing.T, f *fixture) {
		lab := f.newClient()
		saved, partial := lab.saveCommit("saved"), lab.commit("partial")
		f.pushWithout(1, lab, partial)
		reader := f.newLazyClient()
		locate := func() []backend.CommitLocation {
			return MustReturn(reader.openSession(false).NewCommitLocator().LocateCommits(t.Context(), []object.Hash{absentHash, partial.Commit, saved.Commit}))
		}
		expected := []backend.CommitLocation{{}, {Redundancy: backend.RedundancyUnsaved}, {Redundancy: backend.RedundancySaved}}
		if locations := locate(); !slices.Equal(locations, expected) {
			t.Errorf("the locations are %v, expected %v", locations, expected)
		}
		f.Servers[1].IsDown.Store(true)
		locations := locate()
		expectEqual(t, "the redundancy of the partial push", locations[1].Redundancy, backend.RedundancyUnsaved)
		expectEqual(t, "the redundancy of the saved push", locations[2].Redundancy >= backend.RedundancyUnconfirmed, true)
	})
}
