package packstore

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestSizeIndependentFailureSuspendsTheInterruptionLimit(t *testing.T) {
	const maxSize, resetInterval = 4 << 20, 1 << 20
	for name, test := range map[string]struct {
		getFailureRate   func(size float64) float64
		minMean, maxMean int
	}{
		"15% of any size":         {func(float64) float64 { return 0.15 }, maxSize / 8, maxSize},
		"resets at random times":  {func(size float64) float64 { return 1 - math.Exp(-size/resetInterval) }, resetInterval / 20, resetInterval / 4},
		"no connection of 30 KiB": {func(size float64) float64 { return math.Floor(size / (30 << 10)) }, 15 << 10, 60 << 10},
	} {
		for seed := range uint64(20) {
			const writeCount = 2000
			sizer, random, totalSize := &WriteSizer{}, rand.New(rand.NewPCG(seed, 0)), 0
			for range writeCount {
				size := min(sizer.GetLimit(), maxSize)
				if totalSize += size; random.Float64() < test.getFailureRate(float64(size)) {
					sizer.RecordInterruption(size, time.Now())
				} else {
					sizer.RecordSuccess(size, time.Now())
				}
			}
			if mean := totalSize / writeCount; mean < test.minMean || mean > test.maxMean {
				t.Errorf("%s, seed %d: the mean size is %d, expected %d to %d", name, seed, mean, test.minMean, test.maxMean)
			}
		}
	}
}
