package bucket

import (
	"context"
	"encoding/binary"
	"slices"
)

// The digest of a set of keys is the sum modulo 2^64 of ComputeKeyDigest over its distinct key
// prefixes. Sums make the digest of a region independent of how its keys are split among runs.
//
// A digest section may follow a run. It holds the digests of all regions at several depths: each
// multiple of DigestStep between PrefixBits and the depth of the buckets, then that depth. A stored
// digest is XORed with a mask, so damage yields an arbitrary value, which differs from any other
// digest and makes a comparison read the checksummed buckets.
const (
	digestSize = 8

	// DigestStep is the number of bits between two stored levels of digests.
	DigestStep = 4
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

// ComputeKeyDigest returns the digest of the set that holds only keyPrefix.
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

// GetBucketDepth returns the depth of the buckets in the run that Encode makes from entryCount entries.
func (l Layout) GetBucketDepth(entryCount int) int { return l.PrefixBits + l.chooseBits(entryCount) }

// getNextLevel returns the depth of the stored level below depth.
func (g *geometry) getNextLevel(depth int) int {
	return min((depth/DigestStep+1)*DigestStep, g.PrefixBits+g.bits)
}

func (g *geometry) computeDigestMask(offset int64) uint64 {
	return mixBits(uint64(g.Seed)<<32 ^ uint64(offset))
}

// AppendDigests appends the digest section to run, which Encode made from entries.
func AppendDigests(layout Layout, run, entries []byte) []byte {
	entryCount := len(entries) / layout.GetEntrySize()
	g := geometry{layout, entryCount, layout.chooseBits(entryCount)}
	if g.bits == 0 {
		return run
	}
	digests := make([]uint64, 1<<g.bits)
	for i, region := range NewRegion(GetKeyPrefix(entries), g.PrefixBits).Split(g.PrefixBits + g.bits) {
		digests[i], _ = layout.ComputeDigests(layout.SelectRegion(entries, region))
	}
	for depth := g.PrefixBits; depth < g.PrefixBits+g.bits; {
		depth = g.getNextLevel(depth)
		for children := range slices.Chunk(digests, 1<<(g.PrefixBits+g.bits-depth)) {
			var sum uint64
			for _, digest := range children {
				sum += digest
			}
			run = binary.LittleEndian.AppendUint64(run, sum^g.computeDigestMask(int64(len(run))))
		}
	}
	return run
}

// GetStoredDepth returns the depth of the stored digests that ReadDigests sums for a region at depth.
func (r *RangeReader) GetStoredDepth(depth int) int { return r.getNextLevel(depth - 1) }

// ReadDigests returns the digests of regions from the run's digest section. The regions are in
// ascending order and have one depth, greater than PrefixBits and at most GetBucketDepth.
func (r *RangeReader) ReadDigests(ctx context.Context, regions []Region) ([]uint64, error) {
	if len(regions) == 0 {
		return nil, nil
	}
	levelOffset, depth := r.GetRunSize(r.entryCount), r.getNextLevel(r.PrefixBits)
	for ; depth < regions[0].Depth; depth = r.getNextLevel(depth) {
		levelOffset += digestSize << (depth - r.PrefixBits)
	}
	ranges := make([]byteRange, len(regions))
	for i, region := range regions {
		start := levelOffset + digestSize*int64(region.Start<<r.PrefixBits>>(64-depth+r.PrefixBits))
		ranges[i] = byteRange{start, start + digestSize<<(depth-region.Depth)}
	}
	parts, err := r.readRanges(ctx, ranges)
	if err != nil {
		return nil, err
	}
	digests := make([]uint64, len(regions))
	for i, part := range parts {
		for offset := 0; offset < len(part); offset += digestSize {
			digests[i] += binary.LittleEndian.Uint64(part[offset:]) ^ r.computeDigestMask(ranges[i].start+int64(offset))
		}
	}
	return digests, nil
}
