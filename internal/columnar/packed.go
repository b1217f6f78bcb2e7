package columnar

import (
	"math/bits"
	"slices"
)

// planPacked stores each value's distance from the least one in a fixed number of bits, which suits uniformly
// distributed values. It returns nil if a sample shows that this takes at least maxBitCount bits.
func planPacked(values []int64, maxBitCount int) *plan {
	if _, width := measureRange(values, len(values)/16+1); width*len(values) >= maxBitCount {
		return nil
	}
	minimum, width := measureRange(values, 1)
	if width > maxWidth {
		return nil
	}
	result := newPlan(methodPacked, []uint64{encodeZigzag(minimum), uint64(width)})
	result.values = values
	result.bitCount += width * len(values)
	return result
}

// measureRange returns the least of the values at multiples of stride, and the bit length of their range.
func measureRange(values []int64, stride int) (minimum int64, width int) {
	minimum, maximum := values[0], values[0]
	for index := stride; index < len(values); index += stride {
		minimum, maximum = min(minimum, values[index]), max(maximum, values[index])
	}
	return minimum, bits.Len64(uint64(maximum - minimum))
}

func (w *bitWriter) writePacked(values []int64, minimum int64, width uint) {
	for part := range slices.Chunk(values, reservedCodeCount) {
		w.reserveCodes(len(part))
		for _, value := range part {
			w.storeBits(uint64(value-minimum), width)
		}
	}
}

// readPacked fills values, and reports false if the stream is too short.
func (r *bitReader) readPacked(values []int64, minimum int64, width uint) bool {
	position := r.position
	end := position + width*uint(len(values))
	if end > r.bitCount {
		return false
	}
	mask := uint64(1)<<width - 1
	for index := range values {
		values[index] = minimum + int64(loadBits(r.buffer, position)&mask)
		position += width
	}
	r.position = end
	return true
}
