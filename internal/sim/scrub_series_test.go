package sim

import (
	"bytes"
	"encoding/json"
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

// The index takes many steps, and the pause after each pass of the scrub is shorter than a step.
func TestSeriesOfStepsBeginsOnePassOfTheScrub(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		for range 20 {
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		}
		w.sizes.AncestryObjectCount, w.sizes.AncestryCommitCount, w.sizes.ScrubBytesPerSecond = 1, 1, 1<<40
		w.sizes.MaxStepDuration = 500 * time.Millisecond
		starts, stepCount := map[string]bool{}, 0
		w.intercept = func(r *request) bool {
			var progress struct{ ListingStart, HashStart time.Time }
			if r.server.index == 0 && matchRequest(operationReplace, "buckets/scrub")(r) {
				start := bytes.IndexByte(r.data, '{')
				w.require(json.NewDecoder(bytes.NewReader(r.data[start:])).Decode(&progress) == nil, "%s has no progress", r)
				starts["listing "+progress.ListingStart.String()], starts["hash "+progress.HashStart.String()] = true, true
			} else if matchRequest(operationDelete, "buckets/lease-step")(r) {
				stepCount++
			}
			return false
		}
		w.runCommand(lab, "maintenance step", runUpkeepStep)
		w.intercept = nil
		w.require(stepCount > 4, "the series has taken %d steps, expected more than 4", stepCount)
		w.require(len(starts) == 2, "the series has begun the passes %v, expected one of each kind", starts)
	})
}
