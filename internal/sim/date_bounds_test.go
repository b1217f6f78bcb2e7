package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
)

// requireHeadAtDate is queryDate for a date that must not be refused.
func (w *world) requireHeadAtDate(c *client, expected savedHead, date time.Time) {
	w.runCommand(c, "fetch, date", func(p *process, r *bkv.Repository) error {
		if _, err := r.Fetch(p.ctx, bkv.FetchOptions{}); err != nil {
			return err
		}
		head, err := r.Resolve(p.ctx, strings.TrimPrefix(expected.name, backend.BranchPrefix)+"@{"+date.UTC().Format(time.RFC3339)+"}")
		p.addCheck(func() {
			w.require(head == expected.commit, "the head is %.8s (%v), expected %.8s", head, err, expected.commit)
		})
		return nil
	})
}

// The next push replaces the file time of the record, and no maintenance has run. Only a pipeline shows that time to another clone.
func TestNextPushKeepsTheTimeOfAKilledPush(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, isSerial := range []bool{false, true} {
			runDirected(t, serverCount, func(w *world, lab *client) {
				w.runUntilIdle()
				for _, s := range w.servers {
					s.isSerial = isSerial
				}
				next := lab
				if w.killsBackgroundSteps = true; isSerial {
					next = w.addClone(false)
				}
				p := w.startPush(lab, 1)
				entry := w.holdRequest(p, isCommitAppend)
				w.killProcess(p)
				w.landUnsynced(entry)
				killed, date := w.history.moves[len(w.history.moves)-1].getHead(), time.Now().Add(30*time.Second)
				w.runFor(10 * time.Minute)
				w.runCommand(next, "commit, sync", w.commitKeys(1), syncBranch)
				w.requireHeadAtDate(next, killed, date)
				w.killsBackgroundSteps = false
			})
		}
	}
}

// The sweep of the records is not due, and the date is read after the fast clock's time has passed.
func TestStepRefutesAFastClockOfANotedRef(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.lockTimeout, w.killsBackgroundSteps = time.Hour, true
		fast := w.addClone(false)
		fast.clockOffset = 5 * time.Minute
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.requireStatus(w.startPush(fast, 1), bkv.PushSaved)
		pushed, date := w.getLastCommit(), time.Now().Add(30*time.Second)
		w.runFor(time.Minute)
		w.runCommand(lab, "step", runUpkeepStep)
		w.runFor(10 * time.Minute)
		w.requireHeadAtDate(lab, pushed, date)
		w.killsBackgroundSteps = false
	})
}
