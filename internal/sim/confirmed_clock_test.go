package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// Ten other labs have the author's clock. A history with the same files would need eleven clocks with one error.
func TestTwoSlowClocksDoNotRefuteTheRightClocksOfManyLabs(t *testing.T) {
	err := runAfterFirstPush(t, 1, func(w *world, lab *client) error {
		const offset = -5 * time.Minute
		slow, others := w.addClone(false), w.addClones(10)
		w.runFor(20 * time.Minute)
		slow.clockOffset, w.servers[0].clockOffset = offset, offset
		for _, other := range others {
			w.pushOwnBranch(other)
		}
		date := time.Now().Add(-2 * time.Minute).Truncate(time.Second)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runCommand(slow, "maintain", runCompleteUpkeep)
		slow.clockOffset, w.servers[0].clockOffset = 0, 0
		w.runFor(time.Minute)
		return w.checkLastCommitIsAfter(lab, date, time.Minute)
	})
	if err != nil {
		t.Error(err)
	}
}
