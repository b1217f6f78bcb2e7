package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// expectKnownFailure is runAfterFirstPush for a script that returns the failure of the bug bugID, which must contain reason.
func expectKnownFailure(t *testing.T, bugID, reason string, serverCount int, script func(w *world, lab *client) error) {
	t.Helper()
	knownissue.ExpectFailure(t, bugID, reason, runAfterFirstPush(t, serverCount, script))
}

// runAfterFirstPush runs script on a remote with one saved push of lab, and without background maintenance. Any violation fails the test.
func runAfterFirstPush(t *testing.T, serverCount int, script func(w *world, lab *client) error) (failure error) {
	t.Helper()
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
	return failure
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

func TestKnownIssueTwoFastClocksRefuteTheRightClockOfAnAuthor(t *testing.T) {
	expectKnownFailure(t, "N14", "omits a push", 1, func(w *world, lab *client) (failure error) {
		const offset = 9 * time.Minute
		fast := w.addClone(false)
		w.runFor(20 * time.Minute)
		fast.clockOffset, w.servers[0].clockOffset = offset, offset
		w.runCommand(fast, "push of another branch", func(p *process, r *bkv.Repository) error {
			_, err := r.SwitchToNewBranch(p.ctx, "fast", "HEAD")
			return err
		}, w.commitKeys(1), pushBranch)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		head, date := w.getLastCommit().commit, time.Now().Add(2*time.Minute)
		fast.clockOffset, w.servers[0].clockOffset = 0, 0
		w.runFor(20 * time.Minute)
		w.runCommand(lab, "date", func(p *process, r *bkv.Repository) error {
			if found, err := r.Resolve(p.ctx, fmt.Sprintf("%s@{%s}", sharedBranch, date.UTC().Format(time.RFC3339))); err == nil && found != head {
				failure = errors.New("the date omits a push that was saved 2 minutes earlier")
			}
			return nil
		})
		return failure
	})
}
