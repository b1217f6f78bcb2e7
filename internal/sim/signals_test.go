package sim

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// keepaliveInterval is the time between two signals of a connection that waits for a reply.
const keepaliveInterval = 200 * time.Millisecond

var _ transport.Observable = serialConnection{}

func (c serialConnection) SetObserver(onSignal func(transport.Signal)) { c.onSignal = onSignal }

// Ping is answered even while the disk hangs, as the kernel has cached the root directory.
func (c serialConnection) Ping(ctx context.Context, _ int) error {
	return c.exchange(ctx, &request{operation: operationStat, path: ".", isPing: true}).err
}

// sendSignal passes signal to the observer, unless the process is paused.
func (w *world) sendSignal(c *connection, signal transport.Signal) {
	if c.onSignal != nil && c.process.pausedUntil <= w.getElapsed() {
		c.onSignal(signal)
	}
}

// scheduleKeepalive reports a live connection for as long as the server runs r, as sshd does.
func (w *world) scheduleKeepalive(r *request) {
	isAwaited := func() bool {
		session := r.session
		isRunning := len(session.queue) > 0 && session.queue[0].request == r
		return isRunning && !session.isMute && !session.isReset && r.ctx.Err() == nil
	}
	if !isAwaited() {
		return
	}
	w.scheduleEvent(keepaliveInterval, func() {
		if !isAwaited() {
			return
		}
		w.countEvent("protocol: keepalive answered")
		signal := transport.SignalAlive
		if r.file != nil && r.writtenCount == len(r.data) {
			signal = transport.SignalSyncing
		}
		w.sendSignal(r.connection, signal)
		w.scheduleKeepalive(r)
	})
}

// reportDeadPath lets TCP notice that the path of c is dead, unless a proxy still acknowledges its segments.
func (w *world) reportDeadPath(c *connection) {
	if w.drawBool(0.5) {
		w.scheduleEvent(keepaliveInterval+2*c.server.latency, func() { w.sendSignal(c, transport.SignalUnacknowledged) })
	}
}
