package slice

import (
	"bytes"
	"encoding/binary"

	"github.com/cuvela/bkv/internal/codec"
)

const (
	// MarkerSize is the length of the marker that starts a slice.
	MarkerSize = 48
	// TrailerSize is the length of the trailer that ends a slice.
	TrailerSize = 4 + 2*codec.IDSize

	markerMagic = "bkv3"
)

// EncodeMarker returns the first bytes of the slice at a. They hold the whole address, so a pack can be read
// without a record. The offset is the rollback copy: the length of the pack before this slice.
func EncodeMarker(a Address) []byte {
	marker := append(append(make([]byte, 0, MarkerSize), markerMagic...), a.Pack[:]...)
	marker = binary.BigEndian.AppendUint64(marker, uint64(a.Offset))
	for _, length := range []int64{a.Length, a.HeaderLength, a.CommitLength} {
		marker = binary.BigEndian.AppendUint32(marker, uint32(length))
	}
	marker = append(marker, a.Digest[:]...)
	checksum := codec.ComputeDigest(marker)
	return append(marker, checksum[:]...)
}

// EncodeTrailer returns the last bytes of the slice at a.
func EncodeTrailer(a Address) []byte {
	trailer := append(binary.BigEndian.AppendUint32(make([]byte, 0, TrailerSize), uint32(a.Length)), a.Digest[:]...)
	return append(trailer, EncodeMarker(a)[MarkerSize-codec.IDSize:]...)
}

// GetTrailerLength returns the slice's length in trailer, which has TrailerSize bytes. Only the marker at that distance confirms it.
func GetTrailerLength(trailer []byte) int64 { return int64(binary.BigEndian.Uint32(trailer)) }

// DecodeMarker returns the address in the marker at the start of data. A value can contain a valid marker, so the
// caller compares the address with the location of data.
func DecodeMarker(data []byte) (a Address, isValid bool) {
	if len(data) < MarkerSize {
		return Address{}, false
	}
	readLength := func(offset int) int64 { return int64(binary.BigEndian.Uint32(data[offset:])) }
	a = Address{
		Pack: codec.ID(data[4:]), Offset: int64(binary.BigEndian.Uint64(data[12:])),
		Length: readLength(20), HeaderLength: readLength(24), CommitLength: readLength(28), Digest: codec.ID(data[32:]),
	}
	decoder := codec.NewDecoder(AppendAddress(nil, a))
	if ReadAddress(decoder).IsZero() || decoder.HasFailed() || !bytes.HasPrefix(data, EncodeMarker(a)) {
		return Address{}, false
	}
	return a, true
}

// MatchesTrailer accepts half a trailer, since one corrupt byte is no reason to take a server out of service.
func MatchesTrailer(address Address, data []byte) bool {
	trailer := EncodeTrailer(address)
	return len(data) == len(trailer) && (bytes.HasPrefix(data, trailer[:len(trailer)-codec.IDSize]) || bytes.HasSuffix(data, trailer[len(trailer)-codec.IDSize:]))
}
