package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
)

func TestPowerLossOfTheOnlyReachableServerIsNoLossOfDataOnFormat2(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		runDirected(t, 2, func(w *world, first *client) {
			reader, maintainer, second := w.addClone(false), w.addClone(false), w.servers[1]
			p := w.startPush(first, 1)
			held := w.holdRequest(p, func(r *request) bool { return r.server == second && isCommitAppend(r) })
			w.landUnsynced(held)
			w.killProcess(p)
			w.runCommand(reader, "fetch", fetchEverything)
			second.losePower(nil, 0)
			if isRolledBack {
				w.expireLocks()
				w.runCommand(maintainer, "commit, sync", w.commitKeys(1), syncBranch)
				w.runCommand(maintainer, "maintain", runCompleteUpkeep)
				w.require(findLeftover(second) == "", "the rollback has left %s", findLeftover(second))
			}
			w.refuseConnections(reader, w.servers[0])
			err := w.waitForExit(w.startCommand(reader, "fetch", fetchEverything)).err
			w.require(err == nil || errors.Is(err, bkv.ErrPartial), "the fetch ended with %v", err)
		})
	}
}
