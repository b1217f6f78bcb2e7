package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The disk of one server hangs from each request of a push in turn.
func TestHealthyServerGetsTheCommitWhileTheOtherHangs(t *testing.T) {
	const commitTimeout = 4 * time.Second
	for hangDuration, expected := range map[time.Duration]bkv.PushStatus{commitTimeout: bkv.PushSaved, time.Minute: bkv.PushPartial} {
		for _, isNewBranch := range []bool{false, true} {
			for requestIndex, isHeld := 0, true; isHeld; requestIndex++ {
				runBeforeEarlyCommit(t, true, func(w *world, author *client) {
					if isNewBranch {
						w.runCommand(author, "switch", switchTo(author.branch))
					}
					w.runCommand(author, "commit", w.commitKeys(1))
					head, p := w.getLastCommit(), w.startCommand(author, "push", pushBranch)
					held := w.tryHoldRequest(p, skipMatches(requestIndex, isAnyRequest))
					if isHeld = held != nil; !isHeld {
						return
					}
					hadHead := held.server.holdsHead(head)
					held.server.hungUntil = w.getElapsed() + hangDuration
					w.deliverRequest(held, delivery{})
					w.runFor(commitTimeout)
					w.require(w.servers[1-held.server.index].holdsHead(head), "the other server lacks the commit while %s hangs", held)
					if !hadHead {
						w.requireStatus(p, expected)
					}
					w.runFor(hangDuration)
				})
			}
		}
	}
}

// While server0 is stalled, the parts go to server1 alone, whose disk becomes full at each of their appends in turn.
func TestPushContinuesOnAStalledServerIfTheOtherFails(t *testing.T) {
	isPackAppend := func(r *request) bool { return r.server.index == 1 && matchRequest(operationAppend, ".data")(r) }
	forEachRequest(t, 2, isPackAppend, func(w *world, lab *client, hold func(*process) *request) {
		w.sizes.Part, w.retryTimeout = 300, time.Minute
		w.servers[0].hungUntil = w.getElapsed() + 15*time.Second
		p := w.startPush(lab, 20)
		if held := hold(p); held != nil {
			w.fillDisk(held.server, 0, time.Minute)
			w.deliverRequest(held, delivery{})
			w.requireStatus(p, bkv.PushPartial)
			w.require(w.servers[0].holdsHead(w.getLastCommit()), "server0 lacks the head")
		}
	})
}
