package columnar

// A sequence of integers is stored as a method, its parameters and its child sequences.
const (
	methodConstant = iota
	methodRice
	methodPredicted
	methodSparse
	methodMatches
	methodDictionary
	methodScaled
	methodQuantized
	methodGrouped
	methodPacked
)

// maxDepth limits the nesting of sequences. The outermost one has depth 0.
const maxDepth = 8

// readColumn returns the values of the column at index, whose type and row count are already set.
func (d *decoder) readColumn(index int) []int64 {
	d.columnIndex = index
	values := d.allocate(d.getColumn().rowCount)
	d.getColumn().signal = values
	if multipliers := d.readSequence(values, 0); multipliers != nil {
		d.getColumn().signal = multipliers
	}
	return values
}

// readNewSequence decodes a sequence of count values into the arena.
func (d *decoder) readNewSequence(count, depth int) []int64 {
	values := d.allocate(count)
	d.readSequence(values, depth)
	return values
}

// readSequence fills values. If the method is methodQuantized, it returns the multipliers.
func (d *decoder) readSequence(values []int64, depth int) (multipliers []int64) {
	d.remainingWork -= len(values) + sequenceWork
	method := d.readBounded(methodConstant, methodPacked)
	if !d.require(depth <= maxDepth && d.remainingWork >= 0) {
		return nil
	}
	if method == methodQuantized {
		multipliers = d.allocate(len(values))
	}
	defer d.releaseTo(d.top)
	switch method {
	case methodConstant:
		fillSlice(values, d.readInteger())
	case methodRice:
		center := d.readInteger()
		d.require(d.bits.readRice(values, center, d.readBounded(0, maxWidth)))
	case methodPacked:
		minimum := d.readInteger()
		d.require(d.bits.readPacked(values, minimum, uint(d.readBounded(0, maxWidth))))
	case methodSparse:
		d.readSparse(values, depth)
	case methodMatches:
		d.readMatches(values, depth)
	case methodDictionary:
		d.readDictionary(values, depth)
	case methodScaled:
		d.readScaled(values, depth)
	case methodPredicted:
		d.readPredicted(values, depth)
	case methodQuantized:
		d.readQuantized(values, multipliers, depth)
	case methodGrouped:
		d.readGrouped(values, depth)
	}
	return multipliers
}

// readDistance reads the distance to a column to which a sequence of rowCount values refers.
func (d *decoder) readDistance(minimum, rowCount int) int {
	distance := d.readBounded(minimum, maxColumnCount)
	d.require(d.canRefer(distance) && rowCount == d.getColumn().rowCount)
	return distance
}

func fillSlice[T any](values []T, value T) {
	count := min(len(values), 16)
	for index := range count {
		values[index] = value
	}
	for count < len(values) {
		count += copy(values[count:], values[:count])
	}
}
