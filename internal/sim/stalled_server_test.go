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
