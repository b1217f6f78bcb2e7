package columnar

import (
	"math"
	"math/bits"
)

// planScaled divides out the greatest common divisor of the differences, and plans the quotients as a signal.
func (e *encoder) planScaled(values []int64, references []reference) *plan {
	if len(values) < 4 {
		return e.planSignal(values, references)
	}
	divisor := findCommonDivisor(values)
	factor := int64(divisor.value)
	if factor < 2 {
		return e.planSignal(values, references)
	}
	offset := values[0] % factor
	offset += offset >> 63 & factor
	quotients := e.allocate(len(values))[:len(values)]
	shift := divisor.shift & 63
	for index, value := range values {
		quotients[index] = (value>>shift - offset>>shift) * int64(divisor.inverse)
	}
	parameters := []uint64{encodeZigzag(offset), encodeZigzag(factor)}
	return newPlan(methodScaled, parameters, e.planSignal(quotients, references))
}

// exactDivisor divides multiples of value by a shift and a multiplication.
type exactDivisor struct {
	value uint64
	// value>>shift is odd, and its product with inverse is 1 modulo 2^64.
	shift                int
	inverse, maxQuotient uint64
}

func newExactDivisor(value uint64) exactDivisor {
	shift := bits.TrailingZeros64(value)
	inverse := value >> shift
	for range 5 { // Each step of Newton's method doubles the number of correct bits, from 3.
		inverse *= 2 - value>>shift*inverse
	}
	return exactDivisor{value, shift, inverse, math.MaxUint64 / value}
}

// findCommonDivisor returns the greatest common divisor of the differences, or 0 if all values are equal.
func findCommonDivisor(values []int64) exactDivisor {
	divisor := exactDivisor{inverse: 1}
	for first := values[0]; divisor.value != 1; {
		index, difference := divisor.findNonMultiple(values, first)
		if difference == 0 {
			break
		}
		divisor, values = newExactDivisor(computeCommonDivisor(difference, divisor.value)), values[index:]
	}
	return divisor
}

// findNonMultiple returns the first absolute difference from origin that d does not divide, or 0.
//
//go:noinline
func (d exactDivisor) findNonMultiple(values []int64, origin int64) (index int, difference uint64) {
	for index, value := range values {
		difference := uint64(max(value, origin) - min(value, origin))
		if bits.RotateLeft64(difference*d.inverse, -d.shift) > d.maxQuotient {
			return index, difference
		}
	}
	return 0, 0
}

func computeCommonDivisor(first, second uint64) uint64 {
	for second != 0 {
		first, second = second, first%second
	}
	return first
}

func (d *decoder) readScaled(values []int64, depth int) {
	offset := d.readInteger()
	factor := d.readInteger()
	d.readSequence(values, depth+1)
	for index, quotient := range values {
		values[index] = offset + factor*quotient
	}
}

// grid is the set of numbers (origin + multiplier × step / 2^shift) × radix^exponent. Readings of an
// analog-to-digital converter lie close to one, whatever unit they were converted to.
type grid struct {
	origin, step    int64
	shift, exponent int
}

// maxGridExponent is above the exponent of every float64.
const maxGridExponent = 2047

// approximateRanks sets ranks to the rank of each multiplier's grid point.
func (g grid) approximateRanks(ranks, multipliers []int64, t numberType) {
	g.computePoints(ranks, multipliers)
	t.convertFromFixedPoint(ranks, g.exponent)
}

//go:noinline
func (g grid) computePoints(points, multipliers []int64) {
	points = points[:len(multipliers)]
	shift := uint(g.shift) & 63
	half := uint64(1) << shift >> 1
	for row, multiplier := range multipliers {
		high, low := bits.Mul64(uint64(multiplier), uint64(g.step))
		low, carry := bits.Add64(low, half, 0)
		high, _ = bits.Add64(high, 0, carry)
		high -= uint64(multiplier >> 63 & g.step) // This makes the product signed.
		points[row] = g.origin + int64(high<<1<<(^shift&63)|low>>shift)
	}
}

// convertFromFixedPoint replaces each of points, in units of radix^exponent, with its rank.
func (t numberType) convertFromFixedPoint(points []int64, exponent int) {
	if t.isBinary && exponent >= t.precision {
		// No rank is subnormal, so every mantissa has exactly t.precision bits.
		fractionBits := uint(t.precision-1) & 63
		for row, point := range points {
			if magnitude := getMagnitude(point); magnitude != 0 {
				length := bits.Len64(magnitude)
				mantissa := magnitude << (-length & 63) >> (^fractionBits & 63)
				points[row] = (int64(exponent-t.precision+length)<<fractionBits + int64(mantissa)) ^ point>>63
			}
		}
		return
	}
	if t == (numberType{}) {
		return
	}
	for row, point := range points {
		points[row] = t.applySign(t.joinMagnitude(getMagnitude(point), exponent), point>>63)
	}
}

// planQuantized stores each value as the multiplier of the nearest point of a grid, and a
// correction. It returns nil if it finds no grid.
func (e *encoder) planQuantized(values []int64, references []reference) *plan {
	if len(values) < minModelLength {
		return nil
	}
	columnType := e.getColumn().numberType
	points, exponent := e.convertToFixedPoint(values, columnType)
	fit, isFound := findGrid(points[max(len(points)-gridWindowSize, 0)/2:], columnType)
	if !isFound && columnType.precision == 0 {
		return nil
	}
	multipliers := e.allocate(len(values))
	if !isFound || !fit.assignMultipliers(multipliers, points) {
		if columnType.precision == 0 {
			return nil
		}
		// Ranks are not linear in the numbers that they stand for, so even an arbitrary grid helps prediction.
		fit = assignUniformMultipliers(multipliers, points, columnType)
	}

	_, stepBits := math.Frexp(fit.step)
	shift := min(max(62-stepBits, 0), bits.Len64(uint64(fit.span))+4)
	g := grid{origin: fit.origin, step: int64(math.Ldexp(fit.step, shift)), shift: shift, exponent: exponent}
	if g.step <= 0 {
		return nil
	}
	corrections := e.allocate(len(values))
	g.approximateRanks(corrections, multipliers, columnType)
	for row, rank := range corrections {
		corrections[row] = values[row] - rank
	}
	parameters := []uint64{encodeZigzag(g.origin), encodeZigzag(g.step), uint64(g.shift), uint64(g.exponent)}
	result := newPlan(methodQuantized, parameters,
		e.planSignal(multipliers, references), e.planResiduals(corrections, 0))
	result.values = multipliers
	return result
}

func (d *decoder) readQuantized(values, multipliers []int64, depth int) {
	var g grid
	g.origin = d.readInteger()
	g.step = d.readInteger()
	g.shift = d.readBounded(0, 63)
	g.exponent = d.readBounded(0, maxGridExponent)
	d.readSequence(multipliers, depth+1)
	corrections := d.readNewSequence(len(values), depth+1)
	if !d.require(g.step > 0) {
		return
	}
	g.approximateRanks(values, multipliers, d.getColumn().numberType)
	for row, correction := range corrections {
		values[row] += correction
	}
}
