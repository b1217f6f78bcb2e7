package sshconn

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

const (
	// The time between two probes of a silent connection is about one round trip, within these bounds. It is
	// at least 1/waitDivisor of the wait so far, and the longest recent silence, since each keepalive costs an overloaded server as much as a request.
	minCheckInterval = 45 * time.Millisecond
	maxCheckInterval = 300 * time.Millisecond
	waitDivisor      = 3
	// After a silence of maxProbeTime, the probes that follow an unanswered keepalive are 1/waitDivisor of that silence apart.
	maxProbeTime = time.Second
	// A later segment of a stall counts as lost after 1/waitDivisor of the stall's age, but at most after maxRepeatedLossTimeout.
	maxRepeatedLossTimeout = 500 * time.Millisecond
	// minUploadSize exceeds the size of a few small requests, and minBulkSize that of the requests of a small push.
	minUploadSize = 2 << 10
	minBulkSize   = 32 << 10
	// TCP's estimate of the path's queue is used for estimateLifetime, plus the estimate itself, after a late acknowledgement.
	estimateLifetime = 5 * time.Second

	// A connection whose first segment stays unacknowledged for minAdmissionTime is outside the server's accept queue.
	minAdmissionTime = 500 * time.Millisecond
)

// socketWatcher turns the kernel's state of one socket into signals. journal/fresh-stall-timeout.md has the measurements.
type socketWatcher struct {
	*Connection
	// state is that of the last check.
	state tcp.SendState
	// transitStart is since when data has been unacknowledged, or zero. transitTime is the age that a check has last seen.
	transitStart time.Time
	transitTime  time.Duration
	// earlierTime is how long the data that began the transit had already been unacknowledged, or 0 if a probe began it.
	earlierTime time.Duration
	// queueTime is when a late acknowledgement last showed a queue, or when the login began. queueDelay is the transitTime of that one.
	queueTime  time.Time
	queueDelay time.Duration
	probeTime  time.Time
	// lossTime is that of the last transport.SignalUnacknowledged. laterSendTime is that of the first segment since, if it is later.
	lossTime, laterSendTime time.Time
}

// watchSocket checks the connection whenever it is silent during a wait, until ctx is done or the server has ignored it.
func (c *Connection) watchSocket(ctx context.Context, getState func() tcp.SendState) {
	startTime := time.Now()
	for w := (&socketWatcher{Connection: c, queueTime: startTime}); ctx.Err() == nil; {
		if c.isUnacknowledged.Load() && !c.isLoggedIn.Load() && !c.hasReceived.Load() && time.Since(startTime) >= minAdmissionTime {
			c.isIgnored.Store(true)
			return
		}
		if w.transitStart.Before(*c.silenceStart.Load()) {
			w.endTransit()
		}
		silentTime := time.Since(*c.silenceStart.Load())
		var nextCheck <-chan time.Time
		if isChecked := c.isWaiting.Load() || c.isKeepalivePending.Load(); isChecked && silentTime < w.getProbeInterval() {
			nextCheck = time.After(w.getProbeInterval() - silentTime)
		} else if isChecked {
			w.state = getState()
			nextCheck = time.After(w.checkSocket())
		}
		select {
		case <-nextCheck:
		case <-c.waitStarted:
		case <-ctx.Done():
		}
	}
}

// getIdleTimeout returns the time within which a path without a queue acknowledges a segment.
func (w *socketWatcher) getIdleTimeout() time.Duration {
	return 2 * max(minCheckInterval, w.state.MinRoundTripTime)
}

func (w *socketWatcher) getProbeInterval() time.Duration {
	return min(max(w.getIdleTimeout()/2, w.getRecentSilence(), time.Since(*w.waitStart.Load())/waitDivisor), maxCheckInterval)
}

// getLossTimeout returns the time after which unacknowledged data is reported. Without a standby, a wrong report costs a login. With
// one it costs a ping, so only a queue that cannot have drained yet delays it.
func (w *socketWatcher) getLossTimeout() time.Duration {
	timeout, lifetime, minTimeout := w.state.RoundTripBound, estimateLifetime+w.state.RoundTripBound, w.getIdleTimeout()
	if hasStandby := w.hasStandby.Load(); hasStandby != nil && (*hasStandby)() {
		timeout, lifetime, minTimeout = min(timeout, w.queueDelay*3/2), w.queueDelay, minTimeout-w.earlierTime
	}
	if w.transitStart.Sub(w.queueTime) > lifetime {
		return minTimeout
	}
	return max(timeout, minTimeout)
}

