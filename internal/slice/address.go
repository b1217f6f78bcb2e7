// Package slice encodes the unit of upload of a remote, without I/O.
//
// A slice is one append to a pack: a marker, a header, object records, an object table and a trailer. It has the
// same bytes and the same Address on both servers of a pair. The address contains the digest of the header, the
// header that of the table, and the table the hash of each object, so an address determines a slice's objects.
// docs/format/remote.md gives the bytes.
package slice

import (
	"fmt"

	"github.com/cuvela/bkv/internal/codec"
)

const (
	// MaxLength bounds the length of a slice.
	MaxLength = 64 << 20
	// MaxOffset bounds the offset at which a slice starts. A writer starts another pack instead of exceeding it.
	MaxOffset = 16<<20 - 1
)

// Address locates a slice. The zero value addresses none.
type Address struct {
	Pack   codec.ID
	Offset int64
	// Length includes the marker and the trailer.
	Length int64
	// HeaderLength and CommitLength let a reader get the header and the commits with one read.
	HeaderLength, CommitLength int64
	// Digest is that of the header.
	Digest codec.ID
}

// IsZero reports whether a addresses no slice.
func (a Address) IsZero() bool { return a == Address{} }

// GetEnd returns the offset in the pack that follows the slice.
func (a Address) GetEnd() int64 { return a.Offset + a.Length }

// GetRecordsOffset returns the offset of the first record from the start of the slice.
func (a Address) GetRecordsOffset() int64 { return MarkerSize + a.HeaderLength }

func (a Address) String() string {
	return fmt.Sprintf("slice %s at offset %d of pack %s", a.Digest, a.Offset, a.Pack)
}

// AppendAddress appends the encoding of a. That of the zero address is one byte.
func AppendAddress(buffer []byte, a Address) []byte {
	if buffer = codec.AppendInt(buffer, a.Length); a.Length == 0 {
		return buffer
	}
	buffer = codec.AppendInt(append(buffer, a.Pack[:]...), a.Offset)
	buffer = codec.AppendInt(codec.AppendInt(buffer, a.HeaderLength), a.CommitLength)
	return append(buffer, a.Digest[:]...)
}

// ReadAddress decodes the result of AppendAddress, and rejects lengths that no slice can have.
func ReadAddress(decoder *codec.Decoder) (a Address) {
	if a.Length = int64(decoder.ReadBounded(MaxLength)); a.Length == 0 {
		return a
	}
	a.Pack, a.Offset = decoder.ReadID(), int64(decoder.ReadBounded(MaxOffset))
	a.HeaderLength, a.CommitLength, a.Digest = decoder.ReadInt(), decoder.ReadInt(), decoder.ReadID()
	if a.GetRecordsOffset()+a.CommitLength+TrailerSize > a.Length {
		decoder.Fail()
	}
	return a
}
