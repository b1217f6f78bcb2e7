package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// An adaptive Rice code stores code>>width in unary, and then the low width bits of code. The width
// follows a moving sum of the preceding codes, so no table is stored.
const (
	// escapeQuotient zero bits announce a code that is stored with an explicit length.
	escapeQuotient = 8
	// escapeLengthBits is the size of that length.
	escapeLengthBits = 6
	// The moving sum is about the mean code times 1<<windowBits.
	windowBits = 3
	// batchLength codes share a width.
	batchLength = 4
	// maxWidth keeps the moving sum below 1<<64.
	maxWidth = 56
	// maxFastWidth is the greatest width at which a code without escape fits in one 64-bit access.
	maxFastWidth = 56 - escapeQuotient
	// maxPairWidth is the greatest width at which two such codes do.
	maxPairWidth = 56/2 - escapeQuotient
	// maxCodeSize is the greatest size of one code, in bytes.
	maxCodeSize = 11
	// A writer reserves space for reservedCodeCount codes at a time, as most are far shorter than maxCodeSize.
	reservedCodeCount = 64 * batchLength
	// paddingSize lets the last batch of a buffer be accessed in 64-bit words.
	paddingSize = batchLength*maxCodeSize + 16
)

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

func decodeZigzag(code uint64) int64 { return int64(code>>1) ^ -int64(code&1) }

func getInitialSum(width int) uint64 { return 3 << (windowBits - 1) << width }

func getWidth(sum uint64) uint { return min(uint(bits.Len64(sum>>windowBits|1))-1, maxWidth) & 63 }

// updateSum adds a batch of codes to the moving sum.
func updateSum(sum, batchSum uint64) uint64 { return sum - sum/(1<<windowBits/batchLength) + batchSum }

// bitWriter appends bits, least significant first.
type bitWriter struct {
	buffer   []byte
	position uint
	// pending holds the bits of the last, incomplete byte.
	pending uint64
}

func (w *bitWriter) reset() { w.position, w.pending = 0, 0 }

func (w *bitWriter) getBytes() []byte { return w.buffer[:(w.position+7)/8] }

// storeBits writes a value of count bits, at most 56.
func (w *bitWriter) storeBits(value uint64, count uint) {
	position := w.position
	word := w.pending | value<<(position&7)
	binary.LittleEndian.PutUint64(w.buffer[position/8:position/8+8:position/8+8], word)
	w.position, w.pending = position+count, word>>((position&7+count)&56)
}

// writeBits writes the low count bits of value.
func (w *bitWriter) writeBits(value uint64, count uint) {
	for count > 0 {
		partCount := min(count, 32)
		w.storeBits(value&(1<<partCount-1), partCount)
		value >>= partCount
		count -= partCount
	}
}

func (w *bitWriter) writeRice(values []int64, center int64, initialWidth int) {
	sum := getInitialSum(initialWidth)
	for part := range slices.Chunk(values, reservedCodeCount) {
		w.reserveCodes(len(part))
		for len(part) > 0 {
			part, sum = w.writeNarrowBatches(part, center, sum)
			if count := min(len(part), batchLength); count > 0 {
				sum = updateSum(sum, w.writeBatch(part[:count], center, getWidth(sum)))
				part = part[count:]
			}
		}
	}
}

// writeNarrowBatches writes whole batches until one has an escape or a width above maxPairWidth. It
// returns the remaining values and the moving sum.
func (w *bitWriter) writeNarrowBatches(values []int64, center int64, sum uint64) ([]int64, uint64) {
	index := 0
	for ; index < len(values)-3; index += batchLength {
		width := getWidth(sum)
		first, second := encodeZigzag(values[index]-center), encodeZigzag(values[index+1]-center)
		third, fourth := encodeZigzag(values[index+2]-center), encodeZigzag(values[index+3]-center)
		if (first|second|third|fourth)>>width >= escapeQuotient || width > maxPairWidth {
			break
		}
		sum = updateSum(sum, first+second+third+fourth)
		w.storeBits(encodePair(first, second, width))
		w.storeBits(encodePair(third, fourth, width))
	}
	return values[index:], sum
}

func encodePair(first, second uint64, width uint) (word uint64, bitCount uint) {
	mask := uint64(1)<<width - 1
	firstOffset := uint(first >> width)
	secondOffset := firstOffset + 1 + width + uint(second>>width)
	return (first&mask*2+1)<<(firstOffset&63) | (second&mask*2+1)<<(secondOffset&63), secondOffset + 1 + width
}

// writeBatch returns the sum of the codes, in which an escaped one counts as the least such code.
func (w *bitWriter) writeBatch(values []int64, center int64, width uint) (sum uint64) {
	width &= 63
	for _, value := range values {
		code := encodeZigzag(value - center)
		if quotient := code >> width; quotient < escapeQuotient && width <= maxFastWidth {
			w.storeBits((code&(1<<width-1)<<1|1)<<quotient, uint(quotient)+1+width)
			sum += code
		} else {
			w.writeLongCode(code, width)
			sum += min(code, escapeQuotient<<width)
		}
	}
	return sum
}

func (w *bitWriter) writeLongCode(code uint64, width uint) {
	if quotient := code >> width; quotient < escapeQuotient {
		w.writeBits(1<<quotient, uint(quotient)+1)
		w.writeBits(code, width)
		return
	}
	length := uint(bits.Len64(code)) - 1
	w.writeBits(uint64(length)<<escapeQuotient, escapeQuotient+escapeLengthBits)
	w.writeBits(code, length)
}

// bitReader reads what bitWriter wrote.
type bitReader struct {
	// buffer is a copy of the stream, followed by paddingSize zero bytes.
	buffer   []byte
	position uint
	bitCount uint
}

