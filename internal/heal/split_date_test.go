package heal_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// split is a branch main whose first server has lost a saved push unnoticed, and has then accepted others.
type split struct {
	*fixture
	saved bkv.Hash
	// dates follow the saved push, and each of the unsaved ones.
	dates []time.Time
}

func (f *fixture) takeDate() time.Time {
	time.Sleep(time.Hour)
	defer time.Sleep(time.Hour)
	return time.Now()
}

func (f *fixture) createSplit(t *testing.T, unsavedCount int) *split {
	f.newLab("main").save(1)
	s, rival := &split{fixture: f}, f.newLab("main")
	backup, author := f.BackUp(0), f.newLab("main")
	author.save(1)
	s.saved = MustReturn(author.Resolve(t.Context(), "HEAD"))
	f.ReplaceDisk(0, backup)
	f.removeFiles("/feeds/witness-") // It has no fsync.
	secondBackup := f.BackUp(1)
	f.ReplaceDisk(1, "")
	s.dates = []time.Time{f.takeDate()}
	for range unsavedCount {
		rival.commit(1, 10)
		rival.push(bkv.ErrPartial)
		s.dates = append(s.dates, f.takeDate())
	}
	f.ReplaceDisk(1, secondBackup)
	return s
}

// checkDatesAfterReplacement replaces the second server, and returns an error if one of s.dates then omits the saved push.
func (s *split) checkDatesAfterReplacement() error {
	s.ReplaceDisk(1, "")
	s.admit(newOperator(s.Remote), nil)
	for index, date := range s.dates {
		if head, err := s.resolveDate("main", date); err == nil && head != s.saved {
			return fmt.Errorf("date %d gives the head %.12s without the saved push, expected %.12s or a refusal", index, head, s.saved)
		}
	}
	return nil
}

func TestDateInAMergedSplitIsRefusedAfterAServerIsReplaced(t *testing.T) {
	for _, unsavedCount := range []int{1, 4, 25} {
		t.Run(fmt.Sprint("unsavedCount=", unsavedCount), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				s := f.createSplit(t, unsavedCount)
				syncer := f.newLab("main")
				MustReturn(syncer.Sync(t.Context(), bkv.SyncOptions{}))
				merged, laterDate := MustReturn(syncer.Resolve(t.Context(), "HEAD")), f.takeDate()
				syncer.save(1)
				if err := s.checkDatesAfterReplacement(); err != nil {
					t.Error(err)
				}
				if head, err := f.resolveDate("main", laterDate); head != merged {
					t.Errorf("the date after the split gives %.12s and the error %v, expected %.12s", head, err, merged)
				}
			})
		})
	}
}

func TestDateInASplitThatWasMergedDuringAnOutageIsRefusedAfterAServerIsReplaced(t *testing.T) {
	for _, unsavedCount := range []int{1, 4, 5, 25} {
		t.Run(fmt.Sprint("unsavedCount=", unsavedCount), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				s := f.createSplit(t, unsavedCount)
				syncer := f.newLab("main")
				MustReturn(syncer.Pull(t.Context(), bkv.PullOptions{}))
				f.Servers[1].IsDown.Store(true)
				syncer.push(bkv.ErrPartial)
				f.Servers[1].IsDown.Store(false)
				syncer.push(nil)
				merged, laterDate := MustReturn(syncer.Resolve(t.Context(), "HEAD")), f.takeDate()
				syncer.save(1)
				f.runSteps()
				f.expectHealed()
				if err := s.checkDatesAfterReplacement(); err != nil {
					t.Error(err)
				}
				if head, err := f.resolveDate("main", laterDate); head != merged {
					t.Errorf("the date after the split gives %.12s and the error %v, expected %.12s", head, err, merged)
				}
			})
		})
	}
}

