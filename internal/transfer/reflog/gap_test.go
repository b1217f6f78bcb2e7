package reflog_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestDateInsideTheGapsOfBothServersIsAmbiguous(t *testing.T) {
	for _, isAnnounced := range []bool{false, true} {
		runDatedRemote(t, fmt.Sprint("announced ", isAnnounced), 2, func(t *testing.T, d *datedRemote) {
			d.AnnouncesReplacements = isAnnounced
			ctx, lab := t.Context(), d.openSkewedClone(0)
			oldest, backedUp := d.pushVersion(lab), d.pushVersion(lab)
			restoreFirst, restoreSecond := d.backUp(0), d.backUp(1)
			lost, newest := d.pushVersion(lab), d.pushVersion(lab)

			restoreFirst()
			lab.expectAnswers(t, d.samples...)
			d.Servers[1].IsDown.Store(true)
			if _, err := lab.Resolve(ctx, lost.formatAbsolute()); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("with only a stale server: %v, expected ErrCorrupt", err)
			}
			d.Servers[1].IsDown.Store(false)
			d.runRepair(lab)
			lab.expectAnswers(t, d.samples...)

			// The repair has copied the pushes with their dates, so both servers must lose them at once.
			restoreSecond()
			d.runRepair(lab)
			lab.expectAnswers(t, d.samples...)
			restoreFirst()
			restoreSecond()
			d.runRepair(lab)
			lab.expectAmbiguity(t, lost.formatAbsolute(), "gap", formatShort(backedUp), formatShort(newest))
			lab.expectAnswers(t, oldest, d.addSample(newest.head))
		})
	}
}

func TestPushThatCatchesAServerUpCopiesTheDates(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		d.Servers[1].IsDown.Store(true)
		partial := d.pushVersion(lab)
		d.Servers[1].IsDown.Store(false)
		newest := d.pushVersion(lab)
		d.runRepair(lab)
		d.addSample(newest.head)
		lab.expectAnswers(t, d.samples...)

		d.Servers[0].IsDown.Store(true)
		lab.expectAnswers(t, partial)
		lab.expectAnswers(t, d.samples[3:]...)
	})
}

func TestRecoveredBranchShowsAGapOnASingleServer(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		oldest := d.pushVersion(lab)
		d.pushVersion(lab)
		restore := d.backUp(0)
		lost := d.pushVersion(lab)
		restore()
		newcomer := d.openSkewedClone(0)
		diverged := d.pushVersion(newcomer)
		d.pushVersion(newcomer)
		d.runRepair(lab)
		newcomer.expectAmbiguity(t, lost.formatAbsolute(), "gap", formatShort(lost))
		newcomer.expectAnswers(t, oldest, diverged)
	})
}

func TestPushAfterARestoreOfEveryServerMarksTheGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		operator, restoreBackups := d.openSkewedClone(0), d.TakeBackups()
		lost := d.pushVersion(lab)
		restoreBackups()
		d.runRepair(operator)
		newest := d.addSample(SaveNewCommit(t, lab.Repository, "newest"))
		lab.expectAmbiguity(t, lost.formatAbsolute(), "gap")
		lab.expectAnswers(t, newest)
	})
}

func TestBranchThatWasCreatedDuringAnOutageKeepsItsDates(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		lab := d.openSkewedClone(0)
		d.Servers[1].IsDown.Store(true)
		partial := d.pushVersion(lab)
		d.Servers[1].IsDown.Store(false)
		newest := d.pushVersion(lab)

		d.Servers[0].IsDown.Store(true)
		lab.expectAnswers(t, partial)
		lab.expectAnswers(t, newest)
	})
}

func TestGapSurvivesTheReplacementOfBothDisks(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		restoreBackups := d.TakeBackups()
		lost := d.pushVersion(lab)
		d.pushVersion(lab)
		restoreBackups()
		d.runRepair(lab)
		d.addSample(d.samples[len(d.samples)-1].head)
		newest := d.pushVersion(lab)
		for index := range d.Servers {
			d.ReplaceDisk(index, "")
			d.runRepair(lab)
			if _, hasWarned := lab.readReflog(t); !hasWarned {
				t.Error("the reflog omits a push without a warning")
			}
			lab.expectAmbiguity(t, lost.formatAbsolute(), "gap")
			lab.expectAnswers(t, newest)
		}
	})
}

func TestReflogListsACatchUpAtItsOriginalPosition(t *testing.T) {
	for index, name := range []string{"first server down", "second server down"} {
		runDatedRemote(t, name, 2, func(t *testing.T, d *datedRemote) {
			d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			author, follower := d.openSkewedClone(0), d.openSkewedClone(0)
			d.pushVersion(author)
			d.Servers[index].IsDown.Store(true)
			d.pushVersion(author)
			d.Servers[index].IsDown.Store(false)
			MustReturn(follower.Pull(t.Context(), bkv.PullOptions{}))
			MustSucceed(SwitchTo(t.Context(), follower.Repository, "follower"))
			for _, lab := range []*skewedClone{follower, author} {
				ExpectPush(t, lab.Repository, bkv.PushSaved, nil)
				time.Sleep(time.Hour)
			}
			if entries := MustReturn(author.ReadReflog(t.Context(), "")); len(entries) != 3 || entries[0].Name != "follower" {
				t.Errorf("the reflog is %+v, expected the push of follower and then two of main", entries)
			}
		})
	}
}

func TestAlternatingOutagesLeaveAGapOnEachServer(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.Servers[1].IsDown.Store(true)
		partial := d.pushVersion(lab)
		d.Servers[1].IsDown.Store(false)
		d.Servers[0].IsDown.Store(true)
		newest := d.pushVersion(lab)
		lab.expectAmbiguity(t, partial.formatAbsolute(), "gap")
		lab.expectAnswers(t, newest)
		d.Servers[0].IsDown.Store(false)
		lab.expectAnswers(t, d.samples...)
	})
}
