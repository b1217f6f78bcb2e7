package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// A step that overlaps a restore in place stores its cursors on the restored disk, behind the note of the move that it has copied.
func TestStepsCopyAgainAnUnsavedMoveThatTheirCursorsHavePassed(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, healer := w.servers[0], w.addClone(false)
		reconnect := w.refuseConnections(lab, s)
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		backup := s.disk.copyFiles()
		p := w.startCommand(w.addClone(true), "maintenance step", runUpkeepStep)
		cursors := w.holdRequest(p, matchRequest(operationReplace, "buckets/replication"))
		w.killProcess(p)
		w.require(s.holdsHead(w.getLastCommit()), "the step has not copied the move")
		s.replaceDisk(backup, 0)
		w.deliverRequest(cursors, delivery{})
		for range 3 {
			w.runForDays(1)
			w.runCommand(healer, "maintenance step", runUpkeepStep)
		}
		w.require(s.holdsHead(w.getLastCommit()), "server0 lacks the head of server1")
	})
}
