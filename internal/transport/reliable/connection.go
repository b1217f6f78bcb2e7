package reliable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// A serial connection that is overdue becomes suspect, and races a candidate: the agent's standby, or a new
// login. It is closed only if the candidate answers its pings first, and its requests then fail as after a reset.
// So a wrong suspicion costs at most a login and the pings. journal/failure-detection.md has the measurements.
const (
	// signalTimeout applies to any response of a connection that sends keepalives.
	signalTimeout = 500 * time.Millisecond
	// loginStepTimeout applies between two steps of a login.
	loginStepTimeout = time.Second
	// replyTimeout applies to the start of a login, and to the reply to a request other than an fsync.
	replyTimeout = 2 * time.Second
	// lostWaitFactor times the wait of a lost connection is the least wait of the next one.
	lostWaitFactor = 4
	// A candidate that wins within maxQuickRaceTime shows that the link is not slow, so the silent connection was dead, and the wait
	// is reset. A slow server that answers no keepalives looks the same, so that holds for only maxQuickRaceCount races in quickRacePeriod.
	maxQuickRaceTime  = time.Second
	maxQuickRaceCount = 6
	quickRacePeriod   = time.Minute

	// A login that waits for room in the accept queue counts as progress for up to maxQueueFactor retry timeouts.
	maxQueueFactor = 4

	// A proxy on a slow link may acknowledge a whole SSH packet of maxPingSize bytes long before the server can
	// answer it. So without evidence from TCP, the candidate must move twice that, in pings that double in size.
	minPingSize = 2 << 10
	maxPingSize = 32 << 10
)

// suspicionCauses name the last signal of a suspect in the trace.
var suspicionCauses = map[transport.Signal]string{
	transport.SignalUnacknowledged: "no ACK", transport.SignalAlive: "no reply", transport.SignalSyncing: "fsync",
}

var errReplaced = errors.New("the connection was replaced")

// connection is one result of Config.Dial.
type connection struct {
	transport transport.Transport
	// lifetime ends with the connection, and its cause is the error of the requests in progress.
	lifetime context.Context
	cancel   context.CancelCauseFunc

	// The other fields are guarded by Client.mutex.
	requestCount int // requests in progress
	// loginStage is the last signal up to transport.SignalReady, and lastSignal the last one since a reply.
	loginStage, lastSignal transport.Signal
	// waitStart is when the wait for progress began, and silenceStart the wait for any response.
	waitStart, silenceStart time.Time
	loginEnd                time.Time
	// earlierSilence is that of the server before waitStart.
	earlierSilence time.Duration
	// hasLoggedIn is false for a connection that the pool had kept.
	hasLoggedIn bool
	// isHeld is set for a candidate that has no request, while it leaves the suspect time to recover.
	isHeld bool
	// repeatedLossTime is that of the last repetition of transport.SignalUnacknowledged, at which lossRepeated is closed and replaced.
	repeatedLossTime time.Time
	lossRepeated     chan struct{}
	// lostWait is that of the connections before this one. If they were only slow, it is as slow, and needs more time.
	lostWait decayingPeak
}

func (n *connection) restartWait() {
	n.waitStart, n.earlierSilence = time.Now(), 0
	n.silenceStart = n.waitStart
}

// isWaitingToDial reports whether the pool is delaying the login.
func (n *connection) isWaitingToDial() bool {
	_, isObservable := n.transport.(transport.Observable)
	return isObservable && n.loginStage == 0
}

func (n *connection) closeWithError(cause error) error {
	n.cancel(cause)
	return n.transport.Close()
}

// openConnection performs no I/O.
func (c *Client) openConnection() (_ *connection, err error) {
	opened := &connection{lostWait: c.health.lostWait, lossRepeated: make(chan struct{})}
	if opened.transport, err = c.config.Dial(func(byteCount int) { c.recordReply(opened, byteCount) }); err != nil {
		return nil, err
	}
	if observable, isObservable := opened.transport.(transport.Observable); isObservable {
		observable.SetObserver(func(signal transport.Signal) { c.recordSignal(opened, signal) })
	}
	opened.lifetime, opened.cancel = context.WithCancelCause(context.Background())
	opened.restartWait()
	return opened, nil
}

