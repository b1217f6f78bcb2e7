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
	shape
}

// shape holds the other attributes of a token, in one word so that tokens are fast to compare. Its
// low half is a style that prints the token, with its exact digit counts and number of spaces.
type shape uint64

const (
	// The token's exponent and its length take 8 bits each.
	shapeExponentShift       = 32
	shapeLengthShift         = 40
	shapeNegative      shape = 1 << 48
	// shapeIrregular is set if the integer part is empty, or padded with zeros.
	shapeIrregular shape = 1 << 49
)

// newShape returns the shape of a token without an exponent.
func newShape(spaceCount, integerDigits, fractionDigits, length int) shape {
	return shape(spaceCount<<paddingShift|integerDigits<<integerDigitsShift|fractionDigits<<fractionDigitsShift) |
		shape(uint8(-fractionDigits))<<shapeExponentShift | shape(length)<<shapeLengthShift
}

func (s shape) getExponent() int { return int(int8(s >> shapeExponentShift)) }

func (s shape) getLength() int { return int(uint8(s >> shapeLengthShift)) }

func (s shape) getSpaceCount() int { return style(s).getField(paddingShift, 7) }

// signShapes holds the flag of each sign character.
var signShapes = [256]shape{'+': shape(stylePlus), '-': shapeNegative}

// tokenWindow is enough text for parseShortToken.
type tokenWindow [40]byte

// loadWord returns 8 bytes at an offset below 32.
func (w *tokenWindow) loadWord(offset int) uint64 { return binary.LittleEndian.Uint64(w[offset&31:]) }

// parseShortToken is a faster parseToken for up to 8 spaces, 1 to 7 integer digits and 15 digits in
// all. For any other text it returns the zero token.
func parseShortToken(window *tokenWindow, decimalPoint byte) token {
	spaceCount := 0
	if window[0] == ' ' {
		spaceCount = bits.TrailingZeros64(window.loadWord(0)^asciiSpaces) >> 3
	}
	flags := signShapes[window[spaceCount&31]]
	start := spaceCount + convertBool(flags != 0)
	digits := window.loadWord(start) ^ asciiZeros
	integerDigits := countLeadingDigits(digits)
	if integerDigits&7 == 0 {
		return token{}
	}
	if integerDigits > 1 && byte(digits) == 0 {
		flags |= shapeIrregular
	}
	digitCount, end := integerDigits, start+integerDigits
	if window[end&31] == decimalPoint {
		// The bytes after the point move down by one, which removes it.
		digits ^= (digits ^ window.loadWord(start+1) ^ asciiZeros) & (^uint64(0) << (8 * integerDigits & 63))
		digitCount = countLeadingDigits(digits)
		end = start + digitCount + convertBool(digitCount > integerDigits)
	}
	mantissa := combineDigits(digits, digitCount)
	if digitCount == 8 && isDigit(window[end&31]) {
		digits = window.loadWord(end) ^ asciiZeros
		count := countLeadingDigits(digits)
		if count == 8 {
			return token{}
		}
		mantissa = mantissa*powersOfTen[count&7] + combineDigits(digits, count)
		digitCount += count
		end += count
	}
	result := token{mantissa, flags | newShape(spaceCount, integerDigits, digitCount-integerDigits, end)}
	if window[end&31]|0x20 == 'e' {
		return result.parseExponent(window[:])
	}
	return result
}

// parseToken returns the token with which data starts, or the zero token.
func parseToken(data []byte, decimalPoint byte) token {
	spaceCount := 0
	for getByte(data, spaceCount) == ' ' && spaceCount < maxSpaceCount {
		spaceCount++
	}
	flags := signShapes[getByte(data, spaceCount)]
	start := spaceCount + convertBool(flags != 0)
	mantissa, end := parseDigits(data, start, 0, maxPrecision)
	integerDigits, fractionDigits := end-start, 0
	if integerDigits == 0 || integerDigits > 1 && data[start] == '0' {
		flags |= shapeIrregular
	}
	if getByte(data, end) == decimalPoint {
		var fractionEnd int
		mantissa, fractionEnd = parseDigits(data, end+1, mantissa, maxFractionDigits)
		fractionDigits = fractionEnd - end - 1
		end += fractionDigits + min(fractionDigits, 1)
	}
	if end == start {
		return token{}
	}
	result := token{mantissa, flags | newShape(spaceCount, integerDigits, fractionDigits, end)}
	if getByte(data, end)|0x20 == 'e' {
		return result.parseExponent(data)
	}
	return result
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

// countLeadingDigits returns how many of the lowest bytes of word are below 10.
func countLeadingDigits(word uint64) int {
	return bits.TrailingZeros64((word+0x0606060606060606|word)&0xf0f0f0f0f0f0f0f0) >> 3
}

// combineDigits returns the number whose 1 to 8 digits are the lowest count bytes of word.
func combineDigits(word uint64, count int) uint64 {
	word <<= -8 * count & 63
	word = word * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	word = word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return word * (10000<<32 + 1) >> 32
}

// parseExponent extends t, with which data starts, by the exponent whose letter follows it. It
// returns t unchanged if no style reproduces that exponent.
func (t token) parseExponent(data []byte) token {
	start := t.getLength()
	sign := getByte(data, start+1)
	digitStart := start + 1 + convertBool(sign == '+' || sign == '-')
	exponent, end := parseDigits(data, digitStart, 0, 3)
	leadingDigits := 1
	if t.mantissa != 0 {
		leadingDigits = countDecimalDigits(t.mantissa) + t.getExponent()
	}
	if end == digitStart || exponent > maxExponent || leadingDigits < 0 || leadingDigits > 3 ||
		t.mantissa == 0 && exponent != 0 || sign == '-' && exponent == 0 {
		return t
	}
	notation := style(end-digitStart)<<exponentDigitsShift | style(leadingDigits)<<leadingDigitsShift
	if data[start] == 'E' {
		notation |= styleUppercase
	}
	if digitStart > start+1 {
		notation |= styleExponentPlus
	}
	if sign == '-' {
		exponent = -exponent
	}
	exponent += uint64(t.getExponent())
	t.shape &^= 0xff<<shapeExponentShift | 0xff<<shapeLengthShift
	t.shape |= shape(notation) | shape(uint8(exponent))<<shapeExponentShift | shape(end)<<shapeLengthShift
	return t
}
