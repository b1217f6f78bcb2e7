package reliable

import (
	"cmp"
	"context"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// A full queue or a frozen host also leaves the segments of a live connection unacknowledged, and replacing it would add an upload and a
// login to the load. So the candidate's pings measure the path, and a lost segment decides at once only if they show no queue.
// journal/fresh-stall-timeout.md has the measurements.
const (
	// A ping that takes over congestedRoundTripCount round trips gives the suspect retransmissionFactor times the excess. TCP doubles
	// its timeout, so it retransmits within about the duration of a disruption after its end.
	congestedRoundTripCount, retransmissionFactor = 3, 2
	// minCongestedTime is the least such time, since a busy machine delays a ping as well.
	minCongestedTime = 50 * time.Millisecond
	// A queue that drains delivers the suspect's acknowledgement just before the reply to a ping. Its signal follows within signalDelay.
	signalDelay = 50 * time.Millisecond
	// Under load, no ping is sent before a stall has lasted loadedStallTime. In a burst every lab stalls in the link's queue.
	loadedStallTime = time.Second
	// maxRetransmissionWait bounds the further wait of a standby for the loss of any later segment.
	maxRetransmissionWait = 4 * time.Second
)

// pingCandidate sends one ping of size bytes, unless TCP has evidence against the suspect. It then returns nil once the candidate
// may replace that.
func (c *Client) pingCandidate(candidate *connection, observable transport.Observable, size int) error {
	c.mutex.Lock()
	suspect, isUnacknowledged := c.current, c.current.lastSignal == transport.SignalUnacknowledged
	c.mutex.Unlock()
	if !isUnacknowledged {
		return observable.Ping(candidate.lifetime, size)
	}
	if err := c.waitWhileLoaded(candidate, suspect); err != nil {
		return err
	}
	var holdEnd time.Time
	for startTime, heldQueueTime := time.Now(), time.Duration(0); ; {
		pingStart := time.Now()
		if err := observable.Ping(candidate.lifetime, 0); err != nil {
			return err
		}
		queueTime := c.getQueueTime(candidate, suspect, pingStart)
		if queueTime >= 2*heldQueueTime { // It is the first ping, or shows a new disruption.
			heldQueueTime, holdEnd = queueTime, time.Now().Add(min(retransmissionFactor*queueTime, replyTimeout))
		}
		if queueTime == 0 || !time.Now().Before(holdEnd) {
			return c.holdCandidate(candidate, suspect, startTime, pingStart, holdEnd)
		}
	}
}

// waitWhileLoaded delays the first ping of candidate until suspect has been silent for loadedStallTime, if the servers show load.
func (c *Client) waitWhileLoaded(candidate, suspect *connection) error {
	c.mutex.Lock()
	silentTime := time.Since(suspect.silenceStart)
	c.mutex.Unlock()
	if silentTime >= loadedStallTime || !c.isPairLoaded(silentTime) {
		return nil
	}
	c.mutex.Lock()
	candidate.isHeld = true
	c.mutex.Unlock()
	err := Sleep(candidate.lifetime, loadedStallTime-silentTime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidate.endHold()
	return err
}

// endHold starts the wait of a candidate for its next reply. The caller holds Client.mutex.
func (n *connection) endHold() {
	n.isHeld = false
	n.restartWait()
}

// getRoundTripTime returns 0 if it is unknown.
func (n *connection) getRoundTripTime() time.Duration {
	if timer, isTimer := n.transport.(transport.RoundTripTimer); isTimer {
		return timer.GetRoundTripTime()
	}
	return 0
}

// getQueueTime returns how long the ping that candidate has just answered, and that began at pingStart, has waited in queues.
func (c *Client) getQueueTime(candidate, suspect *connection, pingStart time.Time) time.Duration {
	candidateTime, suspectTime := candidate.getRoundTripTime(), suspect.getRoundTripTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The times of requests, of which the clone stores one, include the queues of a storm.
	idleTime := cmp.Or(min(candidateTime, suspectTime), candidateTime, c.timing.GetRoundTripTime())
	return max(min(time.Since(pingStart), time.Since(candidate.loginEnd))-max(congestedRoundTripCount*idleTime, minCongestedTime), 0)
}

// holdCandidate follows the reply to the ping that began at pingStart, and waits until suspect has lost a segment since then. From holdEnd on,
// one since startTime suffices.
func (c *Client) holdCandidate(candidate, suspect *connection, startTime, pingStart, holdEnd time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidate.isHeld = true
	defer candidate.endHold()
	for replyTime := time.Now(); candidate.lifetime.Err() == nil && suspect.repeatedLossTime.Before(replyTime); {
		remaining, lossRepeated := signalDelay-time.Since(replyTime), suspect.lossRepeated
		if suspect.repeatedLossTime.Before(startTime) && !candidate.hasLoggedIn { // A login has given TCP ten round trips.
			remaining = time.Until(holdEnd) + maxRetransmissionWait
		} else if suspect.repeatedLossTime.Before(pingStart) {
			remaining = max(remaining, time.Until(holdEnd))
		}
		if remaining <= 0 {
			break
		}
		c.mutex.Unlock()
		select {
		case <-lossRepeated:
		case <-candidate.lifetime.Done():
		case <-time.After(remaining):
		}
		c.mutex.Lock()
	}
	return context.Cause(candidate.lifetime)
}

// abandonCandidate makes room for another candidate. A standby whose ping is overdue may be in the same queue as the suspect,
// and then answers long before a login. So it stays in the race. The caller holds c.mutex.
func (c *Client) abandonCandidate() {
	if c.stalledStandby == nil && !c.candidate.hasLoggedIn && c.candidate.loginStage == transport.SignalReady {
		c.candidate, c.stalledStandby = nil, c.candidate
		return
	}
	c.recordLoss(c.candidate)
	closeUnused(&c.candidate)
}
