package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// expectKnownFailure runs script on a remote with one saved push of lab, and without background maintenance. script returns the
// failure of the bug bugID, which must contain reason. Any violation fails the test.
func expectKnownFailure(t *testing.T, bugID, reason string, serverCount int, script func(w *world, lab *client) error) {
	t.Helper()
	var failure error
	result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(serverCount)
		lab := w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		failure = script(w, lab)
	})
	if result.Violation != "" {
		t.Fatal(result.Violation)
	}
	knownissue.ExpectFailure(t, bugID, reason, failure)
}

// checkLastCommitIsAfter returns an error if c resolves the shared branch at date to the last commit, which every server has accepted
// more than tolerance after date.
func (w *world) checkLastCommitIsAfter(c *client, date time.Time, tolerance time.Duration) (failure error) {
	head := w.getLastCommit().commit
	for _, move := range w.history.moves {
		w.require(move.Head != head || move.time.After(date.Add(tolerance)), "the entry has landed only %s after the date", move.time.Sub(date))
	}
	w.runCommand(c, "date", func(p *process, r *bkv.Repository) error {
		if found, _ := r.Resolve(p.ctx, fmt.Sprintf("%s@{%s}", sharedBranch, date.UTC().Format(time.RFC3339))); found == head {
			failure = fmt.Errorf("the date gives a head that was accepted over %s later", tolerance)
		}
		return nil
	})
	return failure
}

func TestKnownIssueRoundingGivesAHeadOverTwoSecondsEarly(t *testing.T) {
	expectKnownFailure(t, "N12", "accepted over 2s later", 1, func(w *world, lab *client) (failure error) {
		w.servers[0].clockResolution, lab.clockOffset = time.Second, -1990*time.Millisecond
		for phase := time.Duration(0); phase < time.Second && failure == nil; phase += 100 * time.Millisecond {
			date := time.Now().Truncate(time.Second).Add(10 * time.Second)
			w.runFor(time.Until(date.Add(time.Second + phase)))
			p := w.startPush(lab, 1)
			entry := w.holdRequest(p, isCommitAppend)
			w.hangDisk(entry.server, max(time.Until(date.Add(2100*time.Millisecond)), time.Millisecond))
			w.deliverRequest(entry, delivery{})
			w.requireStatus(p, bkv.PushSaved)
			w.runFor(time.Minute)
			failure = w.checkLastCommitIsAfter(lab, date, 2*time.Second)
		}
		return failure
	})
}

func TestKnownIssueTwoSlowClocksRefuteTheRightClockOfAnAuthor(t *testing.T) {
	expectKnownFailure(t, "N14", "accepted over 1m0s later", 1, func(w *world, lab *client) error {
		const offset = -5 * time.Minute
		slow := w.addClone(false)
		w.runFor(20 * time.Minute)
		slow.clockOffset, w.servers[0].clockOffset = offset, offset
		date := time.Now().Add(-2 * time.Minute).Truncate(time.Second)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runCommand(slow, "maintain", runCompleteUpkeep)
		slow.clockOffset, w.servers[0].clockOffset = 0, 0
		w.runFor(time.Minute)
		return w.checkLastCommitIsAfter(lab, date, time.Minute)
	})
}
