package objectindex

import "math"

// GetMergeSize estimates the bytes that the next MergeStep reads, and then writes. It does no I/O.
func (x *Index) GetMergeSize() int64 {
	step, _ := x.policy.findDueStep(x.view.Load())
	return int64(math.Ldexp(step.density, -step.region.Depth)) * entrySize
}