func (c *Client) recordReply(source *connection, byteCount int) {
	c.receivedBytes.Add(int64(byteCount))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if byteCount >= minTransferSize {
		c.lastTransfer = time.Now()
	}
	if source == c.stalledStandby {
		closeUnused(&c.candidate)
		c.candidate, c.stalledStandby = source, nil
	}
	source.lastSignal = 0
	c.health.recordProgress()
	c.health.queueStart = time.Time{}
	c.recordProgress(source)
	if c.candidate != nil {
		c.checkConnections()
	}
}

// recordProgress ends the wait of source. The caller holds c.mutex.
func (c *Client) recordProgress(source *connection) {
	if c.config.IsSerial && (source.requestCount > 0 || source == c.candidate) && !c.wasPaused() {
		if c.health.replyWait.addSample(time.Since(source.waitStart)); source != c.candidate {
			c.health.requestWait.addSample(time.Since(source.waitStart))
		}
	}
	source.restartWait()
}

func (c *Client) recordSignal(source *connection, signal transport.Signal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch signal {
	case transport.SignalUnacknowledged:
		if source.loginStage < transport.SignalLoginStep {
			return // A full accept queue drops the first segments of a connection.
		} else if source.lastSignal == signal {
			close(source.lossRepeated)
			source.repeatedLossTime, source.lossRepeated = time.Now(), make(chan struct{})
			return // It is the same stall, so it does not revoke a candidate's evidence that the host responds.
		}
	case transport.SignalQueueFull:
		if c.health.queueStart = cmp.Or(c.health.queueStart, time.Now()); time.Since(c.health.queueStart) < maxQueueFactor*c.config.RetryTimeout {
			c.health.replyWait.addSample(min(time.Since(c.health.queueStart), replyTimeout)) // The steps of the login will be slow too.
			c.health.recordProgress()
			source.restartWait()
		}
		return
	case transport.SignalLeaseWait:
		if source == c.current { // A candidate may wait for the very connection that has stalled.
			c.health.silenceStart = time.Now()
			source.restartWait()
		}
		return
	case transport.SignalLoginStep, transport.SignalReady, transport.SignalTransfer:
		c.recordProgress(source)
	default:
		source.silenceStart = time.Now()
	}
	if signal == transport.SignalDialing || signal == transport.SignalHostLost {
		slog.Debug("login started")
		c.raceDialTime = cmp.Or(c.raceDialTime, time.Now())
	}
	source.hasLoggedIn = source.hasLoggedIn || signal == transport.SignalLoginStep
	if source.lastSignal = signal; signal <= transport.SignalReady {
		source.loginStage, source.loginEnd = signal, time.Now()
	}
	c.health.recordSignal(signal)
	c.checkConnections()
}

// getTimeUntilSuspect returns how much longer waiting may stay as it is. The caller holds c.mutex.
func (c *Client) getTimeUntilSuspect(waiting *connection) time.Duration {
	maxTimeout, minTimeout := c.config.RetryTimeout/2, lostWaitFactor*waiting.lostWait.getValue()
	getRemaining := func(start time.Time, timeout time.Duration) time.Duration {
		timeout = max(c.health.scaleTimeout(timeout, c.timing)+3*c.timing.GetRoundTripTime(), 2*c.health.replyWait.getValue(), minTimeout)
		return min(timeout, maxTimeout) - time.Since(start)
	}
	remaining := getRemaining(waiting.waitStart, replyTimeout)
	switch {
	case waiting.isHeld:
		return maxIdleStep
	case waiting.lastSignal == transport.SignalUnacknowledged && waiting == c.current:
		return 0 // The candidate's pings show whether the path is slow now.
	case waiting.lastSignal == transport.SignalUnacknowledged:
		return min(minTimeout, maxTimeout, replyTimeout) - time.Since(waiting.silenceStart)
	case waiting.loginStage == transport.SignalDialing && !c.health.queueStart.IsZero():
		return maxTimeout - time.Since(waiting.waitStart) // The dial repeats its SYN, and a second one would double the logins.
	case waiting.loginStage == transport.SignalLoginStep:
		return min(remaining, getRemaining(waiting.silenceStart, loginStepTimeout))
	case waiting.loginStage != transport.SignalReady:
		return remaining
	case waiting.lastSignal == transport.SignalSyncing: // Sending the bytes again would only add to the disk's work.
		remaining = maxTimeout + min(minTimeout, maxTimeout) - time.Since(waiting.waitStart)
	}
	return min(remaining, getRemaining(waiting.silenceStart, signalTimeout))
}

