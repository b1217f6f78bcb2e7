package columnar

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// field is the literal text before a number, together with the column of that number. A text is a
// list of fields, each of which is predicted to have the same successor as it had last time.
type field struct {
	// literalStart is an offset in the encoder's value, or in the decoder's literals.
	literalStart, literalLength uint32
	column                      uint16
	// successor is the index of a field. Field 0 precedes the text, and stands for no successor.
	successor int32
}

func (f *field) getLiteral(text []byte) []byte { return text[f.literalStart:][:f.literalLength] }

// location identifies the column of a number by the text before it.
type location struct {
	// label is the hash of the last key in the line, or one of the constants below.
	label uint64
	// delimiterCount counts the delimiters since that key or the start of the line.
	delimiterCount int32
	// numberCount counts the numbers since the last delimiter.
	numberCount int32
}

// Lines without a key are labeled by how they start, which keeps headers out of the data's columns.
const (
	labelNumericLine = iota
	labelTextLine
)

const (
	// maxTableWidth and maxListWidth limit the counts of a location. The numbers beyond them share a
	// column, as the elements of a long list should.
	maxTableWidth = 512
	maxListWidth  = 4
	// maxKeyedWidth applies after a key, and is enough for a timestamp or a short vector.
	maxKeyedWidth = 16
)

// textParser splits a text into fields and columns of tokens.
type textParser struct {
	*table
	// decimalPoint is a period or a comma.
	decimalPoint byte
	// fieldIndexes maps the hash of a literal and its location to a field.
	fieldIndexes  map[uint64]int32
	columnIndexes map[location]uint16
	// locations has an element for each column, and tokens one for each of tokenFields.
	locations []location
	tokens    []token
	// codes holds a code for each field that was not predicted: fieldNew or the field's index.
	// runLengths holds the number of predicted fields after it.
	codes, runLengths []int64
	// maxWidth is maxTableWidth or maxListWidth.
	maxWidth int32
}

func (p *textParser) reset(maxWidth int32) {
	if p.fieldIndexes == nil {
		p.fieldIndexes = map[uint64]int32{}
		p.columnIndexes = map[location]uint16{}
	}
	clear(p.fieldIndexes)
	clear(p.columnIndexes)
	p.resetTable(0)
	p.fields = append(p.fields, field{})
	p.locations = p.locations[:0]
	p.tokens = p.tokens[:0]
	p.codes = p.codes[:0]
	p.runLengths = p.runLengths[:0]
	p.maxWidth = maxWidth
}

// findBody returns the range of data in which numbers are parsed. The first and the last line may be
// fragments, whose numbers would be outliers in the wrong columns.
func findBody(data []byte) (start, end int) {
	maxFragmentSize := min(len(data)/4, 512)
	start = max(bytes.IndexAny(data[:maxFragmentSize], "\n{"), 0)
	tailStart := len(data) - maxFragmentSize
	if index := bytes.LastIndexAny(data[tailStart:], "\n}"); index >= 0 {
		return start, tailStart + index
	}
	return start, len(data)
}

// parseText splits data into fields. It returns the end of the last token, or 0 if there is none or
// there are too many columns.
func (p *textParser) parseText(data []byte, maxWidth int32) int {
	p.reset(maxWidth)
	p.decimalPoint = detectDecimalPoint(data)
	bodyStart, bodyEnd := findBody(data)
	body := data[:bodyEnd]

	var current int32
	for position := 0; len(p.columns) < maxColumnCount; {
		numberStart := p.findNumber(body, max(position, bodyStart))
		if numberStart == len(body) {
			return position
		}
		next := p.findField(body[:numberStart], position, current)
		p.fields[current].successor = next
		tokenCount := len(p.tokenFields)
		position, current = p.parseRun(body, position, current)
		p.runLengths = append(growSlice(&p.arena, p.runLengths, 1), int64(len(p.tokenFields)-tokenCount-1))
	}
	return 0
}

// parseRun reads a literal and a token for each successor of the field previous, as long as
// data[start:] matches them. It returns the end of the last token, and its field.
func (p *textParser) parseRun(data []byte, start int, previous int32) (int, int32) {
	for index := p.fields[previous].successor; index != 0; {
		expected := &p.fields[index]
		if expected.literalLength == 1 {
			if start == len(data) || data[start] != data[expected.literalStart] {
				break
			}
		} else if expected.literalLength > 1 && !bytes.HasPrefix(data[start:], expected.getLiteral(data)) {
			break
		}
		numberStart := start + int(expected.literalLength)
		var parsed token
		if windowEnd := numberStart + len(tokenWindow{}); windowEnd <= len(data) {
			parsed = parseShortToken((*tokenWindow)(data[numberStart:windowEnd:windowEnd]), p.decimalPoint)
		}
		if parsed.shape == 0 {
			if parsed = parseToken(data[numberStart:], p.decimalPoint); parsed.shape == 0 {
				break
			}
		}
		if len(p.tokens) == cap(p.tokens) {
			p.tokens = growSlice(&p.arena, p.tokens, len(data)/8)
			p.tokenFields = growSlice(&p.arena, p.tokenFields, cap(p.tokens)-len(p.tokens))
		}
		p.tokens = append(p.tokens, parsed)
		p.tokenFields = append(p.tokenFields, index)
		p.columns[expected.column].rowCount++
		start, previous, index = numberStart+parsed.getLength(), index, expected.successor
	}
	return start, previous
}

