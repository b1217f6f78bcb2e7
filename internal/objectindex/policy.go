package objectindex

import (
	"math"
	"math/bits"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
)

// mergePolicy trades the number of runs that a lookup reads against the bytes that upkeep rewrites.
// journal/object-index.md and journal/index-growth.md have the measurements behind its values.
type mergePolicy struct {
	// targetEntryCount bounds the expected size of a run, and so the I/O of a merge step.
	targetEntryCount int
	// A merge is due when at least minInputCount consecutive runs exist, and the oldest is at most
	// sizeRatio times as large as the others together.
	minInputCount int
	sizeRatio     float64
	// An interval that fills more than maxFileCount runs starts no further merge, so a large index is never rewritten whole.
	maxFileCount int
}

func getDefaultPolicy() mergePolicy {
	return mergePolicy{targetEntryCount: 170_000, minInputCount: 4, sizeRatio: 2, maxFileCount: 128}
}

// lowWriteSizeRatio is the sizeRatio after Index.ReduceMerges.
const lowWriteSizeRatio = 1.5

// ReduceMerges makes the upkeep of x rewrite old runs less often, for an index with many frequent hashes and few lookups. It precedes any
// other use of x.
func (x *Index) ReduceMerges() { x.policy.sizeRatio = lowWriteSizeRatio }

// getDensity returns the number of entries that r would have if it covered all hashes.
func (r *run) getDensity() float64 { return math.Ldexp(float64(max(r.entryCount, 1)), r.region.Depth) }

// chooseDepth returns the smallest depth at which runs of the given density meet targetEntryCount.
func (m mergePolicy) chooseDepth(density float64) (depth int) {
	for depth < maxDepth && math.Ldexp(density, -depth) > float64(m.targetEntryCount) {
		depth++
	}
	return depth
}

// isOversized reports whether r has far more entries than its depth was chosen for, as one hash is frequent. No split divides those, so r
// is never merged again. That bounds every step, and costs the lookups in its region one more run.
func (m mergePolicy) isOversized(r *run) bool { return r.entryCount > m.targetEntryCount*3/2 }

// mergeStep writes one run: the union of inputs within region. The inputs are in record order and
// leave no gap, and each covers all of region.
type mergeStep struct {
	inputs  []*run
	region  bucket.Region
	density float64
}

// newStep returns the step that merges inputs at the start of p, at minDepth or deeper.
func (m mergePolicy) newStep(v *view, p partition, inputs []*run, minDepth int) mergeStep {
	step := mergeStep{inputs: inputs, density: v.getTotals().countEntries(inputs[0], inputs[len(inputs)-1])}
	for _, r := range inputs {
		minDepth = max(minDepth, r.region.Depth)
	}
	step.region = bucket.NewRegion(p.region.Start, max(minDepth, m.chooseDepth(step.density)))
	return step
}

// splitRuns returns the longest sequences of runs that have no gap and no excluded run.
func splitRuns(runs []*run, isExcluded func(*run) bool) (sequences [][]*run) {
	start := 0
	for i, r := range runs {
		if isExcluded(r) {
			start = i + 1
		} else if i+1 == len(runs) || runs[i+1].fromOffset > r.to.Offset || isExcluded(runs[i+1]) {
			sequences, start = append(sequences, runs[start:i+1]), i+1
		}
	}
	return sequences
}

// listDueSteps returns the steps that are due in p.
func (m mergePolicy) listDueSteps(v *view, p partition) (steps []mergeStep) {
	// A run that is superseded elsewhere takes part only in the rest of that merge. In any other
	// merge, its entries would be stored twice.
	for _, r := range p.runs {
		superseder := v.superseders[r]
		if superseder == nil {
			continue
		}
		inputs := []*run{r}
		for _, sequence := range splitRuns(p.runs, func(r *run) bool {
			return r.fromOffset < superseder.fromOffset || r.to.Offset > superseder.to.Offset || m.isOversized(r)
		}) {
			if slices.Contains(sequence, r) {
				inputs = sequence
			}
		}
		// The output need only be narrow enough to exclude the superseder, which release 0.5 may have made far narrower than its size needs.
		steps = append(steps, m.newStep(v, p, inputs, bits.LeadingZeros64(p.region.Start^superseder.region.Start)+1))
		break
	}
	for _, runs := range splitRuns(p.runs, func(r *run) bool { return v.superseders[r] != nil || m.isOversized(r) }) {
		if inputs := m.selectInputs(v.getTotals(), runs); inputs != nil {
			steps = append(steps, m.newStep(v, p, inputs, 0))
		}
		// Concurrent upkeep leaves small runs that overlap. Their shared entries count twice in the
		// digests, so a comparison of equal servers would descend for each.
		for i := 1; i < len(runs); i++ {
			if pair := runs[i-1 : i+1]; pair[1].fromOffset < pair[0].to.Offset && pair[0].region.Depth+pair[1].region.Depth == 0 {
				steps = append(steps, m.newStep(v, p, pair, 0))
			}
		}
	}
	return steps
}

// selectInputs returns the oldest and then shortest sequence that is due, or nil. Newer runs rarely
// change that choice, so concurrent clients write the same file.
//
// All regions must follow a merge, at its depth. So a run that is narrower than the sequence needs waits for a longer one.
func (m mergePolicy) selectInputs(totals entryTotals, runs []*run) []*run {
	for first, oldest := range runs {
		depth, oldestCount := oldest.region.Depth, totals.countEntries(oldest, oldest)
		if oldestCount > float64(m.maxFileCount*m.targetEntryCount) {
			continue
		}
		for last := first + 1; last < len(runs); last++ {
			depth = max(depth, runs[last].region.Depth)
			if last-first+1 >= m.minInputCount && totals.countEntries(runs[first+1], runs[last])*m.sizeRatio >= oldestCount &&
				depth <= m.chooseDepth(totals.countEntries(oldest, runs[last])) {
				return runs[first : last+1]
			}
		}
	}
	return nil
}

// findDueStep returns the due step that rewrites the fewest entries for each run that it removes.
func (m mergePolicy) findDueStep(v *view) (best mergeStep, found bool) {
	for _, p := range v.partitions {
		for _, step := range m.listDueSteps(v, p) {
			if !found || step.density/float64(len(step.inputs)) < best.density/float64(len(best.inputs)) {
				best, found = step, true
			}
		}
	}
	return best, found
}

// listFullMergeSteps returns steps with disjoint outputs that bring each partition closer to one run.
func (m mergePolicy) listFullMergeSteps(v *view) (steps []mergeStep) {
	for _, p := range v.partitions {
		if len(steps) > 0 && steps[len(steps)-1].region.GetLast() >= p.region.Start {
			continue
		}
		for _, inputs := range splitRuns(p.runs, m.isOversized) {
			minDepth := 0
			for _, r := range inputs {
				if v.superseders[r] != nil {
					minDepth = p.region.Depth
				}
			}
			if len(inputs) == 1 && minDepth == 0 {
				continue
			}
			step := m.newStep(v, p, inputs, minDepth)
			outer := bucket.NewRegion(p.region.Start, min(p.region.Depth, step.region.Depth))
			for _, step.region = range outer.Split(step.region.Depth) {
				steps = append(steps, step)
			}
		}
	}
	return steps
}
