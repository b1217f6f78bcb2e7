package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestConflictWithAnOfferThatIsAlsoAHeadEndsTheSyncOnFormat2(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, first *client) {
		author, leader := w.addClone(false), w.addClone(false)
		isSecondCommit := func(r *request) bool { return r.server.index == 1 && isCommitAppend(r) && hasUpdate(r) }

		// The author loses a race, so its commit becomes an offer on both servers.
		w.refuseConnections(first, w.servers[1])
		authorSync := w.startCommand(author, "sync", commitValue("key", "author"), syncBranch)
		held := w.holdRequest(authorSync, isCommitAppend)
		w.pauseProcess(authorSync, 2*time.Second)
		w.requireStatus(w.startPush(first, 1), bkv.PushPartial)
		w.deliverRequest(held, delivery{})
		w.deliverRequest(w.holdRequest(authorSync, isSecondCommit), delivery{})
		w.killProcess(authorSync)

		// While the leader is paused, the offer also becomes the head of the second server.
		expectConflict := expectSyncError(bkv.MergeOptions{}, bkv.ErrConflict)
		leaderSync := w.startCommand(leader, "sync", commitValue("key", "leader"), expectConflict)
		w.deliverRequest(w.holdRequest(leaderSync, isSecondCommit), delivery{})
		w.pauseProcess(leaderSync, 2*time.Second)
		w.refuseConnections(author, w.servers[0])
		w.requireStatus(w.startCommand(author, "push", pushBranch), bkv.PushPartial)
		w.requireSuccess(leaderSync)
	})
}
