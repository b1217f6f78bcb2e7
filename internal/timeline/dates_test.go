package timeline_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

const day = 24 * time.Hour

// datedRemote is a local remote under a simulated clock, with the true history of its branch main.
type datedRemote struct {
	*Remote
	samples        []headSample
	keepsFileTimes bool
	cloneCount     int
}

// headSample is the head that main really had at a time.
type headSample struct {
	time time.Time
	head bkv.Hash
}

// skewedClone is a clone on a machine whose clock is wrong by clockOffset.
type skewedClone struct {
	*bkv.Repository
	clockOffset time.Duration
	// omissionWarningCount counts the warnings about omitted pushes.
	omissionWarningCount atomic.Int64
}

func runDatedRemote(t *testing.T, name string, serverCount int, run func(*testing.T, *datedRemote)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			d := &datedRemote{Remote: NewLocal(t, serverCount)}
			d.addSample(bkv.Hash{})
			run(t, d)
		})
	})
}

func (d *datedRemote) openSkewedClone(clockOffset time.Duration) *skewedClone {
	clone := &skewedClone{Repository: d.OpenClone(false), clockOffset: clockOffset}
	d.cloneCount++
	GetOptions(clone.Repository).Author = fmt.Sprint("lab@machine", d.cloneCount)
	// Background maintenance reads the options, so they must not change later.
	GetOptions(clone.Repository).Remote.OnWarning = func(message string) {
		if strings.Contains(message, "may omit pushes") {
			clone.omissionWarningCount.Add(1)
		}
	}
	AdjustEnvironment(&GetOptions(clone.Repository).Remote, func(environment *remote.Environment) {
		environment.Now = func() time.Time { return time.Now().Add(clone.clockOffset) }
	})
	return clone
}

// addSample lets an hour pass, and records head for the middle of it.
func (d *datedRemote) addSample(head bkv.Hash) headSample {
	d.samples = append(d.samples, headSample{time.Now().Add(30 * time.Minute), head})
	time.Sleep(time.Hour)
	return d.samples[len(d.samples)-1]
}

// pushVersion moves main to a new commit on the reachable servers, and returns the sample that follows.
func (d *datedRemote) pushVersion(clone *skewedClone) headSample {
	MustReturn(clone.Pull(d.T.Context(), bkv.PullOptions{}))
	head := CommitKeys(d.T, clone.Repository, "version", len(d.samples), len(d.samples)+1)
	if _, err := clone.Push(d.T.Context(), bkv.PushOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
		d.T.Fatal(err)
	}
	return d.addSample(head)
}

// backUpWithTimes copies the server at index. The restore takes a minute, and gives all files its own time unless
// keepsFileTimes is set.
func (d *datedRemote) backUpWithTimes(index int) (restore func()) {
	backup := d.BackUp(index)
	fileTimes := map[string]time.Time{}
	MustSucceed(filepath.Walk(d.Roots[index], func(path string, info os.FileInfo, err error) error {
		fileTimes[path] = info.ModTime()
		return err
	}))
	return func() {
		d.ReplaceDisk(index, backup)
		for path, fileTime := range fileTimes {
			if !d.keepsFileTimes {
				fileTime = time.Now()
			}
			MustSucceed(os.Chtimes(path, fileTime, fileTime))
		}
		time.Sleep(time.Minute)
	}
}

func (s headSample) formatAbsolute() string { return "main@{" + s.time.Format(time.RFC3339) + "}" }

func (s headSample) formatRelative() string {
	return fmt.Sprintf("main@{%d seconds ago}", time.Since(s.time)/time.Second)
}

// checkRevision fails the test if revision resolves to anything but expected. It returns the error of an
// ambiguous revision, and otherwise nil.
func (c *skewedClone) checkRevision(t *testing.T, revision string, expected bkv.Hash) error {
	t.Helper()
	actual, err := c.Resolve(t.Context(), revision)
	if errors.Is(err, bkv.ErrInvalid) && strings.Contains(err.Error(), "ambiguous") {
		return err
	}
	if actual != expected || errors.Is(err, bkv.ErrNotFound) != expected.IsZero() {
		t.Fatalf("%s = %.12s (%v), expected %.12s", revision, actual, err, expected)
	}
	return nil
}

func (c *skewedClone) expectAnswers(t *testing.T, samples ...headSample) {
	t.Helper()
	for _, sample := range samples {
		if err := c.checkRevision(t, sample.formatAbsolute(), sample.head); err != nil {
			t.Error(err)
		}
	}
}

