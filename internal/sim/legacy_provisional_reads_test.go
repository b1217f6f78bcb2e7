package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

func TestPushWhoseAttemptsWereNeverAcceptedIsRefusedOnFormat2(t *testing.T) {
	for _, isSerial := range []bool{false, true} {
		// Without a checkpoint, only the record shows that the unacknowledged attempt was refused.
		for hasCheckpoint, plan := range map[bool]delivery{false: {isReplyError: true}, true: {isDropped: true}} {
			runBeforeEarlyCommit(t, isSerial, func(w *world, writer *client) {
				rival := w.addClone(false)
				w.requireStatus(w.startPush(rival, 1), bkv.PushSaved)
				if hasCheckpoint {
					w.runCommand(rival, "maintain", runCompleteUpkeep)
				}
				p := w.startPush(writer, 1)
				w.deliverRequest(w.holdRequest(p, isCommitAppend), plan)
				w.requireStatus(p, bkv.PushRefused)
			})
		}
	}
}
