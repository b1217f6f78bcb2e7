package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// The labs of each day start from one commit and are merged in two batches, so the second batch meets a branch
// whose changes are scattered between its own.
func TestLazyMergeOfALaterBatchTakesFewRoundTrips(t *testing.T) {
	for _, batchSize := range []int{75, 115, 130} {
		checkBatchesTakeFewRoundTrips(t, batchSize)
	}
}

func checkBatchesTakeFewRoundTrips(t *testing.T, batchSize int) {
	const labCount, dayCount, maxRoundTripCount = 150, 4, 10
	for _, dailyKeyCount := range []int{3, 50} {
		f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
		main := f.addCommit(contents{"README": "shared branch"})
		for day := range dayCount {
			var labs []object.Hash
			for _, lab := range random.Perm(labCount) {
				labs = append(labs, f.addRandomKeys(random, main, fmt.Sprintf("lab/%d/", lab), dailyKeyCount))
			}
			for batch := range slices.Chunk(labs, batchSize) {
				result, store := f.runRecordedMerge(Options{IsLazy: true}, main, batch)
				t.Logf("%d keys, day %d: %d round trips, %d nodes", dailyKeyCount, day, store.roundTripCount, store.nodeCount)
				if main = result.Commit; store.roundTripCount > maxRoundTripCount {
					t.Errorf("%d round trips, expected at most %d", store.roundTripCount, maxRoundTripCount)
				}
			}
		}
	}
}