// findNumber returns the start of the first token in data[start:], or len(data).
func (p *textParser) findNumber(data []byte, start int) int {
	position := start
	for {
		for position < len(data) && !isDigit(data[position]) {
			position++
		}
		if position == len(data) {
			return position
		}
		end := skipIdentifier(data, position)
		if end == position {
			break
		}
		position = end
	}

	// A point or a sign directly after a word or a number is a separator, as in a date.
	if position > start && data[position-1] == p.decimalPoint && !isAlphanumeric(getByte(data, position-2)) {
		position--
	}
	if position > start && (data[position-1] == '-' || data[position-1] == '+') &&
		!isAlphanumeric(getByte(data, position-2)) {
		position--
	}
	for limit := max(start, position-maxSpaceCount); position > limit && data[position-1] == ' '; {
		position--
	}
	return position
}

// skipIdentifier returns the end of the identifier, such as "ch12" or a UUID, that contains the digit
// at data[start], or start if that digit begins a number.
func skipIdentifier(data []byte, start int) int {
	// maxLength is that of a SHA-256 digest. It keeps parsing linear in a long word.
	const maxLength = 64
	end, letterRunCount := start, 0
	for ; end < start+maxLength && (isAlphanumeric(getByte(data, end)) || getByte(data, end) == '-'); end++ {
		letterRunCount += convertBool(isDigit(data[end]) && characterClasses[getByte(data, end+1)] == classLetter)
	}
	previous := getByte(data, start-1)
	isTimeOfDay := previous == 'T' && isDigit(getByte(data, start-2))
	// A timestamp has up to two runs of letters: T and Z.
	if letterRunCount > 2 || characterClasses[previous] == classLetter && !isTimeOfDay {
		return end
	}
	return start
}

// findField returns the index of the field that has the literal data[start:] and follows the field
// previous. It adds the field if it is new, and records its code.
func (p *textParser) findField(data []byte, start int, previous int32) int32 {
	literal := data[start:]
	p.codes = growSlice(&p.arena, p.codes, 1)
	var next location
	if previous != 0 {
		next = p.locations[p.fields[previous].column]
	}
	next = next.advance(literal, p.maxWidth)
	locationKey := next.label + uint64(next.delimiterCount)<<16 + uint64(next.numberCount)<<32
	hash := xxhash.Sum64(literal) + locationKey*hashMultiplier
	if index, isKnown := p.fieldIndexes[hash]; isKnown && bytes.Equal(p.fields[index].getLiteral(data), literal) {
		p.codes = append(p.codes, int64(index))
		return index
	}

	columnIndex, isKnown := p.columnIndexes[next]
	if !isKnown {
		columnIndex = uint16(len(p.columns))
		p.columnIndexes[next] = columnIndex
		p.locations = append(p.locations, next)
		p.columns = append(p.columns, column{})
	}
	index := int32(len(p.fields))
	p.fields = append(growSlice(&p.arena, p.fields, 1),
		field{literalStart: uint32(start), literalLength: uint32(len(literal)), column: columnIndex})
	p.fieldIndexes[hash] = index
	p.codes = append(p.codes, fieldNew)
	return index
}

// advance returns the location of the number that follows literal, given that of the number before it.
func (l location) advance(literal []byte, maxWidth int32) location {
	// Only the text after the last line break, key or opening bracket matters.
	var delimiterCount int32
	var hasBracket bool
	lineLabel := uint64(labelNumericLine)
	for index, character := range slices.Backward(literal) {
		switch {
		case character == '\n' || character == '\r':
			return location{label: lineLabel, delimiterCount: min(delimiterCount, maxWidth)}
		case (character == ':' || character == '=') && index > 0:
			return location{label: hashKey(literal[:index]), delimiterCount: min(delimiterCount, maxListWidth)}
		case character == '[':
			hasBracket = true
		case characterClasses[character] == classDelimiter && !hasBracket:
			delimiterCount++
		case character != ' ':
			lineLabel = labelTextLine
		}
	}
	if l.label > labelTextLine {
		maxWidth = min(maxWidth, maxKeyedWidth)
	}
	switch {
	case hasBracket:
		return location{label: l.label, delimiterCount: min(delimiterCount, maxWidth)}
	case delimiterCount > 0:
		return location{label: l.label, delimiterCount: min(l.delimiterCount+delimiterCount, maxWidth)}
	}
	l.numberCount = min(l.numberCount+1, maxWidth)
	return l
}

// hashKey returns the label of the key with which text ends.
func hashKey(text []byte) uint64 {
	start := len(text) - 1
	for start > 0 && text[start-1] > '"' && characterClasses[text[start-1]] != classDelimiter {
		start--
	}
	return xxhash.Sum64(text[start:])
}

// detectDecimalPoint returns a comma if a sample of data has decimal commas, and otherwise a period.
func detectDecimalPoint(data []byte) byte {
	sample := data[len(data)/2:][:minSize/2]
	var commaCount, periodCount, separatorCount int
	for index, character := range sample {
		if !isDigit(getByte(sample, index-1)) {
			continue
		}
		isBetweenDigits := isDigit(getByte(sample, index+1))
		commaCount += convertBool(isBetweenDigits && character == ',')
		periodCount += convertBool(isBetweenDigits && character == '.')
		separatorCount += convertBool(character == ';' || character == '\t')
	}
	if commaCount > periodCount/2 && separatorCount > commaCount/3 {
		return ','
	}
	return '.'
}
