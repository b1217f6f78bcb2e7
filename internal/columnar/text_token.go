package columnar

import (
	"encoding/binary"
	"math/bits"
)

const (
	classDigit = 1 << iota
	classLetter
	classDelimiter
	// classControl marks the bytes that text does not contain.
	classControl
)

var characterClasses = func() (classes [256]uint8) {
	for character := range classes {
		switch {
		case character >= '0' && character <= '9':
			classes[character] = classDigit
		case character|0x20 >= 'a' && character|0x20 <= 'z':
			classes[character] = classLetter
		case character == ',' || character == ';' || character == '\t' || character == '|':
			classes[character] = classDelimiter
		case character < ' ' && character != '\n' && character != '\r' || character >= 0xf8:
			classes[character] = classControl
		}
	}
	return classes
}()

// getByte returns data[index], or 0 outside data.
func getByte(data []byte, index int) byte {
	if uint(index) < uint(len(data)) {
		return data[index]
	}
	return 0
}

func isDigit(character byte) bool { return character-'0' < 10 }

func isAlphanumeric(character byte) bool {
	return characterClasses[character]&(classDigit|classLetter) != 0
}

// These limits keep the ranks of any column within 63 bits. Text beyond them is parsed as several numbers.
const (
	maxFractionDigits = 24
	maxExponent       = 45
	maxSpaceCount     = 24
)

// token is a number in a text, with the spaces before it. Its value is ±mantissa × 10^exponent.
type token struct {
	mantissa uint64
	// notation holds the exponent fields of the token's style.
	notation       style
	exponent       int8
	sign           byte
	spaceCount     uint8
	length         uint8
	integerDigits  uint8
	fractionDigits uint8
	// digitCount is the number of significant digits.
	digitCount     uint8
	hasLeadingZero bool
}

// parse reads the token at data[start:], and returns its end, or start if there is none.
func (t *token) parse(data []byte, start int, decimalPoint byte) int {
	position := start
	for getByte(data, position) == ' ' && position-start < maxSpaceCount {
		position++
	}
	*t = token{spaceCount: uint8(position - start)}
	first := getByte(data, position)
	hasSign := convertBool((first-'+')&^2 == 0) // '-' is '+' plus 2.
	t.sign = first * byte(hasSign)
	position += hasSign

	mantissa, end := parseDigits(data, position, 0, maxPrecision)
	t.integerDigits = uint8(end - position)
	t.hasLeadingZero = getByte(data, position) == '0'
	if getByte(data, end) == decimalPoint {
		fractionEnd := end + 1
		if mantissa < 1e9 && fractionEnd+8 <= len(data) {
			digits, count := parseEightDigits(binary.LittleEndian.Uint64(data[fractionEnd : fractionEnd+8]))
			mantissa = mantissa*powersOfTen[count] + digits
			fractionEnd += count
		}
		mantissa, fractionEnd = parseDigits(data, fractionEnd, mantissa, end+1+maxFractionDigits-fractionEnd)
		if fractionEnd > end+1 {
			t.fractionDigits = uint8(fractionEnd - end - 1)
			end = fractionEnd
		}
	}
	if end == position {
		return start
	}
	t.mantissa = mantissa
	t.digitCount = uint8(countDecimalDigits(mantissa))
	t.exponent = -int8(t.fractionDigits)
	if getByte(data, end)|0x20 == 'e' {
		end = t.parseExponent(data, end)
	}
	t.length = uint8(end - start)
	return end
}

// parseDigits appends up to maxCount digits at data[start:] to mantissa, while that has fewer than
// maxPrecision digits.
func parseDigits(data []byte, start int, mantissa uint64, maxCount int) (result uint64, end int) {
	data = data[:min(len(data), start+maxCount)]
	for end = start; end < len(data) && isDigit(data[end]) && mantissa < 1e16; end++ {
		mantissa = 10*mantissa + uint64(data[end]-'0')
	}
	return mantissa, end
}

// parseEightDigits returns the value and the number of the digits in the lowest bytes of word.
func parseEightDigits(word uint64) (value uint64, count int) {
	word ^= asciiZeros
	count = bits.TrailingZeros64((word+0x0606060606060606|word)&0xf0f0f0f0f0f0f0f0) / 8
	word <<= uint(64 - 8*count)
	word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
	word = (word*100 + word>>16) & 0x0000ffff0000ffff
	return (word*10000 + word>>32) & 0xffffffff, count
}

// parseExponent reads the exponent whose letter is at data[start], and returns its end, or start if
// no style reproduces it.
func (t *token) parseExponent(data []byte, start int) int {
	sign := getByte(data, start+1)
	digitStart := start + 1 + convertBool(sign == '+' || sign == '-')
	exponent, end := parseDigits(data, digitStart, 0, 3)
	leadingDigits := 1
	if t.mantissa != 0 {
		leadingDigits = int(t.digitCount) - int(t.fractionDigits)
	}
	if end == digitStart || exponent > maxExponent || leadingDigits < 0 || leadingDigits > 3 ||
		t.mantissa == 0 && exponent != 0 || sign == '-' && exponent == 0 {
		return start
	}
	t.notation = style(end-digitStart)<<exponentDigitsShift | style(leadingDigits)<<leadingDigitsShift
	if data[start] == 'E' {
		t.notation |= styleUppercase
	}
	if digitStart > start+1 {
		t.notation |= styleExponentPlus
	}
	if sign == '-' {
		exponent = -exponent
	}
	t.exponent += int8(exponent)
	return end
}
