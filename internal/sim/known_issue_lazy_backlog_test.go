package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// The step of the sync ends after the first window of a backlog, before it reaches the branch whose slice is lost.
func TestKnownIssueLazySyncBehindABacklogReportsALostUnsavedSlice(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 7000300018587", "reports corruption beside an intact server", findViolation(t, func(w *world, author *client) {
		w.sizes.MaxStepDuration, w.sizes.FirstWindow = time.Millisecond, 1
		s, lab := w.servers[0], w.addClone(true)
		reconnect := w.refuseConnections(author, w.servers[1])
		for range 3 {
			w.requireStatus(w.startCommand(author, "commit, push", switchTo(author.branch), w.commitKeys(1), pushBranch), bkv.PushPartial)
		}
		w.runCommand(author, "switch", switchTo(sharedBranch))
		w.requireStatus(w.startPushOfParts(author, 5), bkv.PushPartial)
		reconnect()
		s.truncateSlice(w.listParts(s.getHeadAddress(sharedRef))[0])
		w.runCommand(lab, "commit", w.commitKeys(1))
		w.requireStatus(w.startCommand(lab, "sync", syncBranch), bkv.PushSaved)
	}))
}
