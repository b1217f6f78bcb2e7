package timeline_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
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

func TestKnownIssueCompleteBackupOfOneServerLeavesAGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		saved, operator := d.pushVersion(d.openSkewedClone(0)), d.CloneFrom()
		d.backUpForRestore(0)()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		d.ReplaceDisk(1, "")
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		knownissue.ExpectFailure(t, "XV2", "gap", d.checkDateResolves(saved.formatAbsolute()))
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