// The merging clone has an unsaved upload of its own side, unlike a third one.
func TestDateInASplitThatItsAuthorHasMergedDuringAnOutageIsRefusedAfterAServerIsReplaced(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		first := f.newLab("main")
		first.save(1)
		second := f.newLab("main")
		first.pushWithout(1)
		second.pushWithout(0)
		s := &split{fixture: f, dates: []time.Time{f.takeDate()}}
		f.Servers[1].IsDown.Store(true)
		_, err := second.Sync(t.Context(), bkv.SyncOptions{})
		expectError(t, "Sync", err, bkv.ErrPartial)
		f.Servers[1].IsDown.Store(false)
		second.push(nil)
		expectError(t, "checkDatesAfterReplacement", s.checkDatesAfterReplacement(), nil)
	})
}

func TestDateInAnOutageIsAnsweredAfterAServerIsReplaced(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		labs, backup := []*lab{f.newLab("main"), f.newLab("main"), f.newLab("main")}, f.BackUp(1)
		f.ReplaceDisk(1, "")
		heads := map[time.Time]bkv.Hash{}
		for index := range 25 { // Each sync merges, and so links to several moves.
			next := labs[index%len(labs)]
			next.commit(1, 10)
			if _, err := next.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrPartial) {
				t.Fatalf("the sync has returned %v, expected %v", err, bkv.ErrPartial)
			}
			heads[f.takeDate()] = MustReturn(next.Resolve(t.Context(), "HEAD"))
		}
		f.ReplaceDisk(1, backup)
		labs[0].save(1)
		f.ReplaceDisk(1, "")
		f.admit(newOperator(f.Remote), nil)
		for date, expected := range heads {
			if head, err := f.resolveDate("main", date); head != expected {
				t.Errorf("the date %s gives %.12s and the error %v, expected %.12s", date, head, err, expected)
			}
		}
	})
}

// mergeOnOtherBranch merges the heads of s on the branch other, saves laterCount further pushes there, and merges that into main.
func (s *split) mergeOnOtherBranch(t *testing.T, laterCount int) {
	merger := s.newLab("main")
	MustReturn(merger.Pull(t.Context(), bkv.PullOptions{}))
	MustReturn(merger.SwitchToNewBranch(t.Context(), "other", "HEAD"))
	for index := range 1 + laterCount {
		SaveNewCommit(t, merger.Repository, fmt.Sprint("other", index))
	}
	MustReturn(merger.Switch(t.Context(), "main"))
	MustReturn(merger.Merge(t.Context(), []string{"other"}, bkv.MergeOptions{}))
	merger.save(1)
}

func TestDateInASplitThatAnotherBranchHasMergedIsRefusedAfterAServerIsReplaced(t *testing.T) {
	for _, counts := range [][2]int{{1, 0}, {1, 30}, {6, 3}} {
		t.Run(fmt.Sprint("unsavedCount=", counts[0], ",laterCount=", counts[1]), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				s := f.createSplit(t, counts[0])
				s.mergeOnOtherBranch(t, counts[1])
				expectError(t, "checkDatesAfterReplacement", s.checkDatesAfterReplacement(), nil)
			})
		})
	}
}

// Under a new name of the remote, the clone has seen no head of the silent server, so it skips no sequence. Neither does release 0.5.
func TestKnownIssueMergeWithoutALinkOrASkippedSequenceLeavesNoEvidenceForTheDates(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		s, merger := f.createSplit(t, 1), f.newLab("main")
		MustReturn(merger.Pull(t.Context(), bkv.PullOptions{}))
		MustSucceed(merger.AddRemote(t.Context(), "renamed", f.URLs...))
		f.Servers[1].IsDown.Store(true)
		_, err := merger.Push(t.Context(), bkv.PushOptions{Remote: "renamed"})
		expectError(t, "Push", err, bkv.ErrPartial)
		f.Servers[1].IsDown.Store(false)
		MustReturn(merger.Push(t.Context(), bkv.PushOptions{Remote: "renamed"}))
		knownissue.ExpectFailure(t, "of a forgotten split", "without the saved push", s.checkDatesAfterReplacement())
	})
}

