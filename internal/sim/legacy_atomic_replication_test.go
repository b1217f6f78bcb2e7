package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
)

// replicateDuringPushes gives server1 a head of the shared branch that server0 lacks, and runs a maintenance step that
// copies it. It calls runPushes between the step's two comparisons of the refs, while lab reaches only server1.
func (w *world) replicateDuringPushes(lab, maintainer *client, runPushes func()) {
	w.killsBackgroundSteps = true
	reconnect := w.refuseConnections(lab, w.servers[0])
	w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
	w.abandonPush(w.addClone(false)) // the step waits for its lock
	p := w.startCommand(maintainer, "maintenance step", runUpkeepStep)
	poll := w.holdRequest(p, skipMatches(10, matchRequest(operationList, "locks")))
	w.pauseProcess(p, 10*time.Second)
	w.deliverRequest(poll, delivery{})
	runPushes()
	w.requireSuccess(p)
	reconnect()
}

func TestReplicationMovesBothRefsOfAPushThatLandsDuringItsComparison(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.replicateDuringPushes(lab, w.addClone(false), func() {
			p := w.startCommand(lab, "commit, push", w.commitKeys(1), switchTo(lab.branch), pushEverything)
			w.requireStatus(p, bkv.PushPartial)
		})
		refs, ownRef := w.servers[0].getDurableRefs(), backend.BranchPrefix+lab.branch
		w.require(refs[sharedRef].Token == refs[ownRef].Token, "no single entry has moved %s and %s on server0", sharedRef, ownRef)
		w.killsBackgroundSteps = false
	})
}

// The replication cursor passes the push of two branches, and a later entry names only one of them.
func TestReplicationMovesBothRefsOfAPushBeforeItsCursor(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.sizes.Part = 300 // a step then stores its cursor after every few entries
		maintainer, other := w.addClone(false), w.addClone(false)
		w.replicateDuringPushes(lab, maintainer, func() {
			w.requireStatus(w.startCommand(lab, "push two branches", w.pushBranchGroup()), bkv.PushPartial)
			for range 12 {
				w.pushOwnBranch(other)
			}
		})
		name := w.history.groups[0].names[0]
		w.require(w.servers[0].getDurableHead(backend.BranchPrefix+name).IsZero(), "the first step has copied %s", name)
		reconnect := w.refuseConnections(lab, w.servers[0])
		w.requireStatus(w.startCommand(lab, "commit, push", switchTo(name), w.commitKeys(1), pushBranch), bkv.PushPartial)
		reconnect()
		w.runCommand(maintainer, "maintain", runCompleteUpkeep)
		w.checkAtomicEntries(w.servers[0])
		w.killsBackgroundSteps = false
	})
}
