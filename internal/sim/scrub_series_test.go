package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// A batch of the scrub outlasts Sizes.MaxStepDuration, as on a slow link. A series must not repeat the rest of a step for each batch.
func TestSeriesOfStepsHashesSeveralBatchesInEachStep(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirected(t, serverCount, func(w *world, lab *client) {
			const pushCount = 60
			w.killsBackgroundSteps, w.sizes.ScrubBytesPerSecond = true, 1
			for range pushCount {
				w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			}
			w.runCommand(lab, "maintain", runCompleteUpkeep)
			w.runForDays(8)
			w.sizes.MaxStepDuration, w.sizes.HashBatch = time.Millisecond, 1<<10
			stepCount := w.countRequests(matchRequest(operationDelete, "buckets/lease-step"), func() { w.runCommand(lab, "maintenance step", runUpkeepStep) })
			w.require(stepCount > 1, "the scrub has taken %d steps, expected more than 1", stepCount)
			w.require(stepCount <= 2*pushCount/3, "the scrub of %d pushes has taken %d steps, expected at most %d", pushCount, stepCount, 2*pushCount/3)
		})
	}
}
