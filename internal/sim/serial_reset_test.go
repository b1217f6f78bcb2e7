package sim

import (
	"errors"
	"testing"
	"time"
)

// The model must match sftpfile, for which TestResetFailsEveryPendingRequest checks the same.
func TestSerialResetFailsADelayedRequestThatStillLands(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, p := w.servers[0], w.startPush(lab, 1)
		held := w.holdRequest(p, isAnyRequest)
		c := &connection{process: p, server: s, onReceive: func(int) {}}
		sendRequest := func(path string, plan delivery) *request {
			r := &request{
				ctx: p.ctx, process: p, server: s, connection: c,
				operation: operationAppend, path: path, replies: make(chan reply, 1),
			}
			w.enqueueRequest(r, plan)
			return r
		}
		sendRequest("reset", delivery{isUnsynced: true})
		delayed := sendRequest("delayed", delivery{delay: time.Minute})
		w.deliverRequest(held, delivery{})

		w.runFor(time.Second)
		w.require(len(delayed.replies) == 1, "%s is still pending after the reset of its session", delayed)
		w.require(len(c.session.queue) == 1, "the server has %d queued requests, expected 1", len(c.session.queue))
		c.session.dropsRequests = false // as after a reset that only the client has seen
		w.runUntilIdle()
		err := (<-delayed.replies).err
		w.require(errors.Is(err, errConnectionReset), "%s ended with %v, expected errConnectionReset", delayed, err)
		w.require(s.disk[delayed.path] != nil, "the server has not run %s", delayed)
		delete(s.disk, "reset")
		delete(s.disk, delayed.path)
	})
}
