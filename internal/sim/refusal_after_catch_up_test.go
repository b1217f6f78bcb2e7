package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
)

// The push copies its earlier partial pushes of two branches to server1. Meanwhile a rival's partial push takes one of them there.
func TestPushThatHasOnlyCopiedMovesIsRefusedWithoutDoubt(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, rival := w.servers[1], w.addClone(false)
		reconnect := w.refuseConnections(lab, s)
		for _, branch := range []string{lab.branch, lab.branch, sharedBranch, sharedBranch} {
			w.requireStatus(w.startCommand(lab, "commit, push", switchTo(branch), w.commitKeys(1), pushBranch), bkv.PushPartial)
		}
		reconnect()
		p := w.startCommand(lab, "push everything", pushEverything)
		held := w.holdRequest(p, func(r *request) bool { return r.server == s && s.auditor.movesRef(r, sharedRef) })
		w.refuseConnections(rival, w.servers[0])
		w.requireStatus(w.startPush(rival, 1), bkv.PushPartial)
		w.deliverRequest(held, delivery{})
		w.waitForExit(p)
		w.require(p.status != bkv.PushUnknown && !errors.Is(p.err, bkv.ErrUnreachable), "%s ends as %q without a fault: %v", p.name, p.status, p.err)
	})
}
