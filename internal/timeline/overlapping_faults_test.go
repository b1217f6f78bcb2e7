package timeline_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// runOverlappingFaults lets lab push, possibly during an outage. Any servers may then lose data before either has caught
// up. It ends with equal refs on both.
func (d *datedRemote) runOverlappingFaults(random *rand.Rand, lab, operator *skewedClone, restores []func()) {
	ctx := d.T.Context()
	pushVersions := func(count int) {
		downIndex := random.IntN(4)
		for index, server := range d.Servers {
			server.IsDown.Store(index == downIndex)
			defer server.IsDown.Store(false)
		}
		for range count {
			if index := random.IntN(8); index < len(restores) {
				d.T.Logf("back up server %d", index)
				restores[index] = d.backUpWithTimes(index)
			}
			d.T.Logf("push %s with downIndex %d", formatShort(d.pushVersion(lab)), downIndex)
		}
	}
	pushVersions(1 + random.IntN(3))
	index, fault := random.IntN(2), []string{"none", "more pushes", "restore", "empty disk", "restore of both"}[random.IntN(5)]
	d.T.Logf("fault on server %d: %s", index, fault)
	switch fault {
	case "more pushes":
		pushVersions(1 + random.IntN(2))
	case "restore":
		restores[index]()
	case "empty disk":
		d.ReplaceDisk(index, "")
	case "restore of both":
		restores[0]()
		restores[1]()
	}
	switch random.IntN(4) {
	case 0:
		d.T.Log("step:", RunMaintenanceStep(ctx, operator.Repository))
	case 1:
		_, err := lab.Sync(ctx, bkv.SyncOptions{})
		d.T.Log("sync:", err)
	case 2:
		MustReturn(operator.Repair(ctx, bkv.RepairOptions{}))
		time.Sleep(time.Minute)
		d.T.Log("the operator has repaired")
		if fault != "restore of both" { // only the lab's own repair ends that loss
			// Only the lab's fetch from both servers reveals a lost partial push.
			MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
			pushVersions(random.IntN(2))
		}
	}
	time.Sleep(time.Minute)
	MustReturn(lab.Repair(ctx, bkv.RepairOptions{}))
	d.addSample(d.samples[len(d.samples)-1].head)
}

func TestDatesAreRightOrAmbiguousAfterOverlappingFaults(t *testing.T) {
	for seed := range uint64(24) {
		runDatedRemote(t, fmt.Sprint("seed ", seed), 2, func(t *testing.T, d *datedRemote) {
			random := rand.New(rand.NewPCG(seed, 0))
			getOffset := func() time.Duration { return []time.Duration{0, 0, 0, -3 * time.Hour, day}[random.IntN(5)] }
			lab, operator, reader := d.openSkewedClone(getOffset()), d.openSkewedClone(getOffset()), d.openSkewedClone(0)
			t.Log(lab.clockOffset, operator.clockOffset)
			restores := []func(){d.backUpWithTimes(0), d.backUpWithTimes(1)}
			for range 4 {
				d.runOverlappingFaults(random, lab, operator, restores)
				MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
				for _, downIndex := range []int{-1, 0, 1, -1} {
					for index, server := range d.Servers {
						server.IsDown.Store(index == downIndex)
					}
					t.Log("read with downIndex", downIndex)
					for _, sample := range d.samples {
						_ = reader.checkRevision(t, sample.formatAbsolute(), sample.head) // an ambiguity is a valid result
					}
				}
			}
		})
	}
}

func TestBranchThatWasCreatedDuringAnOutageLeavesAGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.Servers[1].IsDown.Store(true)
		partial := d.pushVersion(lab)
		d.Servers[1].IsDown.Store(false)
		newest := d.pushVersion(lab)

		d.Servers[0].IsDown.Store(true)
		lab.expectAmbiguity(t, partial.formatAbsolute(), "gap")
		lab.expectAnswers(t, newest)
	})
}

// All files of the refilled server have the same time, as they would if its clock had stopped.
func TestServerThatIsRefilledWithinASecondStillContradictsAWrongClock(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(-3 * time.Hour)
		older := d.pushVersion(lab)
		d.Servers[0].IsDown.Store(true)
		d.pushVersion(lab)
		d.Servers[0].IsDown.Store(false)
		d.ReplaceDisk(1, "")
		MustReturn(lab.Repair(t.Context(), bkv.RepairOptions{}))
		lab.expectAmbiguity(t, older.formatAbsolute(), formatShort(older))
	})
}