// getRepeatedLossTimeout returns the time after which the segment of w.laterSendTime counts as lost. The queue that has caused a long
// stall may delay that segment too.
func (w *socketWatcher) getRepeatedLossTimeout() time.Duration {
	return max(w.getIdleTimeout()*3/4, min(w.laterSendTime.Sub(w.transitStart)/waitDivisor, maxRepeatedLossTimeout))
}

func (w *socketWatcher) endTransit() {
	if w.transitTime >= w.getIdleTimeout() {
		w.queueTime, w.queueDelay = time.Now(), w.transitTime
	}
	w.transitStart, w.transitTime = time.Time{}, 0
}

// checkSocket reports what w.state shows, and makes sure that the host has something to acknowledge. It returns the time until the next check.
func (w *socketWatcher) checkSocket() time.Duration {
	isInTransit := w.state.ExpectsAcknowledgement && !w.transitStart.IsZero()
	switch {
	case isInTransit && w.state.LastAcknowledgement.Before(w.transitStart):
		return w.checkLoss()
	case isInTransit && w.state.QueueLength >= minUploadSize:
		w.sendSignal(transport.SignalTransfer)
	case w.isUnacknowledged.Load():
		w.sendSignal(transport.SignalAlive)
	}
	w.endTransit()
	if w.sendProbe() || w.state.ExpectsAcknowledgement {
		if w.transitStart, w.earlierTime = time.Now(), 0; w.state.ExpectsAcknowledgement && w.state.LastAcknowledgement.Before(w.state.LastSend) {
			w.earlierTime = min(max(time.Since(w.state.LastSend), 0), minCheckInterval)
		}
		return w.getIdleTimeout() / 2
	}
	return max(w.getProbeInterval()-time.Since(w.probeTime), minCheckInterval)
}

// checkLoss reports that nothing has been acknowledged since w.transitStart, once that is overdue, and again for each later
// segment. It returns the time until the next check.
func (w *socketWatcher) checkLoss() time.Duration {
	w.transitTime = time.Since(w.transitStart)
	if w.laterSendTime.Before(w.lossTime) {
		w.laterSendTime = w.state.LastSend
	}
	switch {
	case !w.isUnacknowledged.Load():
		if timeout := w.getLossTimeout(); w.transitTime < timeout {
			return min(timeout-w.transitTime, minCheckInterval)
		} else if w.isLoggedIn.Load() && w.state.QueueLength < minBulkSize { // Unless TCP is in its backoff, this is the next segment.
			go w.SendRequest(keepaliveRequest, false, nil) //nolint:errcheck // Only its acknowledgement matters.
		}
	case w.state.QueueLength >= minBulkSize: // Congestion rarely drops a whole window.
	case w.laterSendTime.Before(w.lossTime):
		return minCheckInterval
	case time.Since(w.laterSendTime) < w.getRepeatedLossTimeout():
		return min(w.getRepeatedLossTimeout()-time.Since(w.laterSendTime), minCheckInterval)
	}
	w.lossTime = time.Now()
	w.sendSignal(transport.SignalUnacknowledged)
	return minCheckInterval
}

// sendProbe sends a keepalive if one is due and useful, and reports whether it did.
func (w *socketWatcher) sendProbe() bool {
	silentTime, probeAge := time.Since(*w.silenceStart.Load()), time.Since(w.probeTime)
	switch {
	case !w.isLoggedIn.Load() || probeAge < w.getProbeInterval():
		return false
	case w.SendKeepalive():
	case w.state.RoundTripBound == 0 || w.state.QueueLength > 0 || silentTime >= maxProbeTime && probeAge < silentTime/waitDivisor:
		return false
	default:
		go w.SendRequest(keepaliveRequest, false, nil) //nolint:errcheck // Only its acknowledgement matters.
	}
	w.probeTime = time.Now()
	return true
}
