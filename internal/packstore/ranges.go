package packstore

import (
	"fmt"
	"path"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/slice"
)

// RangeFile names a file with the consecutive slices from offset From to offset To of a pack.
type RangeFile struct {
	Pack     codec.ID
	From, To int64
	// Digest is that of the digests of the slices.
	Digest codec.ID
}

// NewRangeFile returns the name of the file with addresses, which are consecutive in one pack.
func NewRangeFile(addresses []slice.Address) RangeFile {
	var digests []byte
	for _, address := range addresses {
		digests = append(digests, address.Digest[:]...)
	}
	return RangeFile{addresses[0].Pack, addresses[0].Offset, addresses[len(addresses)-1].GetEnd(), codec.ComputeDigest(digests)}
}

// GetName returns the file name without its directory.
func (f RangeFile) GetName() string {
	return fmt.Sprintf("%s.%x-%x-%s", f.Pack, f.From, f.To, f.Digest)
}

// ParseRangeFile decodes the result of GetName.
func ParseRangeFile(name string) (f RangeFile, isValid bool) {
	var packID, digest string
	_, _ = fmt.Sscanf(name, "%16s.%x-%x-%16s", &packID, &f.From, &f.To, &digest) // A malformed field fails the comparison.
	f.Pack, _ = codec.ParseID(packID)
	f.Digest, _ = codec.ParseID(digest)
	return f, 0 <= f.From && f.From < f.To && f.GetName() == name
}

// GetRangePath returns the path of a range file.
func (s Store) GetRangePath(f RangeFile) string {
	return path.Join(path.Dir(s.GetPackPath(f.Pack, "")), f.GetName())
}
