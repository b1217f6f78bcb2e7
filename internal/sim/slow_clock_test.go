package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The error would be the sum of an undisputed clock offset, the rounding of the move's latest time, and the last second of its interval.
func TestDateOfASlightlySlowClientIsWithinTolerance(t *testing.T) {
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
			// The whole server hangs, since the client would replace a single delayed entry.
			held.server.hungUntil = date.Add(dateTolerance + time.Millisecond).Sub(w.startTime)
			w.deliverRequest(held, delivery{})
			w.requireStatus(p, bkv.PushSaved)
			w.runFor(time.Minute)
			head := w.getLastCommit().commit
			for _, move := range w.history.moves {
				w.require(move.Head != head || move.time.After(date.Add(dateTolerance)), "the entry has landed at %s, before the end of the hang", move.time)
			}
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
	if failure != nil {
		t.Fatal(failure)
	}
}

func TestRoundingGivesNoHeadOverTwoSecondsEarly(t *testing.T) {
	if err := runAfterFirstPush(t, 1, func(w *world, lab *client) (failure error) {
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
	}); err != nil {
		t.Error(err)
	}
}
