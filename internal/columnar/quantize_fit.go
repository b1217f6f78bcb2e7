package columnar

import (
	"iter"
	"math"
	"slices"
)

// gridWindowSize is the number of consecutive values from which a grid's step is first estimated.
const gridWindowSize = 24

// convertToFixedPoint returns the numbers that ranks stand for, in units of radix^exponent, with the
// least exponent that keeps them below 2^61.
func (a *arena) convertToFixedPoint(ranks []int64, t numberType) (points []int64, exponent int) {
	if t == (numberType{}) {
		return ranks, 0
	}
	// NaN and other markers of missing values, far above the median, must not decide the exponent.
	limit := uint64(math.MaxUint64)
	if median := t.removeSign(estimateMedian(ranks, 2)); t.isBinary && median > 0 {
		limit = median + 64<<(t.precision-1)
	}
	var maxMagnitude uint64
	for _, rank := range ranks {
		if magnitude := t.removeSign(rank); magnitude < limit {
			maxMagnitude = max(maxMagnitude, magnitude)
		}
	}
	_, maxExponent := t.splitMagnitude(maxMagnitude)
	exponent = max(int(maxExponent)+t.precision-(t.countDigits(1<<61)-1), 0)
	points = a.allocate(len(ranks))
	if t.isBinary {
		convertFloatRanks(points, ranks, t.precision, exponent)
		return points, exponent
	}
	for index, rank := range ranks {
		mantissa, ownExponent := splitDecimal(t.removeSign(rank), t.precision)
		points[index] = numberType{}.applySign(shiftDecimal(mantissa, int(ownExponent)-exponent), rank>>63)
	}
	return points, exponent
}

// convertFloatRanks is the loop of convertToFixedPoint for radix 2.
func convertFloatRanks(points, ranks []int64, precision, exponent int) {
	points = points[:len(ranks)]
	fractionBits := uint(precision-1) & 63
	for index, rank := range ranks {
		signMask := rank >> 63
		ownExponent := max((rank^signMask)>>fractionBits, 1) - 1
		mantissa := uint64(rank ^ signMask - ownExponent<<fractionBits)
		// The mantissa is aligned to the left first. A number that is too large for 64 bits becomes 0.
		point := mantissa << (^fractionBits & 63) >> uint64(int64(64-precision+exponent)-ownExponent)
		points[index] = int64(point) ^ signMask - signMask
	}
}

// gridFit is an estimate of a grid, which improves as it is given points farther from its origin.
type gridFit struct {
	origin int64
	step   float64
	// span is the number of steps over which step was measured.
	span float64
}

// findGrid looks for a grid through the first gridWindowSize points.
func findGrid(points []int64, t numberType) (gridFit, bool) {
	var windowBuffer, gapBuffer [gridWindowSize]int64
	window := windowBuffer[:copy(windowBuffer[:], points)]
	slices.Sort(window)
	window = slices.Compact(window)
	if len(window) < 4 {
		return gridFit{}, false
	}
	gaps := gapBuffer[:len(window)-1]
	for index := range gaps {
		gaps[index] = window[index+1] - window[index]
		if gaps[index] < minStepRatio {
			return gridFit{}, false
		}
	}
	slices.Sort(gaps)

	// The points were rounded to their own precision, and perhaps to float32 before that.
	magnitude := max(getMagnitude(window[0]), getMagnitude(window[len(window)-1]))
	unit := float64(t.getUnit(magnitude))
	for _, tolerance := range []float64{unit + float64(magnitude)*0x1p-51, unit + float64(magnitude)*0x1p-22} {
		if step := findCommonStep(gaps, tolerance); step > 0 {
			fit := gridFit{origin: window[0], step: step}
			if fit.countMatches(slices.All(window)) == len(window) {
				return fit, true
			}
		}
	}
	return gridFit{}, false
}

// minStepRatio is the least ratio of a grid's step to its uncertainty.
const minStepRatio = 5

// findCommonStep is Euclid's algorithm for ascending gaps that are each wrong by at most tolerance.
// It returns 0 if they have no common divisor that is clearly above its own error bound.
func findCommonStep(gaps []int64, tolerance float64) float64 {
	step, stepError := float64(gaps[0]), tolerance
	for _, gap := range gaps {
		dividend, dividendError := float64(gap), tolerance
		for {
			if step < minStepRatio*max(stepError, tolerance) {
				return 0
			}
			quotient := math.RoundToEven(dividend / step)
			remainder, remainderError := math.Abs(dividend-quotient*step), dividendError+quotient*stepError
			if remainder <= remainderError {
				break
			}
			dividend, dividendError = step, stepError
			step, stepError = remainder, remainderError
		}
		stepCount := math.RoundToEven(float64(gap) / step)
		step, stepError = float64(gap)/stepCount, tolerance/stepCount
	}
	return step
}

// addPoint returns the multiplier of the grid point nearest to point, and whether the two are close.
func (f *gridFit) addPoint(point int64) (int64, bool) {
	offset := float64(point - f.origin)
	multiplier := math.RoundToEven(offset / f.step)
	isClose := math.Abs(offset-multiplier*f.step) < f.step/4
	if isClose && math.Abs(multiplier) > f.span {
		f.step, f.span = offset/multiplier, math.Abs(multiplier)
	}
	return int64(multiplier), isClose
}

// countMatches adds points until one is not on the grid, and returns how many were.
func (f *gridFit) countMatches(points iter.Seq2[int, int64]) int {
	count := 0
	for _, point := range points {
		if _, isClose := f.addPoint(point); !isClose {
			break
		}
		count++
	}
	return count
}

// assignMultipliers fills multipliers, and reports whether most points are on the grid. It works
// outwards from the middle, where the grid was found.
func (f *gridFit) assignMultipliers(multipliers, points []int64) bool {
	middle := len(points) / 2
	missCount := 0
	nearest, nearestMagnitude := middle, uint64(math.MaxUint64)
	for order := range points {
		row := middle + order
		if row >= len(points) {
			row = len(points) - 1 - order
		}
		var isClose bool
		multipliers[row], isClose = f.addPoint(points[row])
		if !isClose {
			missCount++
			if missCount > len(points)/8 {
				return false
			}
		} else if magnitude := getMagnitude(points[row]); magnitude < nearestMagnitude {
			nearest, nearestMagnitude = row, magnitude
		}
	}

	// The point nearest to zero has the least rounding error, so it becomes the origin.
	f.origin = points[nearest]
	originMultiplier := multipliers[nearest]
	for row := range multipliers {
		multipliers[row] -= originMultiplier
	}
	return true
}

// assignUniformMultipliers rounds all points to the precision of the largest one.
func assignUniformMultipliers(multipliers, points []int64, t numberType) gridFit {
	// Multipliers of this size leave room for a predictor's weights.
	const maxMultiplierBits = 46
	magnitude := max(getMagnitude(slices.Min(points)), getMagnitude(slices.Max(points)))
	step := float64(max(t.getUnit(magnitude), t.shiftDigits(1, t.countDigits(magnitude>>maxMultiplierBits))))
	for row, point := range points {
		multipliers[row] = int64(math.RoundToEven(float64(point) / step))
	}
	return gridFit{step: step}
}
