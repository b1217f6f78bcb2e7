package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

func TestReadBackOfAPushDoesNotGrowWithItsPartsOnFormat2(t *testing.T) {
	const partCount, maxReadCount = 300, 400
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.Part, w.killsBackgroundSteps = 300, true
		p := w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(partCount)), pushBranch)
		entry := w.holdRequest(p, func(r *request) bool { return isCommitAppend(r) && hasUpdate(r) })
		readCount := 0
		w.intercept = func(r *request) bool {
			if r.process == p && matchRequest(operationRead, "packs/")(r) {
				readCount++
			}
			return false
		}
		w.deliverRequest(entry, delivery{})
		w.requireStatus(p, bkv.PushSaved)
		w.require(readCount <= maxReadCount, "the last entry is followed by %d reads, expected at most %d", readCount, maxReadCount)
		w.intercept, w.killsBackgroundSteps = nil, false
	})
}
