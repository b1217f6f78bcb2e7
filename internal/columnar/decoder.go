package columnar

import (
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
)

// A frame may cost workPerByte units for each byte of its value, plus baseWork. Each sequence costs
// its length plus sequenceWork. This bounds the decoder's time and memory.
const (
	workPerByte  = 8
	baseWork     = 1 << 16
	sequenceWork = 32
)

// decoder holds the buffers of one Decode call. After the first malformed field, reads return
// values within their ranges, and sequences are left unspecified.
type decoder struct {
	table
	literals      []byte
	bits          bitReader
	remainingWork int
	hasFailed     bool
	// texts holds the literals, and then the printed numbers. cursors holds the index of each column's next span.
	texts   []byte
	cursors []int
	output  []byte
}

// decodeFrame returns the value in frame. The result is valid until the next call.
func (d *decoder) decodeFrame(frame []byte) ([]byte, error) {
	header := codec.NewDecoder(frame)
	layout := header.ReadBounded(layoutArray)
	size := header.ReadBounded(MaxSize)
	compressed := header.ReadBytes()
	bitStream := header.ReadRaw(header.Len())
	if err := header.Finish("columnar frame header"); err != nil {
		return nil, err
	}
	literals, err := decompressor.DecodeAll(compressed, d.literals[:0])
	if err != nil {
		return nil, failure.Errorf(failure.ErrCorrupt, "decompress literals of columnar frame: %w", err)
	}
	return d.decodeStreams(layout, size, literals, bitStream)
}

func (d *decoder) decodeStreams(layout, size int, literals, bitStream []byte) ([]byte, error) {
	d.literals = literals
	d.bits.reset(bitStream)
	d.remainingWork = workPerByte*size + baseWork
	d.hasFailed = false
	d.output = resizeSlice(&d.arena, d.output, size+numberBufferSize)
	if layout == layoutText {
		d.decodeText(size)
	} else {
		d.decodeArray(size)
	}
	if d.hasFailed || !d.bits.isAtEnd() {
		return nil, failure.Errorf(failure.ErrCorrupt, "malformed columnar frame")
	}
	return d.output[:size], nil
}

// require marks the frame as malformed unless condition holds, and reports whether it is valid so far.
func (d *decoder) require(condition bool) bool {
	if !condition {
		d.hasFailed = true
	}
	return !d.hasFailed
}

func (d *decoder) readInteger() int64 { return decodeZigzag(d.readUnsigned()) }

func (d *decoder) readUnsigned() uint64 {
	value, isValid := d.bits.readUnsigned()
	d.require(isValid)
	return value
}

// readBounded returns the next unsigned integer, which must be from minimum to maximum inclusive.
func (d *decoder) readBounded(minimum, maximum int) int {
	value := int64(d.readUnsigned())
	if !d.require(value >= int64(minimum) && value <= int64(maximum)) {
		return minimum
	}
	return int(value)
}
