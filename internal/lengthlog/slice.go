package lengthlog

import "github.com/cuvela/bkv/internal/codec"

// Limits on the parts of one slice. Writers stay far below them.
const (
	MaxHeaderLength = 16 << 20
	MaxTableLength  = 64 << 20
	MaxDataLength   = 64 << 20
)

// MinSliceSize is the length of the shortest encoded Slice.
const MinSliceSize = 21

// Slice locates one upload in a pack: a header followed by an object table in the index file, and
// one extent of records in the data file. The offsets are here and not in the header, so that the
// two appends can be sent, and sent again, independently.
type Slice struct {
	Pack         ID
	HeaderDigest ID
	IndexOffset  int64
	HeaderLength int64
	TableLength  int64
	DataOffset   int64
	DataLength   int64
}

// GetSize returns the total length of the slice's header, table and data.
func (s Slice) GetSize() int64 { return s.HeaderLength + s.TableLength + s.DataLength }

// GetTableOffset returns the offset of the object table in the index file.
func (s Slice) GetTableOffset() int64 { return s.IndexOffset + s.HeaderLength }

// GetLengths returns the file lengths that include the slice.
func (s Slice) GetLengths() Lengths {
	return Lengths{Data: s.DataOffset + s.DataLength, Index: s.GetTableOffset() + s.TableLength}
}

// Append appends the encoding of s.
func (s Slice) Append(buffer []byte) []byte {
	buffer = append(append(buffer, s.Pack[:]...), s.HeaderDigest[:]...)
	for _, field := range [...]int64{s.IndexOffset, s.HeaderLength, s.TableLength, s.DataOffset, s.DataLength} {
		buffer = codec.AppendInt(buffer, field)
	}
	return buffer
}

// ReadSlice decodes the output of Slice.Append.
func ReadSlice(decoder *codec.Decoder) (s Slice) {
	decoder.ReadInto(s.Pack[:])
	decoder.ReadInto(s.HeaderDigest[:])
	s.IndexOffset = decoder.ReadInt()
	s.HeaderLength = int64(decoder.ReadBounded(MaxHeaderLength))
	s.TableLength = int64(decoder.ReadBounded(MaxTableLength))
	s.DataOffset = decoder.ReadInt()
	s.DataLength = int64(decoder.ReadBounded(MaxDataLength))
	return s
}

// Lengths are the lengths of a pack's two files.
type Lengths struct {
	Data  int64 `json:"data"`
	Index int64 `json:"index"`
}

// Extend returns the larger of each length.
func (l Lengths) Extend(other Lengths) Lengths {
	return Lengths{Data: max(l.Data, other.Data), Index: max(l.Index, other.Index)}
}

// Covers reports whether neither of other's lengths exceeds l's.
func (l Lengths) Covers(other Lengths) bool { return l.Extend(other) == l }
