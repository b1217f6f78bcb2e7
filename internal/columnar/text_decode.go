package columnar

import (
	"bytes"
	"math"
)

// fieldNew is the code of the first field that has not been used yet.
const fieldNew = 0

// columnCursor is a decoded text column while it is printed.
type columnCursor struct {
	numberType
	scale               int
	ranks, styles       []int64
	row                 int
	lastRank, lastStyle int64
	// lastStart and lastLength locate the text of the previous row in the output.
	lastStart, lastLength int
}

func (d *decoder) decodeText(size int) {
	d.resetTable(d.readBounded(1, maxColumnCount))
	runCount := d.readBounded(1, size)
	decimalPoint := ".,"[d.readBounded(0, 1)]
	suffix := d.readFields(size)
	d.readTokens(runCount, size)
	d.cursors = resizeSlice(&d.arena, d.cursors, len(d.columns))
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
		styles := d.allocate(current.rowCount)
		if d.readBounded(0, 1) == 1 {
			d.readSequence(styles, 0)
		} else {
			fillSlice(styles, previousStyle)
		}
		previousStyle = styles[0]
		ranks := d.readColumn(index)
		d.cursors[index] = columnCursor{numberType: current.numberType, scale: scale, ranks: ranks, styles: styles}
	}
	bodySize := size - len(suffix)
	if !d.hasFailed && d.require(d.printTokens(bodySize, decimalPoint)) {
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
		d.tokenFields = growSlice(&d.arena, d.tokenFields, 1+int(runLengths[run]))
		for range 1 + runLengths[run] {
			current = d.fields[current].successor
			if !d.require(current != 0) {
				return
			}
			d.tokenFields = append(d.tokenFields, current)
			d.columns[d.fields[current].column].rowCount++
		}
	}
}

// printTokens writes each token after its literal, and reports whether that takes exactly size bytes.
func (d *decoder) printTokens(size int, decimalPoint byte) bool {
	printer := numberPrinter{decimalPoint: decimalPoint}
	fillSlice(printer.digits[:], '0')
	output, position := d.output, 0
	for _, index := range d.tokenFields {
		current := &d.fields[index]
		literal := current.getLiteral(d.literals)
		if position+len(literal) >= size {
			return false
		}
		if len(literal) == 1 {
			output[position] = literal[0]
		} else if len(literal) > 1 {
			copy(output[position:], literal)
		}
		position += len(literal)

		cursor := &d.cursors[current.column]
		row := cursor.row
		rank, rowStyle := cursor.ranks[row], cursor.styles[row]
		if row > 0 && rank == cursor.lastRank && rowStyle == cursor.lastStyle && cursor.lastLength <= blockSize {
			copyBlock(output[position:], output[cursor.lastStart:])
		} else {
			cursor.lastRank, cursor.lastStyle, cursor.lastStart = rank, rowStyle, position
			destination := (*numberBuffer)(output[position:])
			cursor.lastLength = printer.formatNumber(destination, rank, style(rowStyle), cursor)
			if cursor.lastLength == 0 {
				return false
			}
		}
		cursor.row++
		position += cursor.lastLength
	}
	return position == size
}
