package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The second push reaches only server1, before the entry of the first lands on server0. Its copy then follows that entry with an earlier time.
func TestCopiedMoveDoesNotBoundTheTimeOfAMoveThatItNeverFollowed(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		start := time.Now().Truncate(time.Second).Add(10 * time.Second)
		w.runFor(time.Until(start))
		killed := w.startPush(lab, 1)
		entry := w.holdRequest(killed, isCommitAppend)
		w.killProcess(killed)
		w.runFor(time.Until(start.Add(2 * time.Second)))
		w.retryTimeout = time.Second
		reconnect := w.refuseConnections(lab, w.servers[0])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		w.runFor(time.Minute)
		w.deliverRequest(entry, delivery{})
		w.runFor(time.Minute)
		w.runCommand(lab, "push again", pushBranch)
		for seconds := range time.Duration(5) {
			w.runCommand(lab, "date", w.queryDate(sharedRef, start.Add(seconds*time.Second)))
		}
	})
}
