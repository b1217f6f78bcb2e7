package columnar

import (
	"bytes"
	"math"
	"slices"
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
		tokens, varying := e.gatherTokens(index)
		columnType, scale := chooseNumberType(tokens, varying)
		e.columns[index].numberType = columnType
		e.writer.writeUnsigned(encodeZigzag(int64(scale)))
		e.writer.writeCounts(columnType.precision, convertBool(columnType.hasNegativeZero))
		e.writeStyles(tokens, varying, &chooser)
		e.writeColumn(index, e.computeRanks(tokens, varying, columnType, scale))
	}
	return true
}

// gatherTokens returns the tokens of the column at index, which are valid until the next call, and
// the bits in which their shapes differ.
func (e *encoder) gatherTokens(index int) (tokens []token, varying shape) {
	positions := e.getPositions(index)
	e.columnTokens = resizeSlice(&e.arena, e.columnTokens, len(positions))
	tokens, source := e.columnTokens[:len(positions)], e.parser.tokens
	first := source[positions[0]].shape
	for row, position := range positions {
		current := source[position]
		tokens[row] = current
		varying |= current.shape ^ first
	}
	return tokens, varying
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
	e.writer.writeCounts(len(e.columns), len(p.codes), convertBool(p.decimalPoint == ','))
	for _, values := range [][]int64{fieldColumns, p.codes, p.runLengths} {
		e.writePlan(e.planSignal(values, nil))
	}
}

// chooseNumberType returns a type that represents every token exactly, in units of 10^scale.
func chooseNumberType(tokens []token, varying shape) (result numberType, scale int) {
	if (varying|tokens[0].shape)&shapeNegative != 0 {
		result.hasNegativeZero = slices.ContainsFunc(tokens, func(t token) bool {
			return t.mantissa == 0 && t.shape&shapeNegative != 0
		})
	}
	if varying.getExponent() == 0 && tokens[0].mantissa|tokens[len(tokens)/2].mantissa != 0 {
		return result, tokens[0].getExponent()
	}
	scale = math.MaxInt8
	maxOrder := math.MinInt8
	for _, t := range tokens {
		if t.mantissa != 0 {
			digitCount := countDecimalDigits(t.mantissa)
			scale = min(scale, t.getExponent())
			maxOrder = max(maxOrder, t.getExponent()+digitCount)
			result.precision = max(result.precision, digitCount)
		}
	}
	if result.precision == 0 {
		return result, 0
	}

	// Plain integers are best unless many of them would end in zeros that were never printed.
	roundedCount := 0
	if maxOrder-scale > result.precision {
		for _, t := range tokens {
			roundedCount += convertBool(t.mantissa >= powersOfTen[max(result.precision-max(t.getExponent()-scale, 0), 0)])
		}
	}
	if maxOrder-scale <= maxPrecision+1 && roundedCount <= len(tokens)/8 {
		result.precision = 0
	}
	return result, scale
}

func (a *arena) computeRanks(tokens []token, varying shape, columnType numberType, scale int) []int64 {
	ranks := a.allocate(len(tokens))[:len(tokens)]
	switch {
	case varying.getExponent() == 0:
		for row, t := range tokens {
			ranks[row] = int64(t.mantissa)
		}
	case columnType.precision == 0:
		for row, t := range tokens {
			ranks[row] = int64(shiftDecimal(t.mantissa, max(t.getExponent()-scale, 0)))
		}
	default:
		for row, t := range tokens {
			ranks[row] = int64(columnType.joinMagnitude(t.mantissa, t.getExponent()-scale))
		}
	}
	if (varying|tokens[0].shape)&shapeNegative != 0 {
		for row, t := range tokens {
			ranks[row] = columnType.applySign(uint64(ranks[row]), -int64(t.shape&shapeNegative/shapeNegative))
		}
	}
	return ranks
}

// writeStyles writes a style for each token. Many styles print the same text, so each attribute
// keeps its value until a token contradicts it, and most columns need a single style.
func (e *encoder) writeStyles(tokens []token, varying shape, chooser *styleChooser) {
	defer e.releaseTo(e.top)
	// A first pass over some tokens settles the attributes that the very first one leaves open.
	head := tokens[:min(len(tokens), 32)]
	if varying == 0 && chooser.isSettled(tokens[0].shape, varying) {
		head = head[:1]
	}
	alignmentScore := 0
	for index := range head {
		chooser.chooseStyle(head[index])
		sample, middle := &tokens[index*len(tokens)/len(head)], &tokens[len(tokens)/2]
		alignmentScore += convertBool(sample.getLength() == middle.getLength())
		alignmentScore -= convertBool(sample.getSpaceCount() == middle.getSpaceCount())
	}
	chooser.isAligned = alignmentScore > 0 || alignmentScore == 0 && tokens[len(tokens)/2].getSpaceCount() > 1

	if chooser.isSettled(tokens[0].shape, varying) {
		tokens = tokens[:1] // A constant sequence does not store its length.
	}
	styles := e.allocate(len(tokens))
	for index := range tokens {
		styles[index] = int64(chooser.chooseStyle(tokens[index]))
	}
	best := planConstant(styles)
	isInherited := best != nil && styles[0] == chooser.previousStyle
	chooser.previousStyle = styles[0]
	e.writer.writeCounts(convertBool(!isInherited))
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
	fractionDigits, integerDigits int
	hasPlus, isAligned            bool
}

// isSettled reports whether chooseStyle gives the same style to all tokens whose shapes differ from
// first only in the bits of varying.
func (c *styleChooser) isSettled(first, varying shape) bool {
	isConstant := func(shift, expected int) bool {
		return style(varying).getField(shift, 5) == 0 && style(first).getField(shift, 5) == expected
	}
	isRegular := c.integerDigits == 1 && (first|varying)&shapeIrregular == 0
	hasConstantPadding := c.isAligned && varying.getLength() == 0 || !c.isAligned && varying.getSpaceCount() == 0
	return style(varying)&(styleNotation|stylePlus) == 0 && hasConstantPadding &&
		(!c.hasPlus || varying&shapeNegative == 0) &&
		isConstant(fractionDigitsShift, c.fractionDigits) && (isRegular || isConstant(integerDigitsShift, c.integerDigits))
}

func (c *styleChooser) chooseStyle(t token) style {
	exact := style(t.shape)
	if fractionDigits := exact.getField(fractionDigitsShift, 5); fractionDigits != c.fractionDigits {
		if t.mantissa%10 == 0 {
			c.fractionDigits = fractionDigits
		} else if fractionDigits < c.fractionDigits {
			c.fractionDigits = min(fractionDigits, 1)
		}
	}
	if integerDigits := exact.getField(integerDigitsShift, 5); t.shape&shapeIrregular != 0 {
		c.integerDigits = integerDigits
	} else if integerDigits < c.integerDigits || c.integerDigits == 0 {
		c.integerDigits = 1
	}
	if c.hasPlus || exact&stylePlus != 0 {
		c.hasPlus = t.shape&(shape(stylePlus)|shapeNegative) != 0
	}
	result := exact&styleNotation | style(c.fractionDigits)<<fractionDigitsShift | style(c.integerDigits)<<integerDigitsShift |
		stylePlus*style(convertBool(c.hasPlus))
	if c.isAligned {
		return result | styleAligned | style(t.getLength())<<paddingShift
	}
	return result | style(t.getSpaceCount())<<paddingShift
}
