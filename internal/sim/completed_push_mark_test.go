package sim

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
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

// Only the moves of its descendants bring the pushed commit to the servers (seed 9000000000145).
func TestPushOfAnAncestorOfAnUnsavedHeadSendsAMarkThatARepairReleases(t *testing.T) {
	runDirected(t, 2, func(w *world, author *client) {
		w.killsBackgroundSteps = true
		other := w.addClone(false)
		w.runCommand(author, "commit", w.commitKeys(1))
		ancestor, reconnect := w.getLastCommit().commit, w.refuseConnections(author, w.servers[1])
		w.runCommand(author, "commit, push from another branch", switchTo(author.branch), w.commitKeys(1), func(p *process, r *bkv.Repository) error {
			_, err := r.Push(p.ctx, bkv.PushOptions{Branches: []string{"HEAD:" + sharedBranch}})
			return failure.Ignore(err, bkv.ErrPartial)
		})
		w.requireStatus(w.startCommand(author, "push the ancestor", switchTo(sharedBranch), pushBranch), bkv.PushPartial)
		reconnect()
		reconnect = w.refuseConnections(other, w.servers[1])
		w.requireStatus(w.startCommand(other, "commit, sync", w.commitKeys(1), syncBranch), bkv.PushPartial)
		reconnect()
		w.runCommand(author, "push again", pushBranch)
		w.require(!slices.ContainsFunc(w.history.moves, func(move acceptedMove) bool { return move.Head == ancestor }), "a move names %.8s", ancestor)
		w.require(slices.ContainsFunc(w.history.sentMarks, func(mark commitlog.Mark) bool { return mark.Head == ancestor }), "no mark names %.8s", ancestor)
		w.runCommand(author, "repair", repairRemote(false))
		w.require(w.coverage["protocol: mark released"] > 0, "the repair has not released the mark of %.8s", ancestor)
	})
}
