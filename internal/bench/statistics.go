package bench

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// GetPercentile returns the nearest-rank percentile (0 to 100) of samples, or zero if there are none.
func GetPercentile[T cmp.Ordered](samples []T, percentile float64) T {
	if len(samples) == 0 {
		var zero T
		return zero
	}
	rank := int(math.Ceil(percentile * float64(len(samples)) / 100))
	return slices.Sorted(slices.Values(samples))[max(rank, 1)-1]
}

// ConvertSeconds returns seconds as a duration.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
