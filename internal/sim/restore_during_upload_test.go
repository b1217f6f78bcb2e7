package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// A copy of the clone appends a longer slice at the offsets of the lost one.
func TestPushIsNotSavedIfACopiedCloneReplacesItsLostSlice(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.runUntilIdle()
		s, copied := w.servers[0], w.copyClient(lab)
		backup := s.disk.copyFiles()
		p := w.startPush(lab, 1)
		entry := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, time.Second)
		s.replaceDisk(backup, 0)
		rival := w.startPush(copied, 30)
		w.holdRequest(rival, isCommitAppend)
		w.killProcess(rival)
		w.deliverRequest(entry, delivery{})
		w.requireStatus(p, bkv.PushPartial)
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
	})
}
