package sim

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

// No clone has fetched the leader's merge when the only server loses the data of every pack.
func TestLeadersMergeIsRestoredOnASingleServer(t *testing.T) {
	runDirected(t, 1, func(w *world, winner *client) {
		s, leader := w.servers[0], w.addClone(false)
		p := w.startCommand(leader, "commit, sync", w.commitKeys(1), syncBranch)
		w.loseRace(p, winner, w.commitKeys(1))
		w.requireStatus(p, bkv.PushSaved)
		merged, damaged := s.getDurableHead(sharedRef), s.disk.copyFiles()
		for _, name := range damaged.listNonemptyFiles("packs/") {
			if strings.HasSuffix(name, ".data") {
				clear(damaged[name].data)
			}
		}
		s.replaceDisk(damaged, 0)
		w.loseClientPower(leader)

		w.requireCorruption(w.startCommand(winner, "repair", repairRemote(false)))
		w.runCommand(leader, "repair, verify", repairRemote(false), verifyRemote)
		head := s.getDurableHead(sharedRef)
		w.require(head == merged, "%s is at %s, expected the merge %s", sharedRef, head, merged)
		w.runCommand(leader, "pull, verify", pullBranches(""), verifyClone)
	})
}
