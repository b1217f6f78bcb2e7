package columnar

// maxColumnCount limits the columns of a table.
const maxColumnCount = 4096

// maxReferenceRatio limits how much longer than a column its reference column may be, and with it
// the cost of aligning the two.
const maxReferenceRatio = 4

// column is the state of one column that the encoder and the decoder share.
type column struct {
	numberType
	rowCount int
	// signal is what later columns refer to: the multipliers if the column's outermost transform is
	// methodQuantized, and otherwise its values.
	signal []int64
	// positions holds the token index of each row of a text column.
	positions []int32
	// isKey tells, for each kind of key, whether the encoder tries to group rows by this column.
	isKey [keyKindCount]bool
}

// table is a list of columns, which are coded in order.
type table struct {
	arena
	columns []column
	// columnIndex identifies the column being coded.
	columnIndex int
	// fields is empty for an array. tokenFields holds the field index of each number in a text.
	fields      []field
	tokenFields []int32
	// positionBuffer backs the positions of all columns. It is empty until they are first needed.
	positionBuffer []int32
}

// resetTable starts a table of columnCount empty columns, and frees all slices of the arena.
func (t *table) resetTable(columnCount int) {
	t.releaseTo(arenaPosition{})
	t.columnIndex = 0
	t.columns = resizeSlice(&t.arena, t.columns, columnCount)
	clear(t.columns)
	t.fields = t.fields[:0]
	t.tokenFields = t.tokenFields[:0]
	t.positionBuffer = t.positionBuffer[:0]
}

func (t *table) getColumn() *column { return &t.columns[t.columnIndex] }

// canRefer reports whether the current column may refer to the one that is distance before it.
func (t *table) canRefer(distance int) bool {
	return distance <= t.columnIndex &&
		t.columns[t.columnIndex-distance].rowCount <= maxReferenceRatio*t.getColumn().rowCount
}

// getReference returns the signal of the column at distance, aligned with the current column.
func (t *table) getReference(distance int) []int64 {
	return t.alignRows(t.columns[t.columnIndex-distance].signal, distance)
}

// alignRows takes a value for each row of the column at distance, and returns one for each row of
// the current column. If the row counts differ, each row gets the nearest value before it in the text.
func (t *table) alignRows(values []int64, distance int) []int64 {
	if len(values) == t.getColumn().rowCount {
		return values
	}
	sourcePositions := t.getPositions(t.columnIndex - distance)
	aligned := t.allocate(t.getColumn().rowCount)
	sourceRow := 0
	for row, position := range t.getPositions(t.columnIndex) {
		for sourceRow+1 < len(sourcePositions) && sourcePositions[sourceRow+1] < position {
			sourceRow++
		}
		aligned[row] = values[sourceRow]
	}
	return aligned
}

// getFieldIndexes returns the field of each row of the text column at index.
func (t *table) getFieldIndexes(index int) []int64 {
	fieldIndexes := t.allocate(t.columns[index].rowCount)
	for row, position := range t.getPositions(index) {
		fieldIndexes[row] = int64(t.tokenFields[position])
	}
	return fieldIndexes
}

func (t *table) getPositions(index int) []int32 {
	if len(t.positionBuffer) == 0 {
		t.computePositions()
	}
	return t.columns[index].positions
}

func (t *table) computePositions() {
	t.positionBuffer = resizeSlice(&t.arena, t.positionBuffer, len(t.tokenFields))
	offsets := t.allocate(len(t.columns))
	start := 0
	for index := range t.columns {
		current := &t.columns[index]
		current.positions = t.positionBuffer[start:][:current.rowCount]
		offsets[index] = int64(start)
		start += current.rowCount
	}
	fields, positions := t.fields, t.positionBuffer
	for position, fieldIndex := range t.tokenFields {
		offset := &offsets[fields[fieldIndex].column]
		positions[*offset] = int32(position)
		*offset++
	}
}
