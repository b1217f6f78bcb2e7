package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// The push reads the record only from the end of the clone's last append. The recovery check then requires that the head is restored.
func TestKnownIssueRepeatedPushMissesBitRotInItsEntry(t *testing.T) {
	var failure error
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s := w.servers[0]
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		head, entries := w.getLastCommit(), s.getStoreView().listEntries(sharedRef)
		s.replaceDisk(s.disk, 0)
		s.hasHadBitRot, s.hasHadCorruptRecord, w.admitsEachRestore = true, true, false
		// The zeros cover the anchor of the entry's base.
		clear(s.disk.getData(s.auditor.getHeadPath(sharedRef))[entries[0].start+2*windowSize : entries[1].start])
		p := w.waitForExit(w.startCommand(lab, "push again", func(p *process, r *bkv.Repository) error {
			_, err := r.Push(p.ctx, bkv.PushOptions{})
			return err
		}))
		if p.err == nil && !s.holdsHead(head) {
			failure = errors.New("the push has succeeded, and server0 has no accepted entry of its head")
		}
	})
	knownissue.ExpectFailure(t, "of a repeated push", "has no accepted entry", failure)
}

// The error is the sum of an undisputed clock offset, the rounding of the move's latest time, and the last second of its interval.
func TestKnownIssueDateOfASlightlySlowClientExceedsItsTolerance(t *testing.T) {
	var failure error
	result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(1)
		w.servers[0].clockResolution = time.Second
		lab := w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		lab.clockOffset = -1990 * time.Millisecond
		for phase := time.Duration(0); phase < time.Second && failure == nil; phase += 100 * time.Millisecond {
			date := time.Now().Truncate(time.Second).Add(10 * time.Second)
			w.runFor(time.Until(date.Add(time.Second + phase)))
			p := w.startPush(lab, 1)
			held := w.holdRequest(p, isCommitAppend)
			w.runFor(time.Until(date.Add(dateTolerance + time.Millisecond)))
			w.deliverRequest(held, delivery{})
			w.requireStatus(p, bkv.PushSaved)
			w.runFor(time.Minute)
			head := w.getLastCommit().commit
			w.runCommand(lab, "date", func(p *process, r *bkv.Repository) error {
				if found, _ := r.Resolve(p.ctx, fmt.Sprintf("%s@{%s}", sharedBranch, date.UTC().Format(time.RFC3339))); found == head {
					failure = fmt.Errorf("the date gives a head that was accepted over %s later", dateTolerance)
				}
				return nil
			})
		}
	})
	if result.Violation != "" {
		t.Fatal(result.Violation)
	}
	knownissue.ExpectFailure(t, "of a slow client's date", "was accepted over", failure)
}
