package sim

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// isPassRequest matches the stored progress of the scrub and of the pass of the marks, and the listing of a sweep of the locks.
func isPassRequest(r *request) bool {
	name := trimStore(r.path)
	return r.operation == operationReplace && (name == "buckets/scrub" || name == "buckets/mark-pass") ||
		r.operation == operationList && strings.HasPrefix(name, "locks")
}

func (w *world) countPassRequests(c *client) int {
	return w.countRequests(isPassRequest, func() { w.runCommand(c, "maintenance step", runUpkeepStep) })
}

func TestWrongClockRepeatsNoPass(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, offset := range []time.Duration{-30 * 24 * time.Hour, -time.Hour, time.Hour, 30 * 24 * time.Hour} {
			for _, isServerWrong := range []bool{false, true} {
				runDirected(t, serverCount, func(w *world, lab *client) {
					w.killsBackgroundSteps, w.sizes.ScrubBytesPerSecond = true, 1
					skewed := w.addClone(false)
					if w.runFor(time.Minute); isServerWrong {
						w.servers[0].clockOffset = offset.Abs()
					}
					skewed.clockOffset = offset
					for _, first := range []*client{lab, skewed} {
						w.runForDays(8)
						w.require(w.countPassRequests(first) > 0, "the step has run no overdue pass")
						for _, c := range []*client{skewed, lab, skewed} {
							count := w.countPassRequests(c)
							w.require(count == 0, "a step with the clock offset %s has sent %d requests of passes, expected 0", c.clockOffset, count)
						}
					}
				})
			}
		}
	}
}

func TestScrubRepeatsOnAServerWithStoppedFileTimes(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.servers[0].stopFileTimes()
		for range 3 {
			w.runForDays(8)
			count := w.countRequests(matchRequest(operationReplace, "buckets/scrub"), func() { w.runCommand(lab, "maintenance step", runUpkeepStep) })
			w.require(count > 0, "the step has not run the overdue scrub")
		}
	})
}

// The most precise reading of a server's clock can precede the snapshot that ends a return to service. That clock has not stopped.
func TestSeriesSchedulesOnTheServerClockAfterItsOwnSnapshot(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		backup := w.servers[1].disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		w.servers[1].replaceDisk(backup, 0)
		w.runCommand(lab, "fetch", fetchEverything)
		lab.clockOffset = 12 * time.Hour
		writeCount := 0
		w.intercept = func(r *request) bool {
			var progress struct{ ListingStart time.Time }
			if matchRequest(operationReplace, "buckets/scrub")(r) {
				w.require(json.NewDecoder(bytes.NewReader(r.data[bytes.IndexByte(r.data, '{'):])).Decode(&progress) == nil, "%s has no progress", r)
				w.require(time.Until(progress.ListingStart) < time.Minute, "%s dates the pass %s, expected the server's time", r, progress.ListingStart)
				writeCount++
			}
			// Each later reading is less precise than those of the return.
			isDelayed := r.operation == operationStat && w.servers[1].getStoreView().getSnapshot().Members[1].EpochCount > 1
			if isDelayed {
				w.deliverRequest(r, delivery{delay: 100 * time.Millisecond})
			}
			return isDelayed
		}
		w.runCommand(lab, "maintenance step", runUpkeepStep)
		w.intercept = nil
		w.require(writeCount > 0, "the series has not scrubbed")
	})
}
