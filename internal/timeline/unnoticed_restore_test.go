package timeline_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRestoreThatOnlyItsMarkerShowsIsAGap(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2, "push before the repair": 2, "older second backup": 2} {
		runDatedRemote(t, name, serverCount, func(t *testing.T, d *datedRemote) {
			d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			lab, restoreOlder := d.openSkewedClone(0), d.backUpWithTimes(serverCount-1)
			first := d.pushVersion(lab)
			d.pushVersion(lab)
			restores := []func(){d.backUpWithTimes(0), d.backUpWithTimes(serverCount - 1)}
			if name == "older second backup" {
				restores[1] = restoreOlder
			}
			lost := d.pushVersion(lab)
			for index, root := range d.Roots {
				restores[index]()
				path := filepath.Join(root, "packs", "restored")
				MustSucceed(errors.Join(os.Mkdir(path, 0o755), os.Chtimes(path, time.Now(), time.Now())))
			}
			expectGap := func() {
				t.Helper()
				reader := d.openSkewedClone(0)
				reader.expectAmbiguity(t, lost.formatAbsolute(), "gap")
				reader.expectAnswers(t, first)
				MustReturn(reader.ReadReflog(t.Context(), ""))
				if reader.omissionWarningCount.Load() == 0 {
					t.Error("the reflog does not warn of omitted pushes")
				}
			}
			expectGap()
			if name == "push before the repair" {
				d.pushVersion(d.openSkewedClone(0))
				expectGap()
			}
			operator := d.CloneFrom()
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			expectGap()
			later := d.openSkewedClone(0)
			later.expectAnswers(t, d.pushVersion(later))
			if serverCount == 2 {
				d.ReplaceDisk(1, "")
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			}
			expectGap()
		})
	}
}
