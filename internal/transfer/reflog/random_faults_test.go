package reflog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// runRandomEvent pushes a version, possibly during an outage, or restores and repairs a server.
func (d *datedRemote) runRandomEvent(random *rand.Rand, clone *skewedClone, restores []func()) {
	index := random.IntN(len(d.Servers))
	switch choice := random.IntN(10); {
	case choice == 0 && len(d.Servers) == 2:
		d.Servers[index].IsDown.Store(true)
		for range 1 + random.IntN(2) {
			d.pushVersion(clone)
		}
		d.Servers[index].IsDown.Store(false)
		if random.IntN(2) == 0 {
			d.runRepair(clone)
		} else {
			MustReturn(clone.Push(d.T.Context(), bkv.PushOptions{}))
		}
		d.addSample(d.samples[len(d.samples)-1].head)
	case choice == 1:
		restores[index] = d.backUp(index)
	case choice == 2:
		head := d.pushVersion(clone).head
		restores[index]()
		d.runRepair(clone)
		d.addSample(head)
	default:
		d.pushVersion(clone)
	}
}

func TestDatesAreRightOrAmbiguousUnderRandomFaults(t *testing.T) {
	offsets := []time.Duration{0, 0, 0, -1000 * day, -3 * time.Hour, -45 * time.Minute, 45 * time.Minute, day}
	const seedCount = 40
	var queryCount, answerCount atomic.Int64
	t.Cleanup(func() {
		hasRunManySeeds := queryCount.Load() > 5*seedCount
		if hasRunManySeeds && answerCount.Load() < queryCount.Load()/3 {
			t.Errorf("%d of %d dates were resolved, expected at least a third", answerCount.Load(), queryCount.Load())
		}
	})
	for seed := range uint64(seedCount) {
		runDatedRemote(t, fmt.Sprint("seed ", seed), 1+int(seed%2), func(t *testing.T, d *datedRemote) {
			random := rand.New(rand.NewPCG(seed, 0))
			var clones []*skewedClone
			for range 3 {
				clones = append(clones, d.openSkewedClone(offsets[random.IntN(len(offsets))]))
			}
			restores := []func(){d.backUp(0), d.backUp(len(d.Servers) - 1)}
			d.AnnouncesReplacements = random.IntN(3) == 0
			for range 12 {
				d.runRandomEvent(random, clones[random.IntN(len(clones))], restores)
			}
			reader := d.openSkewedClone(offsets[random.IntN(len(offsets))])
			for _, sample := range d.samples {
				queryCount.Add(1)
				if reader.checkRevision(t, sample.formatAbsolute(), sample.head) == nil {
					answerCount.Add(1)
				}
				// The reader's own clock may be wrong, so an ambiguity is a valid result here.
				_ = reader.checkRevision(t, sample.formatRelative(), sample.head)
			}
			MustSucceed(reader.checkRevision(t, "main@{now}", d.samples[len(d.samples)-1].head))
		})
	}
}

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
				restores[index] = d.backUp(index)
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
		d.runRepair(operator)
		time.Sleep(time.Minute)
		d.T.Log("the operator has repaired")
		if fault != "restore of both" { // only the lab's own repair ends that loss
			// Only the lab's fetch from both servers reveals a lost partial push.
			MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
			pushVersions(random.IntN(2))
		}
	}
	time.Sleep(time.Minute)
	d.runRepair(lab)
	d.addSample(d.samples[len(d.samples)-1].head)
}

func TestDatesAreRightOrAmbiguousAfterOverlappingFaults(t *testing.T) {
	for seed := range uint64(24) {
		runDatedRemote(t, fmt.Sprint("seed ", seed), 2, func(t *testing.T, d *datedRemote) {
			random := rand.New(rand.NewPCG(seed, 0))
			getOffset := func() time.Duration { return []time.Duration{0, 0, 0, -3 * time.Hour, day}[random.IntN(5)] }
			lab, operator, reader := d.openSkewedClone(getOffset()), d.openSkewedClone(getOffset()), d.openSkewedClone(0)
			t.Log(lab.clockOffset, operator.clockOffset)
			restores := []func(){d.backUp(0), d.backUp(1)}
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

func TestEachServerKeepsTheReflogAndDatesThroughRepairs(t *testing.T) {
	for seed := range uint64(12) {
		runDatedRemote(t, fmt.Sprint("seed ", seed), 2, func(t *testing.T, d *datedRemote) {
			random := rand.New(rand.NewPCG(seed, 0))
			labs := []*skewedClone{d.openSkewedClone(0), d.openSkewedClone(0)}
			d.pushVersion(labs[0])
			restores := []func(){d.backUp(0), d.backUp(1)}
			for range 5 {
				index, fault, lab := random.IntN(2), []string{"outage", "restore", "empty disk"}[random.IntN(3)], labs[random.IntN(2)]
				if random.IntN(2) == 0 {
					restores[index] = d.backUp(index)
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
				d.runRepair(lab)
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
