package reflog_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
)

// runWithoutUpkeep runs run on a single server and on a pair, without background maintenance.
func runWithoutUpkeep(t *testing.T, name string, run func(*testing.T, *datedRemote)) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDatedRemote(t, fmt.Sprint(name, " on ", serverCount), serverCount, func(t *testing.T, d *datedRemote) {
			d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			run(t, d)
		})
	}
}

func (d *datedRemote) setServerClocks(clockOffset time.Duration) {
	for _, server := range d.Servers {
		server.ClockOffset.Store(int64(clockOffset))
	}
}

// pushToBranch pulls, and saves a new commit of clone on branch.
func (d *datedRemote) pushToBranch(clone *skewedClone, branch string) bkv.Hash {
	if branch == "main" {
		MustReturn(clone.Pull(d.T.Context(), bkv.PullOptions{}))
	} else {
		MustSucceed(SwitchTo(d.T.Context(), clone.Repository, branch))
	}
	time.Sleep(time.Second)
	return SaveNewCommit(d.T, clone.Repository, fmt.Sprint(time.Now().UnixNano()))
}

func TestSlowCommandDoesNotRefuteAClockThatOtherLabsConfirm(t *testing.T) {
	const offset = -45 * time.Minute
	for name, runCommand := range map[string]func(t *testing.T, d *datedRemote, slow *skewedClone){
		"reader": func(*testing.T, *datedRemote, *skewedClone) {},
		"maintenance": func(t *testing.T, _ *datedRemote, slow *skewedClone) {
			MustReturn(slow.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		},
		"repeat of a killed push": func(t *testing.T, d *datedRemote, slow *skewedClone) {
			const pattern = replica.StorePrefix + "*/feeds/witness-*"
			var witnesses []byte
			d.EditFiles(0, pattern, func(data []byte) []byte { witnesses = data; return data })
			d.HideAcknowledgement(mainRef) // It also removes the witnesses of the earlier pushes.
			d.EditFiles(0, pattern, func([]byte) []byte { return witnesses[:len(witnesses)/3*2] })
			MustReturn(slow.Pull(t.Context(), bkv.PullOptions{}))
			MustReturn(slow.Push(t.Context(), bkv.PushOptions{}))
		},
	} {
		for _, branches := range [][]string{{"main", "main"}, {"first", "second"}} {
			runWithoutUpkeep(t, fmt.Sprint(name, branches), func(t *testing.T, d *datedRemote) {
				d.setServerClocks(offset)
				for _, branch := range branches {
					d.pushToBranch(d.openSkewedClone(0), branch)
				}
				time.Sleep(10 * time.Minute)
				before := headSample{time: time.Now().Add(-5 * time.Minute)}
				pushed := headSample{head: d.pushToBranch(d.openSkewedClone(0), "main")}
				slow := d.openSkewedClone(offset)
				runCommand(t, d, slow)
				slow.expectAmbiguity(t, before.formatAbsolute(), "clocks", formatShort(pushed))
				d.setServerClocks(0)
				time.Sleep(time.Hour)
				d.openSkewedClone(0).expectAmbiguity(t, before.formatAbsolute(), "clocks", formatShort(pushed))
			})
		}
	}
}

func TestFastPushDoesNotRefuteAClockThatOtherLabsConfirm(t *testing.T) {
	const offset = 45 * time.Minute
	runWithoutUpkeep(t, "fast", func(t *testing.T, d *datedRemote) {
		d.setServerClocks(offset)
		d.pushToBranch(d.openSkewedClone(0), "first")
		d.pushToBranch(d.openSkewedClone(0), "second")
		d.pushToBranch(d.openSkewedClone(offset), "fast")
		lab := d.openSkewedClone(0)
		pushed := d.pushVersion(lab)
		d.setServerClocks(0)
		lab.expectAmbiguity(t, pushed.formatAbsolute(), "clocks", formatShort(pushed))
	})
}

func TestUnconfirmedWrongClockLeavesTheDatesOfASharedBranchUsable(t *testing.T) {
	type lab struct {
		author      string
		errorFactor time.Duration
	}
	for name, others := range map[string][]lab{
		"users of one host":    {{"a@wrong", 1}, {"b@wrong", 1}, {"c@wrong", 1}},
		"one other wrong host": {{"a@other", 1}, {"b@other", 1}},
		"different errors":     {{"a@first", 2}, {"a@second", 3}, {"a@third", -1}},
		"newer right clocks":   {{"a@first", 1}, {"a@second", 1}, {"a@third", 0}, {"a@fourth", 0}, {"a@fifth", 0}},
	} {
		for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
			runWithoutUpkeep(t, fmt.Sprint(name, offset), func(t *testing.T, d *datedRemote) {
				right, wrong := d.openSkewedClone(0), d.openSkewedClone(offset)
				GetOptions(wrong.Repository).Author = "lab@wrong"
				d.pushVersion(right)
				time.Sleep(day) // That push then refutes no slow clock.
				for index, other := range others {
					clone := d.openSkewedClone(other.errorFactor * offset)
					GetOptions(clone.Repository).Author = other.author
					d.pushToBranch(clone, fmt.Sprint("other", index))
				}
				d.pushToBranch(d.openSkewedClone(0), "right")
				d.pushVersion(wrong)
				MustReturn(right.Pull(t.Context(), bkv.PullOptions{}))
				right.expectAnswers(t, d.samples...)
				MustReturn(right.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				time.Sleep(day)
				right.expectAnswers(t, d.samples...)
			})
		}
	}
}

// The previous move of each other lab refutes the servers' clocks, so its next move has an exact time, and no lead.
func TestExactTimesAfterThatOfASlowCommandConfirmAClock(t *testing.T) {
	const offset = -45 * time.Minute
	runWithoutUpkeep(t, "step", func(t *testing.T, d *datedRemote) {
		others := []*skewedClone{d.openSkewedClone(0), d.openSkewedClone(0), d.openSkewedClone(0)}
		for _, serverOffset := range []time.Duration{0, offset} {
			d.setServerClocks(serverOffset)
			for index, other := range others {
				d.pushToBranch(other, fmt.Sprint("other", index))
			}
		}
		before := headSample{time: time.Now().Add(-5 * time.Minute)}
		pushed := headSample{head: d.pushToBranch(d.openSkewedClone(0), "main")}
		slow := d.openSkewedClone(offset)
		MustReturn(slow.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		slow.expectAmbiguity(t, before.formatAbsolute(), "clocks", formatShort(pushed))
	})
}

// The next move's latest time refutes the author without a look at other labs.
func TestKnownIssueNextPushOfASlowLabRefutesAClockThatOtherLabsConfirm(t *testing.T) {
	const offset = -45 * time.Minute
	runWithoutUpkeep(t, "slow", func(t *testing.T, d *datedRemote) {
		d.setServerClocks(offset)
		d.pushToBranch(d.openSkewedClone(0), "first")
		d.pushToBranch(d.openSkewedClone(0), "second")
		before := headSample{time: time.Now().Add(-40 * time.Minute)}
		head, slow := d.pushToBranch(d.openSkewedClone(0), "main"), d.openSkewedClone(offset)
		time.Sleep(10 * time.Minute)
		d.pushToBranch(slow, "main")
		var failure error
		if found, _ := slow.Resolve(t.Context(), before.formatAbsolute()); found == head {
			failure = errors.New("the date gives a head that was pushed 40 minutes later")
		}
		knownissue.ExpectFailure(t, "N14", "40 minutes later", failure)
	})
}