// wasPaused reports whether the periodic check is so late that this process cannot have been running. The caller
// holds c.mutex.
func (c *Client) wasPaused() bool { return time.Since(c.lastCheck) > 3*maxIdleStep }

// checkConnections starts or ends a race, applies the retry timeout, and schedules its own next call. The caller
// holds c.mutex.
func (c *Client) checkConnections() {
	if !c.config.IsSerial || c.current.lifetime.Err() != nil {
		return
	}
	if c.wasPaused() {
		c.current.restartWait()
	}
	c.lastCheck = time.Now()
	remaining, waitTime := c.getTimeUntilSuspect(c.current), time.Since(c.current.waitStart)
	switch {
	case c.current.requestCount == 0:
		c.closeCandidate()
		c.checkTimer.Stop()
		return
	case c.recordSilence(c.current.earlierSilence+waitTime) || waitTime >= c.config.RetryTimeout:
		c.reopenConnection(c.newTimeoutError(errNoReply))
	case remaining > 0:
		c.closeCandidate()
	default:
		remaining = c.ensureCandidate()
	}
	c.checkTimer.Reset(min(max(remaining, time.Millisecond), maxIdleStep))
}

// ensureCandidate starts a candidate unless there is one that is not suspect, and returns the time until it is.
// The caller holds c.mutex.
func (c *Client) ensureCandidate() time.Duration {
	isFirst := c.candidate == nil
	if isFirst {
		slog.Debug("connection suspect: " + cmp.Or(suspicionCauses[c.current.lastSignal], "silent"))
		c.raceStart, c.raceDialTime = time.Now(), time.Time{}
	} else if c.getTimeUntilSuspect(c.candidate) <= 0 {
		c.abandonCandidate()
	}
	if c.candidate == nil {
		var err error
		if c.candidate, err = c.openConnection(); err != nil {
			return maxIdleStep
		}
		if isFirst {
			// The current connection may have used half of the retry timeout. A sixth for this login leaves time for another.
			c.candidate.lostWait.value = min(c.candidate.lostWait.value, c.config.RetryTimeout/6/lostWaitFactor)
		}
		go c.runRace(c.candidate)
	}
	return c.getTimeUntilSuspect(c.candidate)
}

// mayHaveDeadConnection reports whether the failure of one connection would explain a silence, because no new one
// has been tried for minRaceTime.
func (c *Client) mayHaveDeadConnection(minRaceTime time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.current.lastSignal {
	case transport.SignalDialing, transport.SignalHostLost, transport.SignalAlive:
		return false
	}
	isUntried := c.candidate == nil || c.candidate.isWaitingToDial() || min(time.Since(c.raceStart), time.Since(c.raceDialTime)) < minRaceTime
	return c.config.IsSerial && c.current.requestCount > 0 && c.health.state != stateRefusing && isUntried
}

// recordLoss notes the wait after which suspect is abandoned. The caller holds c.mutex.
func (c *Client) recordLoss(suspect *connection) {
	start := suspect.waitStart
	if suspect.lastSignal == transport.SignalUnacknowledged {
		start = suspect.silenceStart
	}
	c.health.lostWait.addSample(time.Since(start))
}

// countQuickRace reports whether suspect, which has just lost its race, was dead and not slow. The caller holds c.mutex.
func (c *Client) countQuickRace(suspect *connection) bool {
	isSilent := time.Since(suspect.silenceStart) >= signalTimeout
	if sendsKeepalives := suspect.loginStage == transport.SignalReady; !sendsKeepalives || !isSilent || time.Since(c.raceStart) > maxQuickRaceTime {
		return false
	} else if time.Since(c.health.quickRaceStart) > quickRacePeriod {
		c.health.quickRaceStart, c.health.quickRaceCount = time.Now(), 0
	}
	c.health.quickRaceCount++
	return c.health.quickRaceCount <= maxQuickRaceCount
}

// closeCandidate ends the race, if there is one. The caller holds c.mutex.
func (c *Client) closeCandidate() {
	closeUnused(&c.candidate)
	closeUnused(&c.stalledStandby)
}

// closeUnused closes and clears *unused, unless that is nil.
func closeUnused(unused **connection) {
	if *unused != nil {
		_ = (*unused).closeWithError(errReplaced) // No request depends on the result.
		*unused = nil
	}
}

