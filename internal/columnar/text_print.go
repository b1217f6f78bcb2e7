package columnar

import (
	"encoding/binary"
	"math/bits"
)

// style describes how a number is printed. It is a set of bit fields.
type style uint32

const (
	// The least number of digits after and before the decimal point take 5 bits each.
	fractionDigitsShift = 0
	integerDigitsShift  = 5
	// The padding, of 7 bits, is the number of leading spaces, or with styleAligned the total width.
	paddingShift       = 10
	styleAligned style = 1 << 17
	// stylePlus prints a plus sign before numbers that are not negative.
	stylePlus style = 1 << 18
	// The number of digits of the exponent takes 2 bits. It is 0 if no exponent is printed.
	exponentDigitsShift = 19
	// The number of significant digits before the decimal point, of 2 bits, determines the exponent.
	leadingDigitsShift       = 21
	styleUppercase     style = 1 << 23
	styleExponentPlus  style = 1 << 24
)

func (s style) getField(shift, bitCount int) int { return int(s >> shift & (1<<bitCount - 1)) }

const (
	// blockSize is the number of bytes that copyBlock moves, and limits each run of digits.
	blockSize = 32
	// numberBufferSize is more than formatNumber writes for any style.
	numberBufferSize = 256
	// digitsEnd is the offset in numberPrinter.digits after the last digit of the mantissa.
	digitsEnd = 96
)

// copyBlock is faster than a copy of variable length. Callers overwrite the excess afterwards.
func copyBlock(destination, source []byte) {
	low, high := [blockSize / 2]byte(source), [blockSize / 2]byte(source[blockSize/2:blockSize])
	*(*[blockSize / 2]byte)(destination), *(*[blockSize / 2]byte)(destination[blockSize/2 : blockSize]) = low, high
}

type numberBuffer [numberBufferSize]byte

type numberPrinter struct {
	// digits holds the digits of a mantissa, with the digit 0 in all other bytes.
	digits       [digitsEnd + 2*blockSize]byte
	decimalPoint byte
}

const asciiZeros = 0x3030303030303030

// convertEightDigits returns the ASCII digits of a value below 10^8, the first in the lowest byte.
// It splits the value into 2, 4 and then 8 lanes, dividing all lanes with one multiplication.
func convertEightDigits(value uint64) uint64 {
	lanes := value/10000 | value%10000<<32
	hundreds := lanes * 10486 >> 20 & 0x0000007f0000007f
	lanes = hundreds | (lanes-100*hundreds)<<16
	tens := lanes * 103 >> 10 & 0x000f000f000f000f
	return tens | (lanes-10*tens)<<8 | asciiZeros
}

func (p *numberPrinter) setMantissa(mantissa uint64) {
	high, middle := uint64(asciiZeros), uint64(asciiZeros)
	if mantissa >= 1e8 {
		if mantissa >= 1e16 {
			high = convertEightDigits(mantissa / 1e16)
		}
		middle = convertEightDigits(mantissa / 1e8 % 1e8)
		mantissa %= 1e8
	}
	binary.LittleEndian.PutUint64(p.digits[digitsEnd-24:], high)
	binary.LittleEndian.PutUint64(p.digits[digitsEnd-16:], middle)
	binary.LittleEndian.PutUint64(p.digits[digitsEnd-8:], convertEightDigits(mantissa))
}

