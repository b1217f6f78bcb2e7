package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// The servers have different heads when the push is saved, so it sends no witness. checkMarked requires its mark (XH6).
func TestPushThatCompletesAPartialOneBehindAnotherSendsAMark(t *testing.T) {
	runDirected(t, 2, func(w *world, author *client) {
		w.killsBackgroundSteps = true
		other := w.addClone(false)
		reconnect := w.refuseConnections(author, w.servers[1])
		w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
		reconnect()
		reconnect = w.refuseConnections(other, w.servers[1])
		w.requireStatus(w.startCommand(other, "commit, sync", w.commitKeys(1), syncBranch), bkv.PushPartial)
		reconnect()
		w.requireStatus(w.startCommand(author, "push again", pushBranch), bkv.PushSaved)
	})
}
