package columnar

import (
	"bytes"
	"math"
)

// encodeText reports whether value has numbers in a usable number of columns, and if so writes it.
func (e *encoder) encodeText(value []byte) bool {
	p := &e.parser
	p.table = &e.table
	end := p.parseText(value, maxTableWidth)
	// Many short columns are a sign of long lines that each hold one series.
	if end == 0 || len(e.columns) > 100 && len(e.tokenFields) < 12*len(e.columns) {
		end = p.parseText(value, maxListWidth)
	}
	// Text whose literals seldom recur, such as source code, has no columns.
	if end == 0 || len(p.fields) > len(p.tokenFields)/2 || !e.writeLiterals(value, end) {
		return false
	}
	e.writeFields()

	e.markFieldKeys()
	var chooser styleChooser
	for index := range e.columns {
		tokens := e.gatherTokens(index)
		columnType, scale := chooseNumberType(tokens)
		e.columns[index].numberType = columnType
		e.bits.writeUnsigned(encodeZigzag(int64(scale)))
		e.bits.writeCounts(columnType.precision, convertBool(columnType.hasNegativeZero))
		e.writeStyles(tokens, &chooser)
		e.writeColumn(index, e.computeRanks(tokens, columnType, scale))
	}
	return true
}

// gatherTokens returns the tokens of the column at index. The result is valid until the next call.
func (e *encoder) gatherTokens(index int) []token {
	positions := e.getPositions(index)
	e.columnTokens = resizeSlice(&e.arena, e.columnTokens, len(positions))
	tokens, source := e.columnTokens[:len(positions)], e.parser.tokens
	for row, position := range positions {
		tokens[row] = source[position]
	}
	return tokens
}

// writeLiterals writes the literal of each field, and then value[end:], each after a separator. It
// reports false if no byte can be the separator.
func (e *encoder) writeLiterals(value []byte, end int) bool {
	var separator byte
	for bytes.IndexByte(value, separator) >= 0 {
		separator++
		if separator == 0 {
			return false
		}
	}
	for _, current := range e.parser.fields[1:] {
		e.literals = append(append(e.literals, separator), current.getLiteral(value)...)
	}
	e.literals = append(append(e.literals, separator), value[end:]...)
	return true
}

func (e *encoder) writeFields() {
	defer e.releaseTo(e.top)
	p := &e.parser
	fieldColumns := e.allocate(len(p.fields) - 1)
	for index := range fieldColumns {
		fieldColumns[index] = int64(p.fields[index+1].column)
	}
	e.bits.writeCounts(len(e.columns), len(p.codes), convertBool(p.decimalPoint == ','))
	for _, values := range [][]int64{fieldColumns, p.codes, p.runLengths} {
		e.writePlan(e.planSignal(values, nil))
	}
}

// chooseNumberType returns a type that represents every token exactly, in units of 10^scale.
func chooseNumberType(tokens []token) (result numberType, scale int) {
	scale = math.MaxInt8
	maxOrder := math.MinInt8
	for index := range tokens {
		t := &tokens[index]
		if t.mantissa == 0 {
			result.hasNegativeZero = result.hasNegativeZero || t.sign == '-'
			continue
		}
		scale = min(scale, int(t.exponent))
		maxOrder = max(maxOrder, int(t.exponent)+int(t.digitCount))
		result.precision = max(result.precision, int(t.digitCount))
	}
	if result.precision == 0 {
		return result, 0
	}

	// Plain integers are best unless many of them would end in zeros that were never printed.
	roundedCount := 0
	if maxOrder-scale > result.precision {
		for index := range tokens {
			t := &tokens[index]
			roundedCount += convertBool(t.mantissa != 0 && int(t.exponent)+int(t.digitCount)-scale > result.precision)
		}
	}
	if maxOrder-scale <= maxPrecision+1 && roundedCount <= len(tokens)/8 {
		result.precision = 0
	}
	return result, scale
}

func (a *arena) computeRanks(tokens []token, columnType numberType, scale int) []int64 {
	ranks := a.allocate(len(tokens))
	for index := range tokens {
		t := &tokens[index]
		var magnitude uint64
		if exponent := max(int(t.exponent)-scale, 0); columnType.precision == 0 {
			magnitude = shiftDecimal(t.mantissa, exponent)
		} else {
			magnitude = columnType.joinMagnitude(t.mantissa, exponent)
		}
		ranks[index] = columnType.applySign(magnitude, -int64(convertBool(t.sign == '-')))
	}
	return ranks
}

// writeStyles writes a style for each token. Many styles print the same text, so each attribute
// keeps its value until a token contradicts it, and most columns need a single style.
func (e *encoder) writeStyles(tokens []token, chooser *styleChooser) {
	defer e.releaseTo(e.top)
	// A first pass over some tokens settles the attributes that the very first one leaves open.
	head := tokens[:min(len(tokens), 32)]
	alignmentScore := 0
	for index := range head {
		chooser.chooseStyle(&head[index])
		sample, middle := &tokens[index*len(tokens)/len(head)], &tokens[len(tokens)/2]
		alignmentScore += convertBool(sample.length == middle.length)
		alignmentScore -= convertBool(sample.spaceCount == middle.spaceCount)
	}
	chooser.isAligned = alignmentScore > 0 || alignmentScore == 0 && tokens[len(tokens)/2].spaceCount > 1

	styles := e.allocate(len(tokens))
	for index := range tokens {
		styles[index] = int64(chooser.chooseStyle(&tokens[index]))
	}
	best := planConstant(styles)
	isInherited := best != nil && styles[0] == chooser.previousStyle
	chooser.previousStyle = styles[0]
	e.bits.writeCounts(convertBool(!isInherited))
	if isInherited {
		return
	}
	if best == nil {
		best = e.planSignal(styles, nil)
	}
	e.writePlan(best)
}

// styleChooser carries the attributes from each token to the next, and from each column to the next.
type styleChooser struct {
	// previousStyle is the first style of the previous column.
	previousStyle                 int64
	fractionDigits, integerDigits uint8
	hasPlus, isAligned            bool
}

func (c *styleChooser) chooseStyle(t *token) style {
	if t.fractionDigits != c.fractionDigits {
		if t.mantissa%10 == 0 {
			c.fractionDigits = t.fractionDigits
		} else if t.fractionDigits < c.fractionDigits {
			c.fractionDigits = min(t.fractionDigits, 1)
		}
	}
	if t.integerDigits != c.integerDigits {
		if t.hasLeadingZero {
			c.integerDigits = t.integerDigits
		} else if t.integerDigits < c.integerDigits || c.integerDigits == 0 {
			c.integerDigits = min(t.integerDigits, 1)
		}
	}
	if t.sign == '+' || c.hasPlus && t.sign == 0 {
		c.hasPlus = t.sign == '+'
	}
	result := t.notation | style(c.fractionDigits)<<fractionDigitsShift | style(c.integerDigits)<<integerDigitsShift |
		stylePlus*style(convertBool(c.hasPlus))
	if c.isAligned {
		return result | styleAligned | style(t.length)<<paddingShift
	}
	return result | style(t.spaceCount)<<paddingShift
}
