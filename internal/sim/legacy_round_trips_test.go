package sim

import (
	"testing"
)

func TestRoundTripCountsOnFormat2(t *testing.T) {
	runBeforeEarlyCommit(t, true, func(w *world, author *client) {
		w.killsBackgroundSteps = true
		expectCounts := func(name string, p *process, roundTripCount, appendCount int) {
			actual := w.runInLockstep(p, deliverPromptly)
			// A push ends with the append of a receipt to each server.
			appendCounts := [2]int{appendCount + min(appendCount, 1), appendCount + min(appendCount, 1)}
			if actual.roundTripCount != roundTripCount || actual.appendCounts != appendCounts {
				t.Errorf("%s: %+v, expected %d round trips and %v appends", name, actual, roundTripCount, appendCounts)
			}
		}
		expectCounts("push", w.startPush(author, 1), 4, 3)
		expectCounts("sync of a new commit", w.startCommand(author, "sync", w.commitKeys(1), syncBranch), 4, 3)
		expectCounts("idle sync", w.startCommand(author, "sync", syncBranch), 2, 0)

		other := w.addClone(false)
		w.pushOwnBranch(other)
		w.runCommand(other, "maintain", runCompleteUpkeep)
		expectCounts("idle sync after a checkpoint", w.startCommand(author, "sync", syncBranch), 2, 0)
		expectCounts("push after a checkpoint", w.startPush(author, 1), 4, 3)

		w.runCommand(author, "switch", switchTo(author.branch))
		expectCounts("first push of a branch", w.startPush(author, 1), 5, 3)
		expectCounts("second push of a branch", w.startPush(author, 1), 4, 3)
		w.killsBackgroundSteps = false
	})
}

// The login of the new connection is not counted.
// An append to the length record is repeated before its barrier, which takes a second round trip.
func TestRoundTripCountAfterAResetDuringAnAppendOnFormat2(t *testing.T) {
	for serverIndex := range 2 {
		for _, pathPart := range []string{".data", lengthsPath} {
			runBeforeEarlyCommit(t, true, func(w *world, author *client) {
				isReset := false
				counts := w.runInLockstep(w.startPush(author, 1), func(r *request) delivery {
					isTarget := !isReset && r.server.index == serverIndex && matchRequest(operationAppend, pathPart)(r)
					isReset = isReset || isTarget
					return delivery{isTorn: isTarget}
				})
				limit := map[string]int{".data": 5, lengthsPath: 6}[pathPart]
				if !isReset || counts.roundTripCount > limit {
					t.Errorf("reset at %s of server%d: %+v, expected at most %d round trips", pathPart, serverIndex, counts, limit)
				}
			})
		}
	}
}
