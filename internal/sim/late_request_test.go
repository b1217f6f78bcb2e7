package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
)

// The restore brings back the token that the entry expects, and removes the bytes that it commits.
func TestLateCommitEntryHasNoEffectAfterAnUnnoticedRestoreAndARepair(t *testing.T) {
	for _, isQuick := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			s := w.servers[0]
			backup := s.disk.copyFiles()
			p := w.startPush(lab, 3)
			late := w.holdRequest(p, isCommitAppend)
			w.killProcess(p)
			w.runUntilIdle()
			s.replaceDisk(backup, 0)
			w.runCommand(w.addClone(true), "repair", repairRemote(isQuick))
			w.deliverRequest(late, delivery{})
			w.runUntilIdle()
			w.checkRepairedServer(s)
		})
	}
}

func TestQuickVerificationOfADiskThatIsEmptiedHasADocumentedError(t *testing.T) {
	verifyQuickly := func(p *process, r *bkv.Repository) error {
		_, err := r.VerifyRemote(p.ctx, "", bkv.VerifyRemoteOptions{Quick: true})
		return err
	}
	forEachRequest(t, 2, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		reconnect := w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		w.runCommand(lab, "commit, push, maintain", w.commitKeys(1), pushBranch, runCompleteUpkeep)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		p := w.startCommand(lab, "verify --quick", verifyQuickly)
		if held := hold(p); held != nil {
			held.server.replaceDisk(newDisk(), 0)
			w.deliverRequest(held, delivery{})
		}
		err := w.waitForExit(p).err
		w.require(err == nil || errors.Is(err, bkv.ErrCorrupt), "%s ended with %v, expected ErrCorrupt", p.name, err)
	})
}
