package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// No clone has fetched the leader's merge when every server loses the data of every pack.
func TestLeadersMergeIsRestoredAfterALossOnEveryServerOnFormat2(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, isLazy := range []bool{false, true} {
			runDirected(t, serverCount, func(w *world, winner *client) {
				leader := w.addClone(isLazy)
				p := w.startCommand(leader, "commit, sync", w.commitKeys(1), syncBranch)
				w.loseRace(p, winner, w.commitKeys(1))
				w.requireStatus(p, bkv.PushSaved)
				merged := w.servers[0].getDurableHead(sharedRef)
				for _, s := range w.servers {
					s.zeroDataFiles()
				}
				w.loseClientPower(leader)

				w.requireCorruption(w.startCommand(winner, "repair", repairRemote(false)))
				w.runCommand(leader, "repair, verify", repairRemote(false), verifyRemote)
				for _, s := range w.servers {
					head := s.getDurableHead(sharedRef)
					w.require(head == merged, "%s is at %s, expected the merge %s", sharedRef, head, merged)
				}
				w.runCommand(leader, "pull, verify", pullBranches(""), verifyClone)
			})
		}
	}
}
