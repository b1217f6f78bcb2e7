package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// The clone has stored the slice of each refused push, and can build on none of them after the fence.
func TestSyncSucceedsAfterManyRefusedPushesAndAFenceOnFormat2(t *testing.T) {
	runOnFormat1(t, 1, func(w *world, lab *client) {
		other := w.addClone(false)
		w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
		for range 60 {
			w.requireStatus(w.startPush(lab, 1), bkv.PushRefused)
		}
		w.requireSuccess(w.startUpgrade(other))
		w.requireStatus(w.startCommand(lab, "sync", syncBranch), bkv.PushSaved)
	})
}
