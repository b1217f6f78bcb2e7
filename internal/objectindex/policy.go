package objectindex

import (
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
)

// mergePolicy trades the number of runs that a lookup reads against the bytes that upkeep rewrites.
// journal/object-index.md has the measurements behind its values.
type mergePolicy struct {
	// targetEntryCount bounds the expected size of a run, and so the I/O of a merge step.
	targetEntryCount int
	// A merge is due when at least minInputCount consecutive runs exist, and the oldest is at most
	// sizeRatio times as large as the others together.
	minInputCount int
	sizeRatio     float64
}

func getDefaultPolicy() mergePolicy {
	return mergePolicy{targetEntryCount: 170_000, minInputCount: 4, sizeRatio: 2}
}

// getDensity returns the number of entries that r would have if it covered all hashes.
func (r *run) getDensity() float64 { return math.Ldexp(float64(max(r.entryCount, 1)), r.region.Depth) }

// chooseDepth returns the smallest depth at which runs of the given density meet targetEntryCount.
func (m mergePolicy) chooseDepth(density float64) (depth int) {
	for depth < maxDepth && math.Ldexp(density, -depth) > float64(m.targetEntryCount) {
		depth++
	}
	return depth
}

// mergeStep writes one run: the union of inputs within region. The inputs are in record order and
// leave no gap, and each covers all of region.
type mergeStep struct {
	inputs  []*run
	region  bucket.Region
	density float64
}

// newStep returns the step that merges inputs at the start of p, at minDepth or deeper.
func (m mergePolicy) newStep(p partition, inputs []*run, minDepth int) mergeStep {
	step := mergeStep{inputs: inputs}
	for _, r := range inputs {
		step.density += r.getDensity()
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
		isOutside := func(r *run) bool { return r.fromOffset < superseder.fromOffset || r.to.Offset > superseder.to.Offset }
		for _, inputs := range splitRuns(p.runs, isOutside) {
			if slices.Contains(inputs, r) {
				steps = append(steps, m.newStep(p, inputs, superseder.region.Depth))
			}
		}
		break
	}
	for _, runs := range splitRuns(p.runs, func(r *run) bool { return v.superseders[r] != nil }) {
		if inputs := m.selectInputs(runs); inputs != nil {
			steps = append(steps, m.newStep(p, inputs, 0))
		}
		// Concurrent upkeep leaves small runs that overlap. Their shared entries count twice in the
		// digests, so a comparison of equal servers would descend for each.
		for i := 1; i < len(runs); i++ {
			if pair := runs[i-1 : i+1]; pair[1].fromOffset < pair[0].to.Offset && pair[0].region.Depth+pair[1].region.Depth == 0 {
				steps = append(steps, m.newStep(p, pair, 0))
			}
		}
	}
	return steps
}

// selectInputs returns the oldest and then shortest sequence that is due, or nil. Newer runs rarely
// change that choice, so concurrent clients write the same file.
func (m mergePolicy) selectInputs(runs []*run) []*run {
	for first, oldest := range runs {
		newerDensity := 0.0
		for last := first + 1; last < len(runs); last++ {
			newerDensity += runs[last].getDensity()
			if last-first+1 >= m.minInputCount && newerDensity*m.sizeRatio >= oldest.getDensity() {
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
		for _, inputs := range splitRuns(p.runs, func(*run) bool { return false }) {
			minDepth := 0
			for _, r := range inputs {
				if v.superseders[r] != nil {
					minDepth = p.region.Depth
				}
			}
			if len(inputs) == 1 && minDepth == 0 {
				continue
			}
			step := m.newStep(p, inputs, minDepth)
			outer := bucket.NewRegion(p.region.Start, min(p.region.Depth, step.region.Depth))
			for _, step.region = range outer.Split(step.region.Depth) {
				steps = append(steps, step)
			}
		}
	}
	return steps
}
