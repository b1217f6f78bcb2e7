package reliable

import (
	"context"
	"math"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// serverState is the latest evidence about a server.
type serverState int

const (
	// stateUnknown means that nothing has arrived, and that no SYN is known to have been sent.
	stateUnknown serverState = iota
	// stateResponding means that the host has responded, if only to a SYN or a keepalive.
	stateResponding
	// stateUnanswered means that a SYN, or the data of one connection, is unacknowledged.
	stateUnanswered
	// stateLost follows transport.SignalHostLost.
	stateLost
	// stateRefusing follows transport.ErrNoConnection.
	stateRefusing
)

// health is what all connections have shown of one server. It is guarded by Client.mutex.
type health struct {
	state serverState
	// silenceStart is when the server last progressed, or entered stateUnanswered.
	silenceStart time.Time
	// progressTime is when the server last progressed. pauseStart and pauseEnd are the last two such times that were minPauseDuration
	// apart. All are of the wall clock, which also runs while the machine is suspended.
	progressTime, pauseStart, pauseEnd time.Time
	silence                            silence
	// lastError is the latest transient error since it progressed, or nil.
	lastError error
	// replyWait estimates the longest wait that ends in progress, and lostWait the longest after which a
	// connection was replaced.
	replyWait, lostWait decayingPeak
	// requestWait is replyWait without the pings and logins of races.
	requestWait decayingPeak
	// peerWait is the longest recent wait for the other server of the pair, as a Monitor has seen it.
	peerWait decayingPeak
	// queueStart is the time of the first transport.SignalQueueFull since the last reply, or zero.
	queueStart time.Time
	// quickRaceCount counts the races since quickRaceStart that have shown a dead connection.
	quickRaceStart time.Time
	quickRaceCount int
}

func (h *health) recordProgress() {
	h.state, h.silenceStart, h.lastError = stateResponding, time.Now(), nil
	h.silence = silence{}
	now := h.silenceStart.Round(0)
	if now.Sub(h.progressTime) >= minPauseDuration {
		h.pauseStart, h.pauseEnd = h.progressTime, now
	}
	h.progressTime = now
}

// minPauseDuration is between the default retry timeout, which a process that runs does not exceed, and the default lock timeout.
const minPauseDuration = 45 * time.Second

// HasPausedSince reports whether minPauseDuration has passed without progress, between start and the last reply.
func (c *Client) HasPausedSince(start time.Time) bool {
	h := c.getHealth()
	return min(h.pauseEnd.Sub(h.pauseStart), h.pauseEnd.Sub(start)) >= minPauseDuration
}

func (h *health) recordSignal(signal transport.Signal) {
	switch signal {
	case transport.SignalLoginStep, transport.SignalSyncing, transport.SignalTransfer:
		h.recordProgress() // None of them postpones the retry timeout of an operation.
	case transport.SignalConnected, transport.SignalAlive:
		h.state = stateResponding
	case transport.SignalHostLost:
		if h.state != stateRefusing {
			h.state = stateLost
		}
	case transport.SignalDialing, transport.SignalUnacknowledged:
		if h.state == stateUnknown || h.state == stateResponding && signal == transport.SignalUnacknowledged {
			h.state, h.silenceStart = stateUnanswered, time.Now()
		}
	case transport.SignalReady, transport.SignalQueueFull, transport.SignalLeaseWait: // A kept connection is ready without any response.
	}
}

// decayingPeak is the maximum of recent durations. It halves within minHalfLife plus four times its value.
type decayingPeak struct {
	value      time.Duration
	recordTime time.Time
}

const minHalfLife = 5 * time.Second

func (p *decayingPeak) getValue() time.Duration {
	halfLife := minHalfLife + 4*p.value
	return time.Duration(float64(p.value) * math.Exp2(-float64(time.Since(p.recordTime)/time.Second)/halfLife.Seconds()))
}

func (p *decayingPeak) addSample(sample time.Duration) {
	if sample > p.getValue() {
		p.value, p.recordTime = sample, time.Now()
	}
}

func (c *Client) getHealth() health {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.health
}

const (
	// minStallTime is below replyTimeout, after which a new connection may get a few replies from a hung disk.
	minStallTime = 1500 * time.Millisecond
	// stallGraceTime lets the replacement of a connection end a stall.
	stallGraceTime = 3 * time.Second
)

// WaitUntilStalled returns nil once stallGraceTime has passed, and requests have at some point been without progress
// for minStallTime and for 1.5 times the longest wait that a slow link explains: one that ended in progress, or any of
// peer. It is no verdict: it tells the caller to let peer go first.
func (c *Client) WaitUntilStalled(ctx context.Context, peer *Client) error {
	var longestWait time.Duration
	for start, hasStalled := time.Now(), false; !hasStalled || time.Since(start) < stallGraceTime; {
		if err := Sleep(ctx, maxMonitorStep); err != nil {
			return err
		}
		currentWait, replyWait := c.getWaits()
		peerCurrentWait, peerReplyWait := peer.getWaits()
		longestWait = max(longestWait, currentWait)
		hasStalled = longestWait >= max(minStallTime, max(replyWait, peerCurrentWait, peerReplyWait)*3/2)
	}
	return nil
}

// getWaits returns how long the requests in progress, if any, have been without progress, and health.replyWait.
func (c *Client) getWaits() (currentWait, replyWait time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.requestCount > 0 {
		currentWait = time.Since(c.current.waitStart)
	}
	return currentWait, c.health.replyWait.getValue()
}
