package sim

import "github.com/cuvela/bkv"

// maxHungPushTimeoutCount bounds the duration of a push while one disk hangs, in retry timeouts.
const maxHungPushTimeoutCount = 4

// checkPushWithHungDisk lets the disk of s hang from a random request of a push on. The push must end in time,
// with its commit on the other server.
func (w *world) checkPushWithHungDisk(s *server) {
	w.countEvent("recovery: push while a disk hangs")
	timeout := maxHungPushTimeoutCount * w.retryTimeout
	p := w.startPush(w.clients[len(w.clients)-1], 1)
	held := w.tryHoldRequest(p, skipMatches(w.random.IntN(10), func(r *request) bool { return r.server == s }))
	if held == nil {
		return
	}
	startTime := w.getElapsed()
	w.hangDisk(s, 2*timeout)
	w.deliverRequest(held, delivery{})
	w.waitForExit(p)
	duration := w.getElapsed() - startTime
	w.require((p.status == bkv.PushPartial || p.status == bkv.PushSaved) && duration < timeout,
		"liveness: while the disk of server%d hangs, %s ended as %q after %s: %v", s.index, p.name, p.status, duration, p.err)
	w.runUntilIdle()
}
