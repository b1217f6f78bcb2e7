package columnar

import (
	"math"
	"math/bits"
)

// planScaled is planSignal after dividing out the greatest common divisor of the differences.
func (e *encoder) planScaled(values []int64, references []reference) *plan {
	var divisor uint64
	for index := 1; index < len(values) && divisor != 1; index++ {
		divisor = computeCommonDivisor(uint64(max(values[index], values[0])-min(values[index], values[0])), divisor)
	}
	factor := int64(divisor)
	if factor < 2 || len(values) < 4 {
		return e.planSignal(values, references)
	}
	quotients := e.allocate(len(values))
	for index, value := range values {
		quotients[index] = value / factor
		if value%factor < 0 {
			quotients[index]--
		}
	}
	parameters := []uint64{encodeZigzag(values[0] - quotients[0]*factor), encodeZigzag(factor)}
	return newPlan(methodScaled, parameters, e.planSignal(quotients, references))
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
	shift := uint(g.shift) & 63
	for row, multiplier := range multipliers {
		high, low := bits.Mul64(uint64(multiplier), uint64(g.step))
		high -= uint64(multiplier >> 63 & g.step) // This makes the product signed.
		point := g.origin + int64(high<<1<<(63-shift)|low>>shift) + int64(low<<1>>shift&1)
		ranks[row] = t.applySign(t.joinMagnitude(getMagnitude(point), g.exponent), point>>63)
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
