package sim

import (
	"strings"
	"testing"
	"time"
)

func TestLeaseOfAStalledStepExpiresOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.makeIndexDue(lab)
		w.retryTimeout = time.Hour
		other, stalled := w.addClone(false), w.startCommand(lab, "step", runUpkeepStep)
		writeCount := 0
		w.intercept = func(r *request) bool {
			if isIndexWrite(r) && r.process != stalled {
				writeCount++
			}
			return isIndexWrite(r) && r.process == stalled
		}
		w.runFor(11 * time.Minute)
		w.require(!stalled.isFinished, "the stalled step has ended with %v", stalled.err)
		w.runCommand(other, "step", runUpkeepStep)
		w.require(writeCount > 0, "the lease has not expired")
		w.killProcess(stalled)
	})
}

func TestStepThatYieldsDuringAnOutageDeletesItsLeaseOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.makeIndexDue(lab)
		w.retryTimeout, w.lockTimeout = 30*time.Second, time.Minute
		step := w.startCommand(lab, "step", runUpkeepStep)
		w.holdRequest(step, isIndexWrite)
		isLeaseDeletion := matchRequest(operationDelete, "buckets/lease-")
		hasYielded := false
		w.intercept = func(r *request) bool {
			hasYielded = hasYielded || isLeaseDeletion(r)
			return true
		}
		fetch := w.startCommand(lab, "fetch", fetchEverything)
		w.runUntil("the deletion of the lease", func() bool { return hasYielded })
		w.runFor(3 * time.Second)
		w.intercept = nil
		w.requireSuccess(fetch)
		w.requireSuccess(step)
		for path := range w.servers[0].disk {
			w.require(!strings.HasPrefix(path, "buckets/lease-"), "the step has left %s", path)
		}
	})
}
