package timeline_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// readReflog returns one line for each move, and whether there was a warning about omitted pushes.
func (c *skewedClone) readReflog(t *testing.T) (lines []string, hasWarned bool) {
	t.Helper()
	c.omissionWarningCount.Store(0)
	entries, err := c.ReadReflog(t.Context(), "")
	if err != nil && !errors.Is(err, bkv.ErrPartial) {
		t.Fatal(err)
	}
	for _, entry := range entries {
		lines = append(lines, fmt.Sprintln(entry.Time, entry.Name, entry.Previous, entry.Commit, entry.Author))
	}
	return lines, c.omissionWarningCount.Load() > 0
}

func TestEachServerKeepsTheReflogAndDatesThroughRepairs(t *testing.T) {
	for seed := range uint64(12) {
		runDatedRemote(t, fmt.Sprint("seed ", seed), 2, func(t *testing.T, d *datedRemote) {
			random := rand.New(rand.NewPCG(seed, 0))
			labs := []*skewedClone{d.openSkewedClone(0), d.openSkewedClone(0)}
			d.pushVersion(labs[0])
			restores := []func(){d.backUpWithTimes(0), d.backUpWithTimes(1)}
			for range 5 {
				index, fault, lab := random.IntN(2), []string{"outage", "restore", "empty disk"}[random.IntN(3)], labs[random.IntN(2)]
				if random.IntN(2) == 0 {
					restores[index] = d.backUpWithTimes(index)
				}
				d.Servers[index].IsDown.Store(fault == "outage")
				d.pushVersion(lab)
				head := d.pushVersion(lab).head
				d.Servers[index].IsDown.Store(false)
				expected, _ := lab.readReflog(t)
				switch fault {
				case "restore":
					restores[index]()
				case "empty disk":
					d.ReplaceDisk(index, "")
				}
				MustReturn(lab.Repair(t.Context(), bkv.RepairOptions{}))
				d.addSample(head)

				d.Servers[1-index].IsDown.Store(true)
				if actual, hasWarned := lab.readReflog(t); hasWarned || !slices.Equal(actual, expected) {
					t.Fatalf("after %s: hasWarned is %t, and the reflog is\n%s\nexpected\n%s", fault, hasWarned, actual, expected)
				}
				lab.expectAnswers(t, d.samples...)
				d.Servers[1-index].IsDown.Store(false)
				d.pushVersion(lab) // shows that no restore has preceded the partial pushes
			}
		})
	}
}

func TestGapSurvivesTheReplacementOfBothDisks(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		restoreBackups := d.TakeBackups()
		lost := d.pushVersion(lab)
		d.pushVersion(lab)
		restoreBackups()
		MustReturn(lab.Repair(t.Context(), bkv.RepairOptions{}))
		d.addSample(d.samples[len(d.samples)-1].head)
		newest := d.pushVersion(lab)
		for index := range d.Servers {
			d.ReplaceDisk(index, "")
			MustReturn(lab.Repair(t.Context(), bkv.RepairOptions{}))
			if _, hasWarned := lab.readReflog(t); !hasWarned {
				t.Error("the reflog omits a push without a warning")
			}
			lab.expectAmbiguity(t, lost.formatAbsolute(), "gap")
			lab.expectAnswers(t, newest)
		}
	})
}
