package reflog_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// backUpForRestore returns the function that restores the server at index as documented, with a new name of its store directory. No
// maintenance follows by itself.
func (d *datedRemote) backUpForRestore(index int) func() {
	d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	restoreFiles := d.backUp(index)
	return func() {
		restoreFiles()
		MustSucceed(os.Rename(d.GlobFiles(index, "store-*")[0], filepath.Join(d.Roots[index], fmt.Sprint("store-", index, "-", time.Now().Unix()))))
	}
}

// expectGap checks in a new clone that the date of lost is refused, that the reflog warns, and that the dates of kept resolve.
func (d *datedRemote) expectGap(lost headSample, kept ...headSample) {
	d.T.Helper()
	reader := d.openSkewedClone(0)
	reader.expectAmbiguity(d.T, lost.formatAbsolute(), "gap")
	reader.expectAnswers(d.T, kept...)
	if _, hasWarned := reader.readReflog(d.T); !hasWarned {
		d.T.Error("the reflog does not warn of omitted pushes")
	}
}

func TestRestoreOfEveryServerIsAGap(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2, "older second backup": 2, "empty second server": 2} {
		runDatedRemote(t, name, serverCount, func(t *testing.T, d *datedRemote) {
			restoreOlder := d.backUpForRestore(serverCount - 1)
			lab, operator := d.openSkewedClone(0), d.openSkewedClone(0)
			first := d.pushVersion(lab)
			d.pushVersion(lab)
			restores := []func(){d.backUpForRestore(0), d.backUpForRestore(serverCount - 1)}
			switch name {
			case "older second backup":
				restores[1] = restoreOlder
			case "empty second server":
				restores[1] = func() { d.ReplaceDisk(1, "") }
			}
			lost := d.pushVersion(lab)
			for _, restore := range restores[:serverCount] {
				restore()
			}
			CommitKey(t, operator.Repository, "early", "1")
			_, pushErr := operator.Push(t.Context(), bkv.PushOptions{})
			if _, err := operator.Resolve(t.Context(), lost.formatAbsolute()); !errors.Is(err, bkv.ErrCorrupt) || !errors.Is(pushErr, bkv.ErrCorrupt) {
				t.Errorf("before the admission, the date gives %v and a push %v; expected ErrCorrupt", err, pushErr)
			}
			d.runRepair(operator)
			d.expectGap(lost, first)
			later := d.pushVersion(d.openSkewedClone(0))
			d.pushVersion(d.openSkewedClone(0))
			for index := range d.Roots {
				MustSucceed(os.RemoveAll(filepath.Join(d.GlobFiles(index, "store-*")[0], "buckets")))
			}
			d.expectGap(lost, first, later)
			if serverCount == 2 {
				d.ReplaceDisk(1, "")
				d.runRepair(operator)
				d.expectGap(lost, first, later)
			}
		})
	}
}

// A wrong clock of the operator or of the next pusher must not move the gap.
func TestGapDependsOnNoClock(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{day, 0}, {-day, 0}, {0, day}, {0, -90 * time.Minute}, {0, -day}} {
		runDatedRemote(t, fmt.Sprint(offsets), 1, func(t *testing.T, d *datedRemote) {
			first := d.pushVersion(d.openSkewedClone(0))
			d.pushVersion(d.openSkewedClone(0))
			operator, restore := d.openSkewedClone(offsets[0]), d.backUpForRestore(0)
			lost := d.pushVersion(d.openSkewedClone(0))
			restore()
			d.runRepair(operator)
			d.pushVersion(d.openSkewedClone(offsets[1]))
			d.openSkewedClone(0).expectAmbiguity(t, lost.formatAbsolute())
			d.openSkewedClone(0).expectAnswers(t, first)
		})
	}
}

func TestRestoreThatIsNoticedAfterTwoPushesIsAGap(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2, "healed pair": 2, "pair with a new disk": 2} {
		runDatedRemote(t, name, serverCount, func(t *testing.T, d *datedRemote) {
			d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			kept := d.pushVersion(d.openSkewedClone(0))
			d.pushVersion(d.openSkewedClone(0))
			restoreBackups, other := d.TakeBackups(), d.CloneFrom()
			author := d.openSkewedClone(0)
			lost := d.pushVersion(author)
			MustSucceed(SwitchTo(t.Context(), other, "other"))
			SaveNewCommit(t, other, "lost")
			restoreBackups()
			later := d.openSkewedClone(0)
			d.pushVersion(later)
			d.pushVersion(later)
			operator := d.openSkewedClone(0)
			if _, err := other.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("fetch = %v, expected it to notice the loss", err)
			}
			switch name {
			case "healed pair":
				_, _ = operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it has no intact server to copy from
			case "pair with a new disk":
				d.ReplaceDisk(0, "")
			}
			d.runRepair(operator)
			d.runRepair(author) // nothing else shows the time of an unannounced restore
			d.expectGap(lost, kept, d.pushVersion(d.openSkewedClone(0)))
		})
	}
}

func TestCompleteBackupOfOneServerLeavesNoGap(t *testing.T) {
	for missedCount := range 2 {
		runDatedRemote(t, fmt.Sprint(missedCount, " missed pushes"), 2, func(t *testing.T, d *datedRemote) {
			lab, operator := d.openSkewedClone(0), d.openSkewedClone(0)
			d.pushVersion(lab)
			restoreFirst := d.backUpForRestore(0)
			d.Servers[0].IsDown.Store(true)
			for range missedCount {
				d.pushVersion(lab)
			}
			d.Servers[0].IsDown.Store(false)
			restoreFirst()
			d.runRepair(operator)
			d.ReplaceDisk(1, "")
			d.runRepair(operator)
			d.openSkewedClone(0).expectAnswers(t, d.samples...)
		})
	}
}

func TestRestoreOfABackupFromAfterAnEarlierRestoreIsAGap(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab, operator := d.openSkewedClone(0), d.openSkewedClone(0)
		d.pushVersion(lab)
		d.backUpForRestore(0)()
		d.runRepair(operator)
		d.pushVersion(lab)
		restore := d.backUpForRestore(0)
		lost := d.pushVersion(lab)
		restore()
		d.runRepair(operator)
		d.expectGap(lost)
	})
}
