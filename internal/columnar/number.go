package columnar

import "math/bits"

// numberType maps numbers of the form ±mantissa × radix^exponent, whose mantissa has at most
// precision digits and whose exponent is not negative, to consecutive integers called ranks. For
// radix 2, the rank of a positive number is its IEEE 754 bit pattern.
type numberType struct {
	// isBinary selects radix 2 instead of 10.
	isBinary bool
	// hasNegativeZero reserves the rank -1 for negative zero.
	hasNegativeZero bool
	// precision is 0 for plain integers, whose magnitude is their rank.
	precision int
}

// maxPrecision is the greatest number of significant digits of a decimal number.
const maxPrecision = 17

var powersOfTen = [20]uint64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19,
}

// countDecimalDigits returns 0 for 0.
func countDecimalDigits(value uint64) int {
	count := bits.Len64(value) * 1233 >> 12 // 1233/4096 approximates log10(2).
	if value >= powersOfTen[count] {
		count++
	}
	return count
}

func getMagnitude(value int64) uint64 { return uint64((value ^ value>>63) - value>>63) }

// applySign returns the rank of a number from that of its absolute value. signMask is -1 or 0.
func (t numberType) applySign(magnitude uint64, signMask int64) int64 {
	if t.hasNegativeZero {
		return int64(magnitude) ^ signMask
	}
	return int64(magnitude) ^ signMask - signMask
}

// removeSign is the inverse of applySign.
func (t numberType) removeSign(rank int64) uint64 { return uint64(t.applySign(uint64(rank), rank>>63)) }

// joinMagnitude returns the rank of mantissa × radix^exponent, truncated to t.precision digits.
func (t numberType) joinMagnitude(mantissa uint64, exponent int) uint64 {
	if t.precision == 0 || mantissa == 0 {
		return mantissa
	}
	if t.isBinary {
		shift := min(t.precision-bits.Len64(mantissa), exponent)
		return uint64(exponent-shift)<<(t.precision-1) + shiftBinary(mantissa, shift)
	}
	shift := min(t.precision-countDecimalDigits(mantissa), exponent)
	return uint64(exponent-shift)*9*powersOfTen[t.precision-1] + shiftDecimal(mantissa, shift)
}

// splitMagnitude is the inverse of joinMagnitude. It returns the least possible exponent.
func (t numberType) splitMagnitude(rank uint64) (mantissa, exponent uint64) {
	if t.isBinary {
		exponent = max(rank>>(t.precision-1), 1) - 1
		return rank - exponent<<(t.precision-1), exponent
	}
	return splitDecimal(rank, t.precision)
}

func splitDecimal(rank uint64, precision int) (mantissa, exponent uint64) {
	if precision == 0 {
		return rank, 0
	}
	leastMantissa := powersOfTen[precision-1]
	exponent = (max(rank, leastMantissa) - leastMantissa) / (9 * leastMantissa)
	return rank - exponent*9*leastMantissa, exponent
}

// shiftBinary returns value × 2^shift, rounded down.
func shiftBinary(value uint64, shift int) uint64 {
	return value << uint(max(shift, 0)) >> uint(max(-shift, 0))
}

// shiftDecimal returns value × 10^shift, rounded down. Shifts beyond ±19 count as ±19.
func shiftDecimal(value uint64, shift int) uint64 {
	if shift < 0 {
		return value / powersOfTen[min(-shift, 19)]
	}
	return value * powersOfTen[min(shift, 19)]
}

// countDigits returns the number of digits of value in the radix of t.
func (t numberType) countDigits(value uint64) int {
	if t.isBinary {
		return bits.Len64(value)
	}
	return countDecimalDigits(value)
}

// shiftDigits returns value × radix^shift, rounded down.
func (t numberType) shiftDigits(value uint64, shift int) uint64 {
	if t.isBinary {
		return shiftBinary(value, shift)
	}
	return shiftDecimal(value, shift)
}

// getUnit returns the distance between neighboring numbers at a fixed-point magnitude.
func (t numberType) getUnit(magnitude uint64) uint64 {
	if t.precision == 0 {
		return 1
	}
	return t.shiftDigits(1, max(t.countDigits(magnitude)-t.precision, 0))
}