func (c *skewedClone) expectAmbiguity(t *testing.T, revision string, messageParts ...string) {
	t.Helper()
	_, err := c.Resolve(t.Context(), revision)
	for _, part := range messageParts {
		if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), part) {
			t.Errorf("%s: %v, expected ErrInvalid with %q", revision, err, part)
		}
	}
}

func formatShort(sample headSample) string { return fmt.Sprintf("%.12s", sample.head) }

func TestBackdatedCommitDoesNotChangeDates(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		d.pushVersion(d.openSkewedClone(0))
		d.Options.GetTime = func() time.Time { return time.Now().Add(-1000 * day) }
		importer := &skewedClone{Repository: d.OpenClone(false)} // with the default clock for its sessions
		d.pushVersion(importer)
		importer.expectAnswers(t, d.samples...)
		for _, sample := range d.samples {
			MustSucceed(importer.checkRevision(t, sample.formatRelative(), sample.head))
		}
	})
}

func TestNeighboringEntriesCorrectAWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{-1000 * day, -2 * time.Hour, 2 * time.Hour, 1000 * day} {
		for _, isLegacy := range []bool{false, true} {
			runDatedRemote(t, fmt.Sprint(offset, " legacy ", isLegacy), 2, func(t *testing.T, d *datedRemote) {
				d.StripsAnnotations.Store(isLegacy)
				right, wrong := d.openSkewedClone(0), d.openSkewedClone(offset)
				for _, clone := range []*skewedClone{right, wrong, right} {
					d.pushVersion(clone)
				}
				right.expectAnswers(t, d.samples...)
			})
		}
	}
}

func TestMoveWithoutAnUploadRecordsTheServersClock(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab, merger := d.openSkewedClone(0), d.openSkewedClone(-45*time.Minute)
		before := d.pushVersion(lab)
		MustReturn(lab.SwitchToNewBranch(t.Context(), "topic", "HEAD"))
		topic := PushCommits(t, lab.Repository, "topic", 1, 1)[0]
		d.addSample(before.head)
		MustReturn(merger.Pull(t.Context(), bkv.PullOptions{Branch: "*"}))
		MustReturn(merger.Push(t.Context(), bkv.PushOptions{}))
		after := d.addSample(topic)
		PushCommits(t, lab.Repository, "later", 1, 1)
		lab.expectAnswers(t, before, after)
		lab.expectAmbiguity(t, d.samples[2].formatAbsolute(), "clocks", formatShort(before), formatShort(after))
	})
}

func TestWrongServerClocksLeaveDatesUsable(t *testing.T) {
	for name, breakClocks := range map[string]func(first, second *Server){
		"one ahead":  func(first, _ *Server) { first.ClockOffset.Store(int64(day)) },
		"one behind": func(_, second *Server) { second.ClockOffset.Store(int64(-day)) },
		"both stopped": func(first, second *Server) {
			first.IsClockStopped.Store(true)
			second.IsClockStopped.Store(true)
		},
	} {
		runDatedRemote(t, name, 2, func(t *testing.T, d *datedRemote) {
			breakClocks(d.Servers[0], d.Servers[1])
			for range 5 {
				d.pushVersion(d.openSkewedClone(0))
			}
			d.openSkewedClone(0).expectAnswers(t, d.samples...)
		})
	}
}

// A record cannot show whether all clients or all servers have the wrong time.
func TestNoMajorityOfClientsOverrulesTheServers(t *testing.T) {
	for name, offsets := range map[string]struct{ client, firstServer, secondServer time.Duration }{
		"wrong clients": {client: day},
		"wrong servers": {firstServer: day, secondServer: -day},
	} {
		runDatedRemote(t, name, 2, func(t *testing.T, d *datedRemote) {
			d.Servers[0].ClockOffset.Store(int64(offsets.firstServer))
			d.Servers[1].ClockOffset.Store(int64(offsets.secondServer))
			for range 6 {
				d.pushVersion(d.openSkewedClone(offsets.client))
			}
			reader := d.openSkewedClone(0)
			for _, sample := range d.samples[1:6] {
				reader.expectAmbiguity(t, sample.formatAbsolute(), "clocks", formatShort(sample))
			}
		})
	}
}

