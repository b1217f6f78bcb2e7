package timeline_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// backUpForRestore returns the function that restores the server at index as documented. No maintenance follows by itself.
func (d *datedRemote) backUpForRestore(index int) func() {
	d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	restoreFiles := d.backUpWithTimes(index)
	return func() {
		restoreFiles()
		path := filepath.Join(d.Roots[index], "packs", "restored")
		MustSucceed(errors.Join(os.Mkdir(path, 0o755), os.Chtimes(path, time.Now(), time.Now())))
	}
}

func (d *datedRemote) checkDateResolves(revision string) error {
	_, err := d.openSkewedClone(0).Resolve(d.T.Context(), revision)
	return err
}

func TestRestoreThatIsNoticedAfterTwoPushesIsAGap(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2, "healed pair": 2, "pair with a new disk": 2} {
		runDatedRemote(t, name, serverCount, func(t *testing.T, d *datedRemote) {
			kept := d.pushVersion(d.openSkewedClone(0))
			d.pushVersion(d.openSkewedClone(0))
			var restores []func()
			for index := range serverCount {
				restores = append(restores, d.backUpForRestore(index))
			}
			other := d.CloneFrom()
			lost := d.pushVersion(d.openSkewedClone(0))
			MustSucceed(SwitchTo(t.Context(), other, "other"))
			SaveNewCommit(t, other, "lost")
			for _, restoreServer := range restores {
				restoreServer()
			}
			later := d.openSkewedClone(0)
			d.pushVersion(later)
			d.pushVersion(later)
			operator := d.CloneFrom()
			if _, err := other.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("fetch = %v, expected it to notice the loss", err)
			}
			switch name {
			case "healed pair":
				MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			case "pair with a new disk":
				d.ReplaceDisk(0, "")
			}
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			if err := d.checkDateResolves(lost.formatAbsolute()); !errors.Is(err, bkv.ErrInvalid) {
				t.Errorf("the date of a lost push gives %v, expected ErrInvalid", err)
			}
			repaired := d.pushVersion(d.openSkewedClone(0))
			MustSucceed(errors.Join(d.checkDateResolves(kept.formatAbsolute()), d.checkDateResolves(repaired.formatAbsolute())))
		})
	}
}

// resolveAfterACompleteBackup restores the first server, with missedCount pushes during its outage, and then replaces the
// second. It returns the error for a date before that outage.
func (d *datedRemote) resolveAfterACompleteBackup(t *testing.T, missedCount int) error {
	saved, operator := d.pushVersion(d.openSkewedClone(0)), d.CloneFrom()
	restoreFirst := d.backUpForRestore(0)
	lab := d.CloneFrom()
	GetOptions(lab).Remote = d.WithRequestErrors(0, func(transport.Request) error { return transport.ErrNoConnection }).Options.Remote
	for index := range missedCount {
		CommitKey(t, lab, "missed", fmt.Sprint(index))
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	}
	restoreFirst()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	d.ReplaceDisk(1, "")
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	return d.checkDateResolves(saved.formatAbsolute())
}

func TestCompleteBackupOfOneServerLeavesNoGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		if err := d.resolveAfterACompleteBackup(t, 0); err != nil {
			t.Error(err)
		}
	})
}

func TestKnownIssueRestoredServerThatHasMissedAPushLeavesAGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		knownissue.ExpectFailure(t, "XV2", "gap", d.resolveAfterACompleteBackup(t, 1))
	})
}

func TestServerThatHasRecordedItsRestoreDoesNotConfirmABackup(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		d.pushVersion(d.openSkewedClone(0))
		restoreFirst, restoreSecond := d.backUpForRestore(0), d.backUpForRestore(1)
		lost := d.pushVersion(d.openSkewedClone(0))
		restoreFirst()
		restoreSecond()
		operator := d.CloneFrom()
		session := MustReturn(OpenSession(operator, bkv.DefaultRemote))
		MustSucceed(session.Load(t.Context(), lengthlog.Selection{}))
		MustSucceed(session.Members[1].RetainRestoredPacks(t.Context())) // as a rollback does
		session.Close()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		if err := d.checkDateResolves(lost.formatAbsolute()); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("the date of a lost push gives %v, expected ErrInvalid", err)
		}
	})
}

func TestRestoreOfABackupThatHasTheMarkerOfAnEarlierRestoreIsAGap(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		d.backUpForRestore(0)()
		MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		d.pushVersion(lab)
		restoreFiles := d.backUpWithTimes(0)
		lost := d.pushVersion(lab)
		restoreFiles() // `mkdir -p` leaves the time of the marker unchanged
		MustSucceed(os.RemoveAll(filepath.Join(d.Roots[0], "buckets")))
		if err := d.checkDateResolves(lost.formatAbsolute()); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("the date of a lost push gives %v, expected ErrInvalid", err)
		}
	})
}

func TestKnownIssueDeletionOfDerivedFilesExtendsTheGapOfARestore(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		d.backUpForRestore(0)()
		MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		later := d.pushVersion(lab)
		d.pushVersion(lab)
		MustSucceed(d.checkDateResolves(later.formatAbsolute()))
		MustSucceed(os.RemoveAll(filepath.Join(d.Roots[0], "buckets")))
		knownissue.ExpectFailure(t, "XV3", "gap", d.checkDateResolves(later.formatAbsolute()))
	})
}

// fillSecondServerWithoutAGap loses a push, fills the second server from a backup of the first as release 0.3 does, which ignores
// packs/restored, and repairs again. It returns the revision with the date of that push.
func (d *datedRemote) fillSecondServerWithoutAGap(t *testing.T) string {
	d.pushVersion(d.openSkewedClone(0))
	restoreFirst, restoreSecond := d.backUpForRestore(0), d.backUpWithTimes(1)
	lost := d.pushVersion(d.openSkewedClone(0))
	restoreFirst()
	restoreSecond()
	operator, marker, hidden := d.CloneFrom(), filepath.Join(d.Roots[0], "packs", "restored"), filepath.Join(t.TempDir(), "restored")
	d.ReplaceDisk(1, "")
	MustSucceed(os.Rename(marker, hidden))
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustSucceed(os.Rename(hidden, marker))
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	return lost.formatAbsolute()
}

func TestServerThatWasFilledFromABackupDoesNotConfirmIt(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		revision, operator := d.fillSecondServerWithoutAGap(t), d.CloneFrom()
		d.ReplaceDisk(1, "")
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		if err := d.checkDateResolves(revision); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("the date of a lost push gives %v, expected ErrInvalid", err)
		}
	})
}

func TestKnownIssueEarlierRepairFromABackupLeavesNoGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		var failure error
		if d.checkDateResolves(d.fillSecondServerWithoutAGap(t)) == nil {
			failure = errors.New("the date of a lost push resolves")
		}
		knownissue.ExpectFailure(t, "YP4", "the date of a lost push resolves", failure)
	})
}
