package storm

import (
	"fmt"

	"github.com/cuvela/bkv/internal/bench"
)

// setupRound pushes the versions that the other rounds replace. It has no faults, and the summary omits its times.
const setupRound = 0

func (s *storm) getFirstRound() int {
	if len(s.Mix) > 0 {
		return setupRound
	}
	return 1
}

// getBatch returns the data that every program pushes in round. A push with faults has further data.
func (s *storm) getBatch(round int, hasFaults bool) bench.Batch {
	batch := bench.Batch{
		Seed: s.Seed, Name: fmt.Sprintf("round=%d faults=%t", round, hasFaults),
		CommitCount: s.CommitCount, ValueCount: s.ValueCount, ValueSize: s.ValueSize, Corpus: s.corpus, Mix: s.Mix,
	}
	if round == setupRound {
		// One new value keeps the commit from being empty.
		batch.CommitCount, batch.ValueCount, batch.Mix = 1, 1, nil
		batch.LaterBatches = s.listMeasuredBatches()
	}
	return batch
}

func (s *storm) listMeasuredBatches() (batches []bench.Batch) {
	for round := 1; round <= s.RoundCount; round++ {
		batches = append(batches, s.getBatch(round, false))
		if s.hasFaults() {
			batches = append(batches, s.getBatch(round, true))
		}
	}
	return batches
}
