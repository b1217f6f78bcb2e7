package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// A lazy fetch reads only the commit of the partial push, so the merge is the first to miss another object of it.
func TestLazyMergeSucceedsIfTheOnlyServerOfAPartialPushHasLostAPart(t *testing.T) {
	for index := range 2 {
		for _, steps := range [][]step{{syncBranch}, {pullSharedBranch, pushBranch}} {
			runDirected(t, 2, func(w *world, author *client) {
				w.killsBackgroundSteps = true
				s, lab := w.servers[index], w.addClone(true)
				reconnect := w.refuseConnections(author, w.servers[1-index])
				w.requireStatus(w.startPushOfParts(author, 5), bkv.PushPartial)
				reconnect()
				s.truncateSlice(w.listParts(s.getHeadAddress(sharedRef))[0])
				w.runCommand(lab, "commit", w.commitKeys(1))
				w.requireStatus(w.startCommand(lab, "merge, push", steps...), bkv.PushSaved)
				w.killsBackgroundSteps = false
			})
		}
	}
}
