package bucket

import (
	"encoding/binary"
)

// Region is the range of keys whose first Depth bits equal those of Start. Its other bits are zero.
type Region struct {
	Start uint64
	Depth int
}

// NewRegion returns the region at depth that contains keyPrefix.
func NewRegion(keyPrefix uint64, depth int) Region {
	return Region{keyPrefix &^ Region{Depth: depth}.GetLast(), depth}
}

// GetLast returns the largest key prefix in r.
func (r Region) GetLast() uint64 { return r.Start | ^uint64(0)>>r.Depth }

// Split returns the parts of r at depth, which is at least r.Depth, in ascending order.
func (r Region) Split(depth int) []Region {
	parts := make([]Region, 1<<(depth-r.Depth))
	for i := range parts {
		parts[i] = Region{r.Start | uint64(i)<<(64-depth), depth}
	}
	return parts
}

// SelectRegion returns the part of the sorted entries that lies in region.
func (l Layout) SelectRegion(entries []byte, region Region) []byte {
	var low, high [MinKeySize]byte
	binary.BigEndian.PutUint64(low[:], region.Start)
	binary.BigEndian.PutUint64(high[:], region.GetLast())
	return l.SelectRange(entries, low[:], high[:])
}

// ComputeKeyDigest returns the digest of the set that holds only keyPrefix. That of any set is the sum modulo 2^64 over its
// distinct key prefixes.
func ComputeKeyDigest(keyPrefix uint64) uint64 { return mixBits(keyPrefix) }

// ComputeDigests returns the digest of the key set of the sorted entries, and the sum of
// ComputeKeyDigest over the entries that repeat a key prefix.
func (l Layout) ComputeDigests(entries []byte) (setDigest, duplicateDigest uint64) {
	size := l.GetEntrySize()
	for offset := 0; offset < len(entries); offset += size {
		keyPrefix := GetKeyPrefix(entries[offset:])
		if offset > 0 && keyPrefix == GetKeyPrefix(entries[offset-size:]) {
			duplicateDigest += ComputeKeyDigest(keyPrefix)
		} else {
			setDigest += ComputeKeyDigest(keyPrefix)
		}
	}
	return setDigest, duplicateDigest
}
