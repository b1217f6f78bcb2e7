package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxRecordSize limits the size of one row of an array, in bytes.
const maxRecordSize = 256

// arrayLayout describes a binary array whose rows consist of channelCount elements.
type arrayLayout struct {
	elementSize  int
	channelCount int
	isBigEndian  bool
}

func (l arrayLayout) getRecordSize() int { return l.elementSize * l.channelCount }

// getUnusedBits returns the number of bits of a 64-bit word that an element does not fill.
func (l arrayLayout) getUnusedBits() uint { return uint(64-8*l.elementSize) & 63 }

// getFloatPrecision returns the precision of the IEEE 754 type of the elements' size, or 0.
func (l arrayLayout) getFloatPrecision() int { return [9]int{4: 24, 8: 53}[l.elementSize] }

// loadElement returns the sign-extended element at offset, where data has at least 8 more bytes.
func (l arrayLayout) loadElement(data []byte, offset int) int64 {
	word := binary.LittleEndian.Uint64(data[offset : offset+8 : offset+8])
	if l.isBigEndian {
		return int64(bits.ReverseBytes64(word)) >> l.getUnusedBits()
	}
	return int64(word<<l.getUnusedBits()) >> l.getUnusedBits()
}

// loadChannel fills elements from the first channel of records.
func (l arrayLayout) loadChannel(elements []int64, records []byte) {
	recordSize := l.getRecordSize()
	row := 0
	if !l.isBigEndian {
		shift := l.getUnusedBits()
		for offset := 0; row < len(elements) && offset <= len(records)-8; offset += recordSize {
			elements[row] = int64(binary.LittleEndian.Uint64(records[offset:offset+8:offset+8])) << shift >> shift
			row++
		}
	}
	for ; row < len(elements) && row*recordSize+8 <= len(records); row++ {
		elements[row] = l.loadElement(records, row*recordSize)
	}
	for ; row < len(elements); row++ {
		var padded [8]byte
		copy(padded[:], records[row*recordSize:])
		elements[row] = l.loadElement(padded[:], 0)
	}
}

// storeChannel writes the low bytes of elements to the first channel of records.
func (l arrayLayout) storeChannel(records []byte, elements []int64) {
	recordSize := l.getRecordSize()
	switch {
	case l.elementSize == 2 && !l.isBigEndian:
		for row, element := range elements {
			binary.LittleEndian.PutUint16(records[row*recordSize:row*recordSize+2], uint16(element))
		}
	case l.elementSize == 4 && !l.isBigEndian:
		for row, element := range elements {
			binary.LittleEndian.PutUint32(records[row*recordSize:row*recordSize+4], uint32(element))
		}
	case l.elementSize == 8 && !l.isBigEndian:
		for row, element := range elements {
			binary.LittleEndian.PutUint64(records[row*recordSize:row*recordSize+8], uint64(element))
		}
	default:
		for row, element := range elements {
			word := uint64(element)
			if l.isBigEndian {
				word = bits.ReverseBytes64(word) >> l.getUnusedBits()
			}
			for index := range l.elementSize {
				records[row*recordSize+index] = byte(word)
				word >>= 8
			}
		}
	}
}

// encodeArray reports whether value looks like a binary array, and if so writes it.
func (e *encoder) encodeArray(value []byte, sizeLimit int) bool {
	layout, start, isFound := detectArray(value, sizeLimit)
	if !isFound {
		return false
	}
	recordSize := layout.getRecordSize()
	end := len(value) - (len(value)-start)%recordSize
	e.writer.writeCounts(layout.elementSize, layout.channelCount, convertBool(layout.isBigEndian), start)
	e.literals = append(append(e.literals, value[:start]...), value[end:]...)
	for _, rowCount := range e.splitBlocks(value[start:end], layout) {
		e.writer.writeCounts(rowCount)
		e.resetTable(layout.channelCount)
		for channel := range e.columns {
			elements := e.allocate(rowCount)
			layout.loadChannel(elements, value[start+channel*layout.elementSize:])
			e.columns[channel] = column{numberType: layout.convertToRanks(elements), rowCount: rowCount}
			e.writer.writeCounts(e.columns[channel].precision)
			e.writeColumn(channel, elements)
		}
		start += rowCount * recordSize
	}
	return true
}

