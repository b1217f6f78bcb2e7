package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// In the second round, every offer descends from the previous head, which is therefore no parent of the merge.
func TestLazyFetchOfCombinedSyncsReadsFewHeadersOnFormat2(t *testing.T) {
	const syncCount, maxReadCount = 32, 12
	runDirectedOnEachFormat(t, 2, func(w *world, _ *client) {
		reader, writers := w.addClone(true), w.addClones(syncCount)
		for range 2 {
			for _, p := range w.startSyncs(writers) {
				w.requireStatus(p, bkv.PushSaved)
			}
			w.runUntilIdle()
			readCount := 0
			w.intercept = func(r *request) bool {
				if matchRequest(operationRead, "packs/")(r) {
					readCount++
				}
				return false
			}
			w.runCommand(reader, "fetch", fetchEverything)
			w.intercept = nil
			w.require(readCount <= maxReadCount, "the fetch read packs %d times, expected at most %d", readCount, maxReadCount)
		}
	})
}
