package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// The intact server has the only evidence of the restore, and is unreachable during the diverging push.
func TestSavedCommitStaysOnItsBranchAfterADivergingPushToARestoredServer(t *testing.T) {
	runDirected(t, 2, func(w *world, writer *client) {
		author, operator := w.addClone(false), w.addClone(false)
		backup := w.servers[0].disk.copyFiles()
		w.requireStatus(w.startPush(writer, 1), bkv.PushSaved)
		saved := w.getLastCommit()
		w.runUntilIdle()
		w.servers[0].replaceDisk(backup, 0)
		reconnect := w.refuseConnections(author, w.servers[1])
		w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
		w.runUntilIdle()
		reconnect()
		w.runCommand(operator, "repair, verify", repairRemote(false), verifyRemote)
		w.require(w.servers[0].holdsHead(saved), "promise 1: %s of the repaired server lacks the saved commit", saved.name)
	})
}
