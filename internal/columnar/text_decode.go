package columnar

import (
	"bytes"
	"math"
)

// fieldNew is the code of the first field that has not been used yet.
const fieldNew = 0

// A span locates the text of a number in decoder.texts. It is the offset, shifted left by
// spanLengthBits, plus the length.
const spanLengthBits = 8

func (d *decoder) decodeText(size int) {
	d.resetTable(d.readBounded(1, maxColumnCount))
	runCount := d.readBounded(1, size)
	decimalPoint := ".,"[d.readBounded(0, 1)]
	suffix := d.readFields(size)
	d.readTokens(runCount, size)
	d.cursors = resizeSlice(&d.arena, d.cursors, len(d.columns))
	d.texts = resizeSlice(&d.arena, d.texts, len(d.literals)+size+numberBufferSize)
	printer := newNumberPrinter(d.texts, decimalPoint)
	printer.position = copy(d.texts, d.literals)
	spans := d.allocate(len(d.tokenFields))
	spanCount := 0
	var previousStyle int64
	for index := range d.columns {
		current := &d.columns[index]
		if !d.require(current.rowCount > 0) {
			return
		}
		scale := int(decodeZigzag(uint64(d.readBounded(0, math.MaxUint8))))
		current.precision = d.readBounded(0, maxPrecision)
		current.hasNegativeZero = d.readBounded(0, 1) == 1
		d.columnIndex = index
		d.cursors[index] = spanCount
		styles := spans[spanCount:][:current.rowCount]
		spanCount += current.rowCount
		if d.readBounded(0, 1) == 1 {
			d.readSequence(styles, 0)
		} else {
			fillSlice(styles, previousStyle)
		}
		previousStyle = styles[0]
		ranks := d.readColumn(index)
		d.require(!d.hasFailed && printer.printColumn(ranks, styles, current.numberType, scale))
	}
	bodySize := size - len(suffix)
	if d.require(bodySize > 0) && d.require(d.joinTokens(spans, bodySize)) {
		copy(d.output[bodySize:], suffix)
	}
}

// readFields sets the literal and the column of each field, and returns the text after the last token.
func (d *decoder) readFields(size int) (suffix []byte) {
	if !d.require(len(d.literals) > 0 && len(d.literals) <= size+1) {
		return nil
	}
	separator, start := d.literals[:1], 0
	d.fields = growSlice(&d.arena, d.fields, bytes.Count(d.literals, separator)+1)
	for literal := range bytes.SplitSeq(d.literals, separator) {
		d.fields = append(d.fields, field{literalStart: uint32(start), literalLength: uint32(len(literal))})
		start += len(literal) + 1
	}
	suffix = d.fields[len(d.fields)-1].getLiteral(d.literals)
	d.fields = d.fields[:len(d.fields)-1]
	if !d.require(len(d.fields) > 1) {
		return nil
	}
	for index, column := range d.readNewSequence(len(d.fields)-1, 0) {
		d.require(uint64(column) < uint64(len(d.columns)))
		d.fields[index+1].column = uint16(column)
	}
	return suffix
}

// readTokens sets the field and the column of each token, and the row count of each column.
func (d *decoder) readTokens(runCount, maxTokenCount int) {
	codes := d.readNewSequence(runCount, 0)
	runLengths := d.readNewSequence(runCount, 0)
	var current int32
	var newCount int64
	for run, next := range codes {
		if next == fieldNew {
			newCount++
			next = newCount
		}
		remainingCount := maxTokenCount - len(d.tokenFields)
		if !d.require(uint64(next) < uint64(len(d.fields)) && uint64(runLengths[run]) < uint64(remainingCount)) {
			return
		}
		d.fields[current].successor = int32(next)
		start, count := len(d.tokenFields), 1+int(runLengths[run])
		d.tokenFields = growSlice(&d.arena, d.tokenFields, count)[:start+count]
		current = d.followSuccessors(d.tokenFields[start:], current)
		d.require(current != 0)
	}
}

// followSuccessors fills run with the fields after current, and counts their columns' rows. It
// returns the last field, which is 0 if one had no successor.
func (d *decoder) followSuccessors(run []int32, current int32) int32 {
	fields, columns := d.fields, d.columns
	next := fields[current].successor
	for index := range run {
		if next == 0 {
			return 0
		}
		run[index] = next
		columns[fields[next].column].rowCount++
		next = fields[next].successor
	}
	return run[len(run)-1]
}

// joinTokens writes each number after its literal, and reports whether that takes exactly size bytes.
func (d *decoder) joinTokens(spans []int64, size int) bool {
	output, texts, position := d.output, d.texts, uint32(0)
	for _, index := range d.tokenFields {
		current := &d.fields[index]
		if position+current.literalLength >= uint32(size) {
			return false
		}
		copyBlocks(output, position, texts, current.literalStart, current.literalLength)
		position += current.literalLength
		cursor := &d.cursors[current.column]
		span := uint32(spans[*cursor])
		*cursor++
		length := span & (1<<spanLengthBits - 1)
		copyBlocks(output, position, texts, span>>spanLengthBits, length)
		position += length
	}
	return position == uint32(size)
}