// runRace pings candidate until it has replaced the current connection, or is closed.
func (c *Client) runRace(candidate *connection) {
	for pingSize, backoff := minPingSize, c.StartBackoff(); ; {
		var err error
		observable, isObservable := candidate.transport.(transport.Observable)
		if isObservable {
			err = c.pingCandidate(candidate, observable, pingSize)
		} else {
			_, err = candidate.transport.Stat(candidate.lifetime, ".")
		}
		if errors.Is(err, transport.ErrRejected) {
			c.recordRejectedLogin(err)
			return // The current connection may only be slow, and this candidate could not take its requests.
		}
		if err != nil && !IsDefinite(err) {
			c.noteResult(time.Now(), false, 0, err)
			if backoff.Wait(candidate.lifetime, err) != nil {
				return
			}
		} else if pingSize *= 2; c.finishRace(candidate, !isObservable || pingSize > maxPingSize) {
			return
		}
	}
}

// recordRejectedLogin makes a later failure of the server name err.
func (c *Client) recordRejectedLogin(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.health.lastError = err
}

// finishRace is called after each answered ping of candidate, and reports whether the race is over.
func (c *Client) finishRace(candidate *connection, isLastPing bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if suspect := c.current; c.candidate == candidate && (isLastPing || suspect.lastSignal == transport.SignalUnacknowledged) {
		// The acknowledgements of a connection that is only slow would have preceded the candidate's reply.
		if isSilent := suspect.lastSignal != transport.SignalUnacknowledged; isSilent && c.countQuickRace(suspect) {
			c.health.lostWait = decayingPeak{}
		} else if isSilent {
			c.recordLoss(suspect)
		}
		slog.Debug("connection replaced")
		c.current, c.candidate, candidate.lostWait = candidate, nil, c.health.lostWait
		closeUnused(&c.stalledStandby)
		waitTime := time.Since(suspect.waitStart).Round(time.Millisecond)
		_ = suspect.closeWithError(fmt.Errorf("no reply for %s, so %w", waitTime, errReplaced))
	}
	return c.candidate != candidate
}

// reopenConnection fails the requests in progress with cause. The caller holds c.mutex.
func (c *Client) reopenConnection(cause error) {
	c.closeCandidate()
	if opened, err := c.openConnection(); err == nil {
		_ = c.current.closeWithError(cause) // No request depends on the result.
		c.current = opened
	}
}

// DiscardReplies replaces a serial connection, so that new requests do not wait for the replies to
// cancelled ones. Requests in progress are repeated.
func (c *Client) DiscardReplies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.config.IsSerial && c.current.lifetime.Err() == nil {
		c.reopenConnection(errReplaced)
	}
}

// UseTransport calls send once with the underlying transport, and cancels it if a serial connection fails. An
// attempt of Run can use it for a sequence of requests that must be repeated as a whole.
func (c *Client) UseTransport(ctx context.Context, send func(context.Context, transport.Transport) error) error {
	used := c.acquireConnection()
	defer c.releaseConnection(used)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(used.lifetime, cancel)()
	err := send(ctx, used.transport)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return failure.Errorf(ErrAbsentOnServer, "%w", err)
	case IsInterruption(err) && used.lifetime.Err() != nil:
		return context.Cause(used.lifetime)
	case IsInterruption(err) && ctx.Err() == nil:
		c.recordReset(used)
	}
	return err
}

// recordReset ends the stall of a socket that has failed. Its transport reconnects, and needs the standby that a candidate would occupy.
func (c *Client) recordReset(source *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if source.lastSignal == transport.SignalUnacknowledged {
		source.lastSignal, source.silenceStart = 0, time.Now()
		c.checkConnections()
	}
}

func (c *Client) acquireConnection() *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	used := c.current
	if used.requestCount++; used.requestCount == 1 {
		used.restartWait()
		used.earlierSilence = c.joinSilence()
		c.checkConnections()
	}
	return used
}

func (c *Client) releaseConnection(used *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if used.requestCount--; used.requestCount == 0 {
		c.checkConnections()
	}
}

// Close implements transport.Transport.
func (c *Client) Close() error {
	c.mutex.Lock()
	last := c.current
	last.cancel(net.ErrClosed)
	c.closeCandidate()
	c.mutex.Unlock()
	return last.transport.Close()
}