// splitBlocks returns the row counts of the blocks in which records is coded. An array of floats
// that stores one channel after the other is split where the grid of its values changes.
func (e *encoder) splitBlocks(records []byte, layout arrayLayout) []int {
	const minBlockLength = 2 * gridWindowSize
	rowCount := len(records) / layout.getRecordSize()
	if layout.channelCount > 1 || layout.getFloatPrecision() == 0 {
		return []int{rowCount}
	}
	e.resetTable(0)
	elements := e.allocate(rowCount)
	layout.loadChannel(elements, records)
	elementType := layout.convertToRanks(elements)
	points, _ := e.convertToFixedPoint(elements, elementType)

	var rowCounts []int
	blockStart := 0
	for probe := 0; probe+minBlockLength <= rowCount; {
		start, end := probe, probe
		if fit, isFound := findGrid(points[probe:], elementType); isFound {
			end += fit.countMatches(slices.All(points[probe:]))
			start -= fit.countMatches(slices.Backward(points[blockStart:probe]))
		}
		if end-start < minBlockLength {
			probe += gridWindowSize + (probe-blockStart)/4
			continue
		}
		rowCounts = append(rowCounts, start-blockStart, end-start)
		blockStart, probe = end, end
	}
	rowCounts = append(rowCounts, rowCount-blockStart)
	return slices.DeleteFunc(rowCounts, func(count int) bool { return count == 0 })
}

// convertToRanks decides whether sign-extended elements are floats, signed or unsigned integers, and
// replaces them with their ranks.
func (l arrayLayout) convertToRanks(elements []int64) numberType {
	var floatCount, sampleCount int
	var signedDistance, unsignedDistance float64
	mask := int64(^uint64(0) >> l.getUnusedBits())
	previous := elements[0]
	for index, stride := 0, getSampleStride(len(elements)); index < len(elements); index += stride {
		element := elements[index]
		floatCount += convertBool(l.isPlausibleFloat(element))
		signedDistance += float64(getMagnitude(element - previous))
		unsignedDistance += float64(getMagnitude(element&mask - previous&mask))
		previous = element
		sampleCount++
	}
	if floatCount > sampleCount*7/8 {
		return l.convertFloatsToRanks(elements)
	}
	if unsignedDistance < signedDistance {
		for index := range elements {
			elements[index] &= mask
		}
	}
	return numberType{}
}

// convertFloatsToRanks drops the low mantissa bits that are zero in all elements.
func (l arrayLayout) convertFloatsToRanks(elements []int64) numberType {
	usedBits := int64(1) << (l.getFloatPrecision() - 1)
	for _, element := range elements {
		usedBits |= element
	}
	shift := bits.TrailingZeros64(uint64(usedBits)) & 63
	magnitudeMask := int64(^uint64(0) >> l.getUnusedBits() >> 1)
	for index, element := range elements {
		elements[index] = element&magnitudeMask>>shift ^ element>>63
	}
	return getBinaryType(l.getFloatPrecision() - shift)
}

// convertRanksToFloats is the inverse of convertFloatsToRanks.
func (l arrayLayout) convertRanksToFloats(elements, ranks []int64, precision int) {
	shift := (l.getFloatPrecision() - precision) & 63
	signBit := int64(1) << (8*l.elementSize - 1)
	for index, rank := range ranks {
		elements[index] = (rank^rank>>63)<<shift | rank>>63&signBit
	}
}

// getBinaryType returns the type of an array's channel. Precision 0 stands for integers.
func getBinaryType(precision int) numberType {
	return numberType{isBinary: precision > 0, hasNegativeZero: precision > 0, precision: precision}
}

func (d *decoder) decodeArray(size int) {
	var layout arrayLayout
	layout.elementSize = d.readBounded(1, 8)
	layout.channelCount = d.readBounded(1, maxRecordSize/layout.elementSize)
	layout.isBigEndian = d.readBounded(0, 1) == 1
	prefix := d.literals[:d.readBounded(0, len(d.literals))]
	suffix := d.literals[len(prefix):]
	start, end := len(prefix), size-len(suffix)
	if !d.require(start <= end) {
		return
	}
	copy(d.output, prefix)
	copy(d.output[end:], suffix)
	for start < end {
		rowCount := d.readBounded(1, (end-start)/layout.getRecordSize())
		d.resetTable(layout.channelCount)
		for channel := range d.columns {
			precision := d.readBounded(0, layout.getFloatPrecision())
			d.columns[channel] = column{numberType: getBinaryType(precision), rowCount: rowCount}
			ranks := d.readColumn(channel)
			if d.hasFailed {
				return
			}
			elements := ranks
			if precision > 0 {
				elements = d.allocate(rowCount)
				layout.convertRanksToFloats(elements, ranks, precision)
			}
			layout.storeChannel(d.output[start+channel*layout.elementSize:], elements)
		}
		start += rowCount * layout.getRecordSize()
	}
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