func (r *bitReader) reset(stream []byte) {
	r.buffer = append(append(r.buffer[:0], stream...), make([]byte, paddingSize)...)
	r.position = 0
	r.bitCount = 8 * uint(len(stream))
}

// isAtEnd reports whether the last bit read was in the last byte of the stream.
func (r *bitReader) isAtEnd() bool { return (r.position+7)&^7 == r.bitCount }

// loadBits returns at least 57 bits, starting at position.
func loadBits(buffer []byte, position uint) uint64 {
	return binary.LittleEndian.Uint64(buffer[position/8:position/8+8:position/8+8]) >> (position & 7)
}

func (r *bitReader) readBits(count uint) uint64 {
	value := loadBits(r.buffer, r.position) | loadBits(r.buffer, r.position+32)<<32
	r.position += count
	return value & (1<<count - 1)
}

// readRice fills values, and reports false if it starts a batch beyond the end of the stream.
func (r *bitReader) readRice(values []int64, center int64, initialWidth int) bool {
	sum := getInitialSum(initialWidth)
	for {
		values, sum = r.readNarrowBatches(values, center, sum)
		if len(values) == 0 || r.position >= r.bitCount {
			return len(values) == 0
		}
		count := min(len(values), batchLength)
		sum = updateSum(sum, r.readBatch(values[:count], center, getWidth(sum)))
		values = values[count:]
	}
}

// readNarrowBatches is the inverse of writeNarrowBatches. It also stops at the end of the stream.
func (r *bitReader) readNarrowBatches(values []int64, center int64, sum uint64) ([]int64, uint64) {
	index := 0
	for ; index < len(values)-3; index += batchLength {
		width := getWidth(sum)
		if width > maxPairWidth || r.position >= r.bitCount {
			break
		}
		first, firstSize, word := decodeCode(loadBits(r.buffer, r.position), width)
		second, secondSize, _ := decodeCode(word, width)
		position := r.position + firstSize + secondSize
		third, thirdSize, word := decodeCode(loadBits(r.buffer, position), width)
		fourth, fourthSize, _ := decodeCode(word, width)
		if (first|second|third|fourth)>>width >= escapeQuotient {
			break
		}
		r.position = position + thirdSize + fourthSize
		sum = updateSum(sum, first+second+third+fourth)
		values[index], values[index+1] = center+decodeZigzag(first), center+decodeZigzag(second)
		values[index+2], values[index+3] = center+decodeZigzag(third), center+decodeZigzag(fourth)
	}
	return values[index:], sum
}

// decodeCode returns the first code in word, its size and the bits after it. For an escape, the
// code's quotient is escapeQuotient.
func decodeCode(word uint64, width uint) (code uint64, bitCount uint, rest uint64) {
	quotient := uint(bits.TrailingZeros8(uint8(word)))
	word >>= (quotient + 1) & 63
	return uint64(quotient)<<width | word&(1<<width-1), quotient + 1 + width, word >> width
}

// readBatch returns the same sum as writeBatch.
func (r *bitReader) readBatch(values []int64, center int64, width uint) (sum uint64) {
	width &= 63
	position := r.position
	for index := range values {
		word := loadBits(r.buffer, position)
		if word&(1<<escapeQuotient-1) == 0 || width > maxFastWidth {
			r.position = position
			return sum + r.readLongCodes(values[index:], center, width)
		}
		code, bitCount, _ := decodeCode(word, width)
		position += bitCount
		sum += code
		values[index] = center + decodeZigzag(code)
	}
	r.position = position
	return sum
}

// readLongCodes decodes a batch whose codes may have any length.
func (r *bitReader) readLongCodes(values []int64, center int64, width uint) (sum uint64) {
	for index := range values {
		var code uint64
		if quotient := uint(bits.TrailingZeros64(loadBits(r.buffer, r.position))); quotient < escapeQuotient {
			r.position += quotient + 1
			code = uint64(quotient)<<width | r.readBits(width)
		} else {
			r.position += escapeQuotient
			length := uint(r.readBits(escapeLengthBits))
			code = 1<<length | r.readBits(length)
		}
		sum += min(code, escapeQuotient<<width)
		values[index] = center + decodeZigzag(code)
	}
	return sum
}

// writeUnsigned writes value in an Elias delta code: its bit length plus 1 in a gamma code, and then
// its bits below the highest.
func (w *bitWriter) writeUnsigned(value uint64) {
	w.reserveCodes(1)
	length := uint(bits.Len64(value))
	zeroCount := uint(bits.Len(length+1)) - 1
	w.storeBits((uint64(length+1-1<<zeroCount)<<1|1)<<zeroCount, 2*zeroCount+1)
	w.writeBits(value, max(length, 1)-1)
}

// writeCounts writes each of values, which are not negative.
func (w *bitWriter) writeCounts(values ...int) {
	for _, value := range values {
		w.writeUnsigned(uint64(value))
	}
}

// reserveCodes grows the buffer to hold count more codes.
func (w *bitWriter) reserveCodes(count int) {
	if size := count*maxCodeSize + paddingSize; int(w.position/8)+size >= len(w.buffer) {
		w.buffer = append(w.buffer, make([]byte, size)...)
	}
}

func (r *bitReader) readUnsigned() (value uint64, isValid bool) {
	if r.position >= r.bitCount {
		return 0, false
	}
	word := loadBits(r.buffer, r.position)
	zeroCount := uint(bits.TrailingZeros64(word|1<<7)) & 7
	r.position += 2*zeroCount + 1
	length := uint(word>>(zeroCount+1))&(1<<zeroCount-1) + 1<<zeroCount - 1
	if length == 0 || length > 64 {
		return 0, length == 0
	}
	return 1<<(length-1) | r.readBits(length-1), true
}
