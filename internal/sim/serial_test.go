package sim

import (
	"errors"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// handshakeSignals has a signal for each round trip before a serial session takes its first request.
var handshakeSignals = []transport.Signal{
	transport.SignalConnected, transport.SignalLoginStep, transport.SignalLoginStep, transport.SignalReady,
}

// serialSession is one SFTP connection. The server runs its requests in order and replies in order, so a
// late request delays all later ones, and a lost reply is the last that the client would have received.
type serialSession struct {
	// queue holds the requests that have not ended. The first is in transit or running.
	queue         []queuedRequest
	lastReplyTime time.Duration
	// bootCount is that of the server when the session began.
	bootCount int
	// After isMute no reply arrives. After isReset each request fails, and the client opens another session.
	isMute, isReset bool
	// dropsRequests is set if the server no longer runs the requests of a mute or reset session.
	dropsRequests bool
}

type queuedRequest struct {
	*request
	plan        delivery
	arrivalTime time.Duration
}

// enqueueRequest adds r to the session of its connection, which it opens if necessary.
func (w *world) enqueueRequest(r *request, plan delivery) {
	c := r.connection
	if r.session != nil && r.session.isReset { // a pipeline does not continue in another session
		r.replies <- reply{err: errConnectionReset}
		return
	}
	if c.session == nil || c.session.isReset {
		c.session = &serialSession{bootCount: r.server.bootCount}
		plan.delay = w.scheduleHandshake(c, plan)
	}
	session := c.session
	r.session = session
	session.queue = append(session.queue, queuedRequest{r, plan, w.getElapsed() + plan.delay + w.drawLatency(r.server)})
	if len(session.queue) == 1 {
		w.scheduleFirstRequest(session)
	}
	w.continuePipeline(r)
}

// scheduleHandshake returns the delay of a session's first request, whose delivery is plan.
func (w *world) scheduleHandshake(c *connection, plan delivery) time.Duration {
	w.countEvent("protocol: serial connection opened")
	w.sendSignal(c, transport.SignalDialing)
	if c.server.isDown() || plan.isRefused || plan.isDropped {
		return plan.delay
	}
	for _, signal := range handshakeSignals {
		plan.delay += 2 * w.drawLatency(c.server)
		w.scheduleEvent(plan.delay, func() { w.sendSignal(c, signal) })
	}
	return plan.delay
}

func (w *world) scheduleFirstRequest(session *serialSession) {
	next := session.queue[0]
	w.scheduleEvent(next.arrivalTime-w.getElapsed(), func() {
		if session.bootCount != next.server.bootCount && !session.dropsRequests {
			session.dropsRequests = true
			next.plan.isReplyLost = w.drawBool(0.5)
		}
		next.plan.isDropped = next.plan.isDropped || session.dropsRequests
		w.landRequest(next.request, next.plan)
		w.scheduleKeepalive(next.request)
	})
}

// finishFirstRequest ends the running request of session with result, and returns how its reply is delivered.
func (w *world) finishFirstRequest(session *serialSession, plan delivery, result reply) delivery {
	isBroken := errors.Is(result.err, errConnectionReset) || errors.Is(result.err, transport.ErrNoConnection)
	switch {
	case session.isMute || session.isReset:
	case plan.isReplyLost:
		w.countEvent("fault: serial connection dead")
		session.isMute, session.dropsRequests = true, w.drawBool(0.5)
		w.reportDeadPath(session.queue[0].connection)
	case isBroken || (plan.isReplyError && w.drawBool(0.5)): // otherwise the server continues after an error
		w.countEvent("fault: serial connection reset")
		session.isReset = true
	}
	session.dropsRequests = session.dropsRequests || isBroken
	plan.isReplyLost = session.isMute
	plan.isReplyError = plan.isReplyError || (session.isReset && !isBroken)

	session.queue = session.queue[1:]
	if len(session.queue) > 0 {
		w.scheduleFirstRequest(session)
	}
	return plan
}

// failQueuedRequests fails the requests of a session whose reset the client has seen, as sftpfile does. They
// stay queued, since the server may still run them.
func (w *world) failQueuedRequests(session *serialSession) {
	for _, queued := range session.queue {
		if !queued.hasFailed {
			queued.hasFailed = true
			w.tracef("  %s: failed by the reset of its session", queued.request)
			queued.replies <- reply{err: errConnectionReset}
		}
	}
}

// orderReply returns the time at which a reply arrives that would, by itself, arrive at replyTime.
func (s *serialSession) orderReply(replyTime time.Duration) time.Duration {
	s.lastReplyTime = max(s.lastReplyTime, replyTime)
	return s.lastReplyTime
}
