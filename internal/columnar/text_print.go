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
	// styleNotation is the mask of the fields that describe the exponent.
	styleNotation style = 1<<25 - 1<<exponentDigitsShift
)

func (s style) getField(shift, bitCount int) int { return int(s >> shift & (1<<bitCount - 1)) }

const (
	// blockSize is the number of bytes that copyBlocks moves at a time.
	blockSize = 16
	// maxDigitCount limits the digits before the decimal point, and those after it.
	maxDigitCount = 32
	// numberBufferSize is more than formatNumber writes for any style.
	numberBufferSize = 256 + 8
	// digitsEnd is the offset in numberPrinter.digits after the last digit of the mantissa.
	digitsEnd = 96
)

// copyBlocks copies length bytes, and up to blockSize more, which callers overwrite afterwards. That is
// faster than a copy of variable length.
func copyBlocks(output []byte, outputOffset uint32, source []byte, sourceOffset, length uint32) {
	to, from := uint(outputOffset), uint(sourceOffset)
	for {
		block := [blockSize]byte(source[from : from+blockSize : from+blockSize])
		*(*[blockSize]byte)(output[to : to+blockSize : to+blockSize]) = block
		if length <= blockSize {
			return
		}
		to, from, length = to+blockSize, from+blockSize, length-blockSize
	}
}

type numberBuffer [numberBufferSize]byte

// storeWord writes 8 bytes at an offset below 256.
func (b *numberBuffer) storeWord(offset int, word uint64) {
	binary.LittleEndian.PutUint64(b[offset&0xff:], word)
}

type numberPrinter struct {
	// output has numberBufferSize more bytes than the numbers may take. position of them are used.
	output   []byte
	position int
	// digits holds the digits of a mantissa, with the digit 0 in all other bytes.
	digits       [digitsEnd + 2*maxDigitCount]byte
	decimalPoint byte
}

func newNumberPrinter(output []byte, decimalPoint byte) numberPrinter {
	printer := numberPrinter{output: output, decimalPoint: decimalPoint}
	fillSlice(printer.digits[:], '0')
	return printer
}

// printColumn appends the text of each rank to p.output, and replaces its style with the span of that
// text. It reports false if a number is malformed or p.output is full.
func (p *numberPrinter) printColumn(ranks, styles []int64, t numberType, scale int) bool {
	styles = styles[:len(ranks)]
	for row := 0; row < len(ranks); {
		rank, rowStyle := ranks[row], styles[row]
		mantissa, exponent := splitDecimal(t.removeSign(rank), t.precision)
		if exponent > 255 || p.position+numberBufferSize > len(p.output) {
			return false
		}
		output := (*numberBuffer)(p.output[p.position : p.position+numberBufferSize : p.position+numberBufferSize])
		length := p.formatNumber(output, rank < 0, mantissa, scale+int(exponent), style(rowStyle))
		if length == 0 {
			return false
		}
		span := int64(p.position<<spanLengthBits + length)
		p.position += length
		styles[row] = span
		for row++; row < len(ranks) && ranks[row] == rank && styles[row] == rowStyle; row++ {
			styles[row] = span
		}
	}
	return true
}

const asciiZeros, asciiSpaces = 0x3030303030303030, 0x2020202020202020

// convertEightDigits returns the digits of a value below 10^8, the first in the lowest byte.
// It splits the value into 2, 4 and then 8 lanes, dividing all lanes with one multiplication.
func convertEightDigits(value uint64) uint64 {
	lanes := value/10000 | value%10000<<32
	hundreds := lanes * 10486 >> 20 & 0x0000007f0000007f
	lanes = hundreds | (lanes-100*hundreds)<<16
	tens := lanes * 103 >> 10 & 0x000f000f000f000f
	return tens | (lanes-10*tens)<<8
}

