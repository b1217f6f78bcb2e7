package sim

import (
	"slices"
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

// checkDatesSince has the head of the shared branch checked for every fifth second since start, before and after maintenance.
func (w *world) checkDatesSince(c *client, start time.Time) {
	var queries []step
	for date := start.Truncate(time.Second); date.Before(time.Now()); date = date.Add(5 * time.Second) {
		queries = append(queries, w.queryDate(sharedRef, date))
	}
	w.runCommand(c, "dates, maintain, dates", slices.Concat(queries, []step{runCompleteUpkeep}, queries)...)
}

// In each history the record has the bytes and the file time of a prompt entry.
func TestFileTimeDoesNotDateAKilledPush(t *testing.T) {
	const delay = 30 * time.Second
	for name, landLate := range map[string]func(*world, *request){
		"corrected clock": func(w *world, entry *request) {
			w.runFor(delay)
			entry.server.clockOffset = -delay
			w.landUnsynced(entry)
			entry.server.clockOffset = 0
		},
		"hung disk": func(w *world, entry *request) {
			w.hangDisk(entry.server, delay)
			w.landRequest(entry, delivery{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 1, func(w *world, lab *client) {
				w.runUntilIdle()
				p := w.startPush(lab, 1)
				entry, start := w.holdRequest(p, isCommitAppend), time.Now()
				w.killProcess(p)
				landLate(w, entry)
				w.runFor(2 * delay)
				w.checkDatesSince(lab, start)
			})
		})
	}
}

// The error of the client's clock is as long as the delay of one request, or of its reply.
func TestDelayHidesNoWrongClockOfAClient(t *testing.T) {
	const delay = 20 * time.Second
	for name, fault := range map[string]struct {
		initialOffset, laterOffset time.Duration
		delaysReply                bool
	}{
		"slow clock, late reply":     {-delay, -delay, true},
		"forward step, late request": {0, delay, false},
		"forward step, late reply":   {0, delay, true},
		"backward step, late reply":  {0, -delay, true},
	} {
		t.Run(name, func(t *testing.T) {
			forEachRequest(t, 2, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
				w.retryTimeout, w.servers[0].isSerial, w.servers[1].isSerial = 10*delay, true, true
				w.runUntilIdle()
				lab.clockOffset = fault.initialOffset
				p, start := w.startPush(lab, 1), time.Now()
				if held := hold(p); held != nil && fault.delaysReply {
					w.deliverRequest(held, delivery{})
					w.pauseProcess(p, delay)
				} else if held != nil {
					w.deliverRequest(held, delivery{delay: delay})
				}
				lab.clockOffset = fault.laterOffset
				w.requireStatus(p, bkv.PushSaved)
				w.runFor(2 * delay)
				w.checkDatesSince(w.addClone(false), start)
			})
		})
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

// Only the lost commits could show whether the second server's head contained the first one's.
func TestDateAtALostUnsavedHeadIsRefused(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps, w.sizes.Pack = true, 100
		s, start := w.servers[1], time.Now()
		for index, c := range w.addClones(2) {
			reconnect := w.refuseConnections(c, w.servers[1-index])
			for range 1 + 2*index {
				w.requireStatus(w.startPush(c, 1), bkv.PushPartial)
			}
			reconnect()
		}
		w.runFor(20 * time.Second)
		w.loseSlices(s, getPackStem(s.getHeadAddress(sharedRef).Pack))
		w.runCommand(lab, "repair --quick", repairRemote(true))
		w.checkDatesSince(w.addClone(false), start)
	})
}

// The author's clock is right. The server's and that of the client which maintains it are equally slow.
func TestAgreeingSlowClocksDoNotNarrowAShortDispute(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		const offset = -40 * time.Second
		w.killsBackgroundSteps = true
		slow := w.addClone(false)
		w.runFor(2 * time.Minute)
		slow.clockOffset, w.servers[0].clockOffset = offset, offset
		start := time.Now().Add(offset)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runCommand(slow, "maintain", runCompleteUpkeep)
		slow.clockOffset, w.servers[0].clockOffset = 0, 0
		w.runFor(time.Minute)
		w.checkDatesSince(lab, start)
	})
}
