package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport"
)

// After a loss on every server, the upload may be the last copy of a saved push.
func TestStepFreesACompleteUploadOnAFullDiskUnlessEveryServerHasLostData(t *testing.T) {
	for _, hasLoss := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			s, other := w.servers[0], w.addClone(false)
			if hasLoss {
				backup := s.disk.copyFiles()
				w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
				w.runUntilIdle()
				s.replaceDisk(backup, 0)
				w.runCommand(lab, "repair", repairRemote(false))
				w.runCommand(other, "sync", syncBranch)
			}
			p := w.startPush(w.addClone(false), 100)
			w.holdRequest(p, isCommitAppend)
			w.killProcess(p)
			w.sizes.Reserve = 4000 // for the small files of a step, and the snapshots and fences of a collection
			s.disk[s.getStorePath("reserve")] = (&file{data: make([]byte, w.sizes.Reserve)}).copyFile()
			w.expireLocks()
			s.capacity = s.disk.getUsedBytes()
			err := w.waitForExit(w.startPush(other, 1)).err
			w.require(errors.Is(err, transport.ErrNoSpace), "the push ended with %v", err)
			w.runUntilIdle()
			isFreed := s.disk.getUsedBytes() < s.capacity-2*w.sizes.Reserve
			w.require(isFreed != hasLoss, "the step has left %d of %d bytes", s.disk.getUsedBytes(), s.capacity)
			if !hasLoss {
				w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
			}
		})
	}
}