// formatNumber prints the number with the given rank, and returns its length, or 0 if it has no
// digits or too many.
func (p *numberPrinter) formatNumber(output *numberBuffer, rank int64, s style, c *columnCursor) int {
	mantissa, rankExponent := c.splitMagnitude(c.removeSign(rank))
	if rankExponent > 255 {
		return 0
	}
	scale := c.scale + int(rankExponent)
	minIntegerDigits, minFractionDigits := s.getField(integerDigitsShift, 5), s.getField(fractionDigitsShift, 5)
	point := 8 + scale
	if mantissa >= 1e8 || point < max(minIntegerDigits, 1) || -scale < minFractionDigits ||
		s.getField(exponentDigitsShift, 2) > 0 {
		return p.formatDecimal(output, rank < 0, mantissa, scale, s)
	}

	// Most numbers have at most 8 digits and no exponent, and are faster to print from one register.
	digits := convertEightDigits(mantissa)
	integerDigits := max(point-bits.TrailingZeros64(digits^asciiZeros)/8, minIntegerDigits)
	fractionDigits := max(-scale-bits.LeadingZeros64(digits^asciiZeros)/8, minFractionDigits)
	length := integerDigits + fractionDigits + min(fractionDigits, 1)
	if length == 0 {
		return 0
	}
	output[0] = '-'
	position := convertBool(rank < 0)
	if s>>paddingShift != 0 { // The style has more than digit counts.
		position = formatPrefix(output, rank < 0, length, s)
	}
	binary.LittleEndian.PutUint64(output[position:], digits>>(8*(point-integerDigits)&63))
	binary.LittleEndian.PutUint64(output[position+integerDigits:], digits>>(8*point&63)<<8|uint64(p.decimalPoint))
	return position + length
}

// formatPrefix prints the padding and the sign of a number of unsignedLength bytes, and returns their length.
func formatPrefix(output *numberBuffer, isNegative bool, unsignedLength int, s style) int {
	signLength := convertBool(isNegative) | int(s&stylePlus/stylePlus)
	spaceCount := s.getField(paddingShift, 7)
	if s&styleAligned != 0 {
		spaceCount = max(spaceCount-signLength-unsignedLength, 0)
	}
	for offset := 0; offset < spaceCount; offset += 8 {
		binary.LittleEndian.PutUint64(output[offset:], 0x2020202020202020)
	}
	output[spaceCount] = getSignCharacter(isNegative)
	return spaceCount + signLength
}

// formatDecimal prints ±mantissa × 10^scale.
func (p *numberPrinter) formatDecimal(
	output *numberBuffer, isNegative bool, mantissa uint64, scale int, s style,
) int {
	// Locate the first digit, the decimal point and the last digit in p.digits.
	p.setMantissa(mantissa)
	first := digitsEnd - countDecimalDigits(mantissa)
	point := digitsEnd + scale
	exponent, exponentDigits := 0, s.getField(exponentDigitsShift, 2)
	if mantissa == 0 {
		point = digitsEnd
	} else if exponentDigits > 0 {
		exponent = point - first - s.getField(leadingDigitsShift, 2)
		point -= exponent
	}
	if point < blockSize {
		return 0
	}
	integerDigits := max(point-first, s.getField(integerDigitsShift, 5))
	minEnd := point + s.getField(fractionDigitsShift, 5)
	end := max(digitsEnd, minEnd)
	for end > minEnd && p.digits[end-1] == '0' {
		end--
	}
	fractionDigits := end - point
	if integerDigits > blockSize || fractionDigits > blockSize || integerDigits+fractionDigits == 0 {
		return 0
	}

	// Print the padding, the sign, the digits and the exponent. Each part overwrites the excess of the last.
	fractionLength := fractionDigits + min(fractionDigits, 1)
	exponentLength := 0
	if exponentDigits > 0 {
		exponentLength = 1 + convertBool(exponent < 0 || s&styleExponentPlus != 0) + exponentDigits
	}
	position := formatPrefix(output, isNegative, integerDigits+fractionLength+exponentLength, s)
	copyBlock(output[position:], p.digits[point-integerDigits:])
	position += integerDigits
	output[position] = p.decimalPoint
	copyBlock(output[position+1:], p.digits[point:])
	position += fractionLength
	if exponentDigits > 0 {
		formatExponent(output[position:][:exponentLength], exponent, s)
	}
	return position + exponentLength
}

func getSignCharacter(isNegative bool) byte { return '+' + 2*byte(convertBool(isNegative)) }

// formatExponent fills output with the letter, the sign if there is room for it, and the last digits.
func formatExponent(output []byte, exponent int, s style) {
	output[0] = 'e'
	if s&styleUppercase != 0 {
		output[0] = 'E'
	}
	output[1] = getSignCharacter(exponent < 0)
	magnitude := getMagnitude(int64(exponent))
	for index := range s.getField(exponentDigitsShift, 2) {
		output[len(output)-1-index] = '0' + byte(magnitude%10)
		magnitude /= 10
	}
}
