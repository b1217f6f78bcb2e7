// Package codec reads and writes the binary fields that all stored formats are built from.
// Decoding treats its input as untrusted: it never panics, and never allocates.
package codec

import (
	"encoding/binary"
	"math"

	"github.com/cuvela/bkv/internal/failure"
)

// AppendInt appends a non-negative value as an unsigned varint.
func AppendInt[T ~int | ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBytes appends value after its varint length.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(AppendInt(buffer, len(value)), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// MaxInt bounds every decoded integer, so that sums of a few of them cannot overflow.
const MaxInt = math.MaxInt64 >> 4

// Decoder consumes fields from a buffer. After the first malformed field every read returns a zero
// value, so callers check once, with Finish.
type Decoder struct {
	rest   []byte
	failed bool
}

// NewDecoder returns a Decoder over data. Slices that it returns alias data.
func NewDecoder(data []byte) *Decoder { return &Decoder{rest: data} }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.rest, d.failed = nil, true }

// HasFailed reports whether a field was malformed.
func (d *Decoder) HasFailed() bool { return d.failed }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.rest) }

// ReadRaw returns the next length bytes.
func (d *Decoder) ReadRaw(length int) []byte {
	if length < 0 || length > len(d.rest) {
		d.Fail()
		return nil
	}
	field := d.rest[:length:length]
	d.rest = d.rest[length:]
	return field
}

// ReadInto fills destination.
func (d *Decoder) ReadInto(destination []byte) { copy(destination, d.ReadRaw(len(destination))) }

// ReadUint8 returns the next byte.
func (d *Decoder) ReadUint8() byte {
	var field [1]byte
	d.ReadInto(field[:])
	return field[0]
}

// ReadBool returns a field written by AppendBool.
func (d *Decoder) ReadBool() bool { return d.ReadBounded(1) == 1 }

// ReadInt returns a varint of at most MaxInt. Only the shortest encoding is accepted.
func (d *Decoder) ReadInt() int64 {
	value, length := binary.Uvarint(d.rest)
	if length <= 0 || value > MaxInt || (length > 1 && d.rest[length-1] == 0) {
		d.Fail()
		return 0
	}
	d.rest = d.rest[length:]
	return int64(value)
}

// ReadBounded returns a varint of at most limit.
func (d *Decoder) ReadBounded(limit int) int {
	value := d.ReadInt()
	if value > int64(limit) {
		d.Fail()
		return 0
	}
	return int(value)
}

// ReadCount returns the length of a list whose elements take at least elementSize bytes each. A
// count that the unread bytes cannot hold is malformed, which bounds the caller's allocation.
func (d *Decoder) ReadCount(elementSize int) int { return d.ReadBounded(len(d.rest) / elementSize) }

// ReadBytes returns a field written by AppendBytes.
func (d *Decoder) ReadBytes() []byte { return d.ReadRaw(d.ReadCount(1)) }

// Finish returns failure.ErrCorrupt, naming subject, if a field was malformed or bytes remain.
func (d *Decoder) Finish(subject string) error {
	if d.failed || len(d.rest) > 0 {
		return failure.Errorf(failure.ErrCorrupt, "malformed %s", subject)
	}
	return nil
}
