package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// The small branches use one pack, and take several lock timeouts. The other packs of the first branch are idle meanwhile,
// and each push of the other lab rolls back whatever has been idle for a lock timeout.
func TestPushOfSeveralBranchesIsNotRolledBackWhileItMakesProgressOnFormat2(t *testing.T) {
	for partCount := 2; partCount < 8; partCount++ { // the last parts of a branch are the ones that stay uncommitted
		runDirected(t, 1, func(w *world, lab *client) {
			other := w.addClone(false)
			w.sizes.Part, w.killsBackgroundSteps = 1000, true
			w.runCommand(lab, "commit", switchTo("a-large"), w.commitEdits(w.drawPartEdits(partCount)))
			for index := range 40 {
				w.runCommand(lab, "commit", switchTo(fmt.Sprintf("small-%02d", index)), w.commitKeys(1))
			}
			w.servers[0].latency = 100 * time.Millisecond
			p := w.startCommand(lab, "push", pushEverything)
			for !p.isFinished {
				w.pushOwnBranch(other)
			}
			w.requireStatus(p, bkv.PushSaved)
			records := slices.DeleteFunc(newLogState().extendTo(w.servers[0].disk.getData(lengthsPath)), func(record lengthlog.Record) bool {
				return record.Author != p.name || len(record.Updates) == 0
			})
			w.require(len(records) == 1, "the push has sent its updates %d times, expected once", len(records))
		})
	}
}
