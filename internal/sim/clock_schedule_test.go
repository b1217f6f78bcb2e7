package sim

import (
	"testing"
	"time"
)

const firstClockSeed = 9_800_000_000_000

var clockCoverage = []string{
	"fault: clock step", "fault: clock corrected", "fault: delayed request", "fault: killed during a delay", "fault: disk hangs after the file time",
	"command: date (checked)", "command: date (refused)",
}

func TestClockSchedules(t *testing.T) { runSchedules(t, firstClockSeed, firstClockSeed+150) }

// runClockSchedule has one wrong clock, whose errors are as long as the delays of requests, so that either can hide the other.
// No date is exempt from its check.
func runClockSchedule(w *world) {
	w.retryTimeout = drawElement(w, 8*time.Second, 2*time.Minute)
	w.createRemote(drawElement(w, 1, 2))
	var clockOffsets []*time.Duration
	isSerial := w.drawBool(0.5)
	for _, s := range w.servers {
		s.clockResolution, s.isSerial = drawElement(w, 0, time.Second), isSerial
		clockOffsets = append(clockOffsets, &s.clockOffset)
	}
	clients := []*client{w.addClient(), w.addClient()}
	w.runCommand(clients[0], "first push", w.commitKeys(1), pushBranch)
	w.runCommand(clients[1], "clone")
	wrongOffset := drawElement(w, append(clockOffsets, &clients[0].clockOffset, &clients[0].clockOffset)...)
	*wrongOffset = drawElement[time.Duration](w, -1, 0, 0, 1) * w.drawDuration(time.Second, 2*time.Minute)
	w.killsBackgroundSteps = w.drawBool(0.5)
	w.intercept = func(r *request) bool {
		if !w.drawBool(0.01) && (!r.isWrite() || !w.drawBool(0.04)) && (!isCommitAppend(r) || !w.drawBool(0.4)) {
			return false
		}
		w.delayRequest(r, wrongOffset)
		return true
	}
	for range 4 + w.random.IntN(5) {
		c := drawElement(w, clients[0], clients[0], clients[1])
		if len(w.servers) == 2 && w.drawBool(0.15) {
			w.startPartition(c, drawElement(w, w.servers...), w.drawDuration(time.Second, time.Minute))
		}
		var p *process
		switch w.random.IntN(8) {
		case 0:
			p = w.startCommand(c, "maintain", runCompleteUpkeep)
		case 1:
			p = w.startCommand(c, "dates", w.drawDateQuery(), w.drawDateQuery())
		case 2:
			p = w.startCommand(c, "commit, push", switchTo(c.branch), w.commitKeys(1), pushBranch)
		case 3:
			p = w.startCommand(c, "push again", pushIfCommitted)
		default:
			p = w.startCommand(c, "commit, sync", switchTo(sharedBranch), w.commitKeys(1), syncBranch)
		}
		if other := clients[1]; c != other && w.drawBool(0.3) {
			w.runFor(w.drawDuration(time.Millisecond, time.Minute))
			w.waitForExit(w.startCommand(other, "commit, sync", switchTo(sharedBranch), w.commitKeys(1), syncBranch))
		}
		w.waitForExit(p)
		w.runFor(w.drawDuration(time.Second, 5*time.Minute))
	}
	w.intercept = nil
	w.runUntilIdle()
	w.stopFaults()
	for _, c := range clients {
		var queries []step
		for range 12 {
			queries = append(queries, w.drawDateQuery())
		}
		w.runCommand(c, "dates, maintain", append(queries, runCompleteUpkeep)...)
	}
}

// delayRequest delays r or its reply. Meanwhile its process may be killed, and the clock with wrongOffset may step and be corrected.
func (w *world) delayRequest(r *request, wrongOffset *time.Duration) {
	delay, plan := w.drawDuration(time.Second, 100*time.Second), delivery{}
	switch w.random.IntN(5) {
	case 0:
		w.scheduleEvent(r.server.latency/4, func() { w.pauseProcess(r.process, delay) })
	case 1:
		w.hangDisk(r.server, delay)
	case 2, 3:
		w.tracef("FAULT %s is delayed for %s", r, delay)
		w.countEvent("fault: delayed request")
		plan.delay = delay
	}
	setOffset := func(name string, offset time.Duration) {
		w.tracef("FAULT the wrong clock gets the offset %s", offset)
		w.countEvent("fault: " + name)
		*wrongOffset = offset
	}
	if w.drawBool(0.5) {
		offset := drawElement[time.Duration](w, -1, -1, 0, 1) * drawElement(w, delay, w.drawDuration(delay/2, 2*delay))
		w.scheduleEvent(w.drawDuration(time.Millisecond, delay), func() { setOffset("clock step", offset) })
		if w.drawBool(0.7) {
			w.scheduleEvent(delay+w.drawDuration(time.Millisecond, time.Minute), func() { setOffset("clock corrected", 0) })
		}
	}
	if w.drawBool(0.4) {
		w.countEvent("fault: killed during a delay")
		w.scheduleEvent(w.drawDuration(time.Millisecond, delay), func() { w.killProcess(r.process) })
	}
	w.deliverRequest(r, plan)
}