func TestRelativeDateNeedsAConfirmedClock(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		older, newer := d.pushVersion(lab), d.pushVersion(lab)
		MustSucceed(lab.checkRevision(t, older.formatRelative(), older.head))
		for _, lab.clockOffset = range []time.Duration{-40 * time.Minute, day} {
			lab.expectAmbiguity(t, older.formatRelative(), "this machine's", formatShort(older))
			lab.expectAnswers(t, d.samples...)
			MustSucceed(lab.checkRevision(t, "main@{now}", newer.head))
		}
		d.Servers[0].WriteError.Store(&transport.ErrRejected)
		lab.expectAmbiguity(t, older.formatRelative(), "this machine's", formatShort(older))
	})
}

func TestDateInsideTheGapsOfBothServersIsAmbiguous(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		runDatedRemote(t, fmt.Sprint("legacy ", isLegacy), 2, func(t *testing.T, d *datedRemote) {
			d.StripsAnnotations.Store(isLegacy)
			ctx, lab := t.Context(), d.openSkewedClone(0)
			oldest, backedUp := d.pushVersion(lab), d.pushVersion(lab)
			restoreFirst, restoreSecond := d.backUpWithTimes(0), d.backUpWithTimes(1)
			lost, newest := d.pushVersion(lab), d.pushVersion(lab)

			restoreFirst()
			lab.expectAnswers(t, d.samples...)
			d.Servers[1].IsDown.Store(true)
			if _, err := lab.Resolve(ctx, lost.formatAbsolute()); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("with only a stale server: %v, expected ErrCorrupt", err)
			}
			d.Servers[1].IsDown.Store(false)
			MustReturn(lab.Repair(ctx, bkv.RepairOptions{}))
			lab.expectAnswers(t, d.samples...)

			if !isLegacy { // the repair has replayed the pushes with their dates, so both servers must lose them at once
				restoreSecond()
				MustReturn(lab.Repair(ctx, bkv.RepairOptions{}))
				lab.expectAnswers(t, d.samples...)
				restoreFirst()
			}
			restoreSecond()
			MustReturn(lab.Repair(ctx, bkv.RepairOptions{}))
			lab.expectAmbiguity(t, lost.formatAbsolute(), "gap", formatShort(backedUp), formatShort(newest))
			lab.expectAnswers(t, oldest, d.addSample(newest.head))
		})
	}
}

func TestPushThatCatchesAServerUpLeavesAGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		d.Servers[1].IsDown.Store(true)
		partial := d.pushVersion(lab)
		d.Servers[1].IsDown.Store(false)
		newest := d.pushVersion(lab)
		MustReturn(lab.Repair(t.Context(), bkv.RepairOptions{}))
		d.addSample(newest.head)
		lab.expectAnswers(t, d.samples...)

		d.Servers[0].IsDown.Store(true)
		lab.expectAmbiguity(t, partial.formatAbsolute(), "gap")
		lab.expectAnswers(t, d.samples[3:]...)
	})
}

func TestRecoveredBranchShowsAGapOnASingleServer(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		oldest := d.pushVersion(lab)
		d.pushVersion(lab)
		restore := d.backUpWithTimes(0)
		lost := d.pushVersion(lab)
		restore()
		newcomer := d.openSkewedClone(0)
		diverged := d.pushVersion(newcomer)
		d.pushVersion(newcomer)
		MustReturn(lab.Repair(t.Context(), bkv.RepairOptions{}))
		newcomer.expectAmbiguity(t, lost.formatAbsolute(), "gap", formatShort(lost))
		newcomer.expectAnswers(t, oldest, diverged)
	})
}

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
		if d.StripsAnnotations.Load() || random.IntN(2) == 0 {
			MustReturn(clone.Repair(d.T.Context(), bkv.RepairOptions{}))
		} else {
			MustReturn(clone.Push(d.T.Context(), bkv.PushOptions{}))
		}
		d.addSample(d.samples[len(d.samples)-1].head)
	case choice == 1:
		restores[index] = d.backUpWithTimes(index)
	case choice == 2:
		head := d.pushVersion(clone).head
		restores[index]()
		MustReturn(clone.Repair(d.T.Context(), bkv.RepairOptions{}))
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
			restores := []func(){d.backUpWithTimes(0), d.backUpWithTimes(len(d.Servers) - 1)}
			// Only file times can show that the clock of an entry without an annotation was wrong.
			legacyCount := random.IntN(3) * 6
			d.keepsFileTimes = legacyCount > 0
			for eventIndex := range 12 {
				d.StripsAnnotations.Store(eventIndex < legacyCount)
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
