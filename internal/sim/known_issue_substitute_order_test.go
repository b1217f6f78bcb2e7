package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// server1 loses the slice of a partial push at each read of a repair in turn. The entries of the other refs reach server0 a second late.
func TestKnownIssueRepairCopiesAHeadBeforeTheMoveToItsSubstitute(t *testing.T) {
	var violation error
	for skippedCount, isDone := 0, false; !isDone && violation == nil; skippedCount++ {
		violation = findViolation(t, func(w *world, other *client) {
			s, lab := w.servers[1], w.addClone(false)
			w.pushOwnBranch(other)
			reconnect := w.refuseConnections(lab, w.servers[0])
			w.requireStatus(w.startCommand(lab, "commit, push", switchTo(lab.branch), w.commitKeys(1), pushBranch), bkv.PushPartial)
			reconnect()
			name := w.getLastCommit().name
			address := s.getHeadAddress(name)
			p := w.startCommand(lab, "repair", repairRemote(false))
			held := w.tryHoldRequest(p, skipMatches(skippedCount, matchServer(1, matchRequest(operationRead, getDataFileName(address)))))
			if isDone = held == nil; isDone {
				return
			}
			s.replaceDisk(s.disk.omitFiles(getPackStem(address.Pack)), 0)
			w.intercept = func(r *request) bool {
				isDelayed := r.server.index == 0 && isCommitAppend(r) && !r.server.auditor.movesRef(r, name)
				if isDelayed {
					w.deliverRequest(r, delivery{delay: time.Second})
				}
				return isDelayed
			}
			w.deliverRequest(held, delivery{})
			w.waitForExit(p)
		})
	}
	knownissue.ExpectFailure(t, "seed 7000300018059", "lack part of its closure on server0", violation)
}