func (p *numberPrinter) setMantissa(mantissa uint64) {
	var high, middle uint64
	if mantissa >= 1e8 {
		if mantissa >= 1e16 {
			high = convertEightDigits(mantissa / 1e16)
		}
		middle = convertEightDigits(mantissa / 1e8 % 1e8)
		mantissa %= 1e8
	}
	binary.LittleEndian.PutUint64(p.digits[digitsEnd-24:], high|asciiZeros)
	binary.LittleEndian.PutUint64(p.digits[digitsEnd-16:], middle|asciiZeros)
	binary.LittleEndian.PutUint64(p.digits[digitsEnd-8:], convertEightDigits(mantissa)|asciiZeros)
}

// formatNumber prints ±mantissa × 10^scale, and returns its length, or 0 if it has no digits or too many.
func (p *numberPrinter) formatNumber(output *numberBuffer, isNegative bool, mantissa uint64, scale int, s style) int {
	minIntegerDigits, minFractionDigits := s.getField(integerDigitsShift, 5), s.getField(fractionDigitsShift, 5)
	if uint(-scale) > 8 || mantissa >= powersOfTen[8-scale] || minIntegerDigits > 8 || minFractionDigits > 8 ||
		s.getField(exponentDigitsShift, 2) > 0 {
		return p.formatDecimal(output, isNegative, mantissa, scale, s)
	}

	// Most numbers have no exponent, and at most 8 digits on each side of the point, which fit in a register.
	var integer, fraction uint64
	if mantissa < 1e8 && scale > -8 {
		digits := convertEightDigits(mantissa)
		integer = digits << (8 * -scale & 63)
		fraction = bits.RotateLeft64(digits, 8*-scale) ^ integer
	} else {
		integer = convertEightDigits(mantissa / powersOfTen[-scale])
		fraction = convertEightDigits(mantissa % powersOfTen[-scale] * powersOfTen[8+scale])
	}
	integerDigits := max(8-bits.TrailingZeros64(integer)>>3, minIntegerDigits)
	fractionDigits := max((bits.Len64(fraction)+7)>>3, minFractionDigits)
	length := integerDigits + fractionDigits + min(fractionDigits, 1)
	if length == 0 {
		return 0
	}
	output[0] = '-'
	position := convertBool(isNegative)
	if s>>paddingShift != 0 { // The style has more than digit counts.
		position = formatPrefix(output, isNegative, length, s)
	}
	output.storeWord(position, integer>>(-8*integerDigits&63)|asciiZeros)
	output[(position+integerDigits)&0xff] = p.decimalPoint
	output.storeWord(position+integerDigits+1, fraction|asciiZeros)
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
		output.storeWord(offset, asciiSpaces)
	}
	output[spaceCount] = getSignCharacter(isNegative)
	return spaceCount + signLength
}

// formatDecimal prints any number in any style. It is the general case of formatNumber.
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
	if point < maxDigitCount {
		return 0
	}
	integerDigits := max(point-first, s.getField(integerDigitsShift, 5))
	minEnd := point + s.getField(fractionDigitsShift, 5)
	end := max(digitsEnd, minEnd)
	for end > minEnd && p.digits[end-1] == '0' {
		end--
	}
	fractionDigits := end - point
	if integerDigits > maxDigitCount || fractionDigits > maxDigitCount || integerDigits+fractionDigits == 0 {
		return 0
	}

	// Print the padding, the sign, the digits and the exponent. Each part overwrites the excess of the last.
	fractionLength := fractionDigits + min(fractionDigits, 1)
	exponentLength := 0
	if exponentDigits > 0 {
		exponentLength = 1 + convertBool(exponent < 0 || s&styleExponentPlus != 0) + exponentDigits
	}
	position := formatPrefix(output, isNegative, integerDigits+fractionLength+exponentLength, s)
	copyBlocks(output[:], uint32(position), p.digits[:], uint32(point-integerDigits), uint32(integerDigits))
	position += integerDigits
	output[position] = p.decimalPoint
	copyBlocks(output[:], uint32(position+1), p.digits[:], uint32(point), uint32(fractionDigits))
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