func TestDateBesideMergesOfOtherBranchesIsAnsweredAfterAServerIsReplaced(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		other, heads := f.newLab("other"), map[time.Time]bkv.Hash{}
		for index := range 12 { // A push without an own commit is a fast-forward, which is never mirrored.
			MustReturn(other.Pull(t.Context(), bkv.PullOptions{Branch: "main"}))
			other.save(3)
			MustReturn(main.Pull(t.Context(), bkv.PullOptions{Branch: "other"}))
			if index%3 == 2 {
				main.pushWithout(1)
			}
			MustReturn(main.Push(t.Context(), bkv.PushOptions{}))
			heads[f.takeDate()] = MustReturn(main.Resolve(t.Context(), "HEAD"))
		}
		f.ReplaceDisk(1, "")
		f.admit(newOperator(f.Remote), nil)
		for date, expected := range heads {
			if head, err := f.resolveDate("main", date); head != expected {
				t.Errorf("the date %s gives %.12s and the error %v, expected %.12s", date, head, err, expected)
			}
		}
	})
}

func TestDateBeforeAMergeOfManyBranchesReadsTheirRecordsConcurrently(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const labCount, maxRoundTripCount = 50, 40
		main := f.newLab("main")
		main.save(1)
		var labs []*lab
		for index := range labCount {
			labs = append(labs, f.newLab(fmt.Sprint("lab/", index)))
			labs[index].save(1)
		}
		main.pushWithout(1)
		expected, date := MustReturn(main.Resolve(t.Context(), "HEAD")), f.takeDate()
		f.ReplaceDisk(1, "")
		f.admit(newOperator(f.Remote), nil)
		MustReturn(main.Pull(t.Context(), bkv.PullOptions{Branch: "lab/*"}))
		main.push(nil)
		for _, next := range labs {
			next.save(1)
		}
		link, delayed := NewFastLink(), *f
		delayed.Remote = f.WithLinks(link)
		startTime := time.Now()
		if head, err := delayed.resolveDate("main", date); head != expected {
			t.Errorf("the date gives %.12s and the error %v, expected %.12s", head, err, expected)
		}
		expectAtMost(t, "the round trips of simulated time", int64(time.Since(startTime)/link.RoundTripTime), maxRoundTripCount)
	})
}

// The push cannot link to the move of the server that is down, and sends its commit again.
func TestDateInASplitThatALaterCommitOfAPartialPushContainsIsRefused(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		s := f.createSplit(t, 1)
		merger := f.newLab("main")
		MustReturn(merger.Pull(t.Context(), bkv.PullOptions{}))
		merger.pushWithout(1)
		merger.save(1)
		expectError(t, "checkDatesAfterReplacement", s.checkDatesAfterReplacement(), nil)
	})
}

// With 210 merged labs, the search first reads 4 moves of relay. It then has links to the move before those, and to a later one.
func TestDateInASplitThatOneOfManyBranchesHasMergedIsRefusedAfterAServerIsReplaced(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.newLab("main").save(1)
		labs := f.newLab("main")
		for index := range 210 {
			MustSucceed(SwitchTo(ctx, labs.Repository, fmt.Sprint("lab/", index), "main"))
			SaveNewCommit(t, labs.Repository, fmt.Sprint("lab", index))
		}
		s := f.createSplit(t, 1)
		relay, other, analyst := f.newLab("main"), f.newLab("main"), f.newLab("main")
		MustReturn(relay.Pull(ctx, bkv.PullOptions{}))
		MustReturn(relay.SwitchToNewBranch(ctx, "lab/relay", "HEAD"))
		for index := range 5 {
			SaveNewCommit(t, relay.Repository, fmt.Sprint("relay", index))
		}
		MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*"}))
		SaveNewCommit(t, relay.Repository, "last")
		MustReturn(other.SwitchToNewBranch(ctx, "other", "HEAD"))
		MustReturn(other.Pull(ctx, bkv.PullOptions{Branch: "lab/relay"}))
		SaveNewCommit(t, other.Repository, "other")
		MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "other"}))
		analyst.push(nil)
		expectError(t, "checkDatesAfterReplacement", s.checkDatesAfterReplacement(), nil)
	})
}
