package objectindex

import (
	"maps"
	"math"
	"slices"
)

// entryTotals estimates how many entries of all hashes an interval has. The count of one region is no such estimate: it may be dominated by
// one frequent hash, or be too small to be a sample.
type entryTotals map[int64]float64

// computeEntryTotals returns the number of entries before each offset at which a run starts or ends. It spreads those of a run evenly over its
// interval, which is exact unless two regions divide that interval differently.
func computeEntryTotals(v *view) entryTotals {
	shares := make(map[*run]float64, len(v.runs)) // of all hashes
	for _, p := range v.partitions {
		for _, r := range p.runs {
			shares[r] += math.Ldexp(1, -p.region.Depth)
		}
	}
	rateChanges := map[int64]float64{}
	for _, r := range v.runs {
		rate := r.getDensity() * shares[r] / float64(r.getIntervalLength())
		rateChanges[r.fromOffset] += rate
		rateChanges[r.to.Offset] -= rate
	}
	totals := entryTotals{}
	var previous int64
	var rate float64
	for _, offset := range slices.Sorted(maps.Keys(rateChanges)) {
		totals[offset] = totals[previous] + rate*float64(offset-previous)
		previous, rate = offset, rate+rateChanges[offset]
	}
	return totals
}

// countEntries returns the estimate for the interval from the start of first to the end of last.
func (t entryTotals) countEntries(first, last *run) float64 {
	return max(math.Round(t[last.to.Offset]-t[first.fromOffset]), 1)
}
