// Package bucket implements runs: immutable arrays of fixed-size entries sorted by hash, with a
// hash-prefix directory. The local index, slice tables and the remote object index are all runs.
//
// An entry is a key (a hash, or its first bytes) followed by a payload that the caller defines. A
// list of entries is their concatenation. Several entries may have the same key; Sort and Merge
// keep those in input order, so a caller that supplies the newest first finds the newest first.
//
// A run is:
//
//	entries    sorted by key
//	directory  one slot for each of the 2^bits buckets: the end index of its entries (uint32), and
//	           a checksum of those entries and their position (uint32), both little-endian
//	bits       1 byte
//
// Every read verifies the buckets that it touches, so damage is reported as failure.ErrCorrupt
// and is never taken for an absent key.
package bucket

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
	"sort"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
)

const (
	slotSize    = 8
	trailerSize = 1
	maxBits     = 27

	// MinKeySize is the length of the shortest key.
	MinKeySize = 8
	// MaxEntryCount is the largest number of entries in one run.
	MaxEntryCount = math.MaxInt32
)

// Layout holds the parameters of a run. They are not stored: reader and writer must agree on them.
type Layout struct {
	// KeySize is the length of a key, at least MinKeySize.
	KeySize int
	// PayloadSize is the length of the rest of an entry.
	PayloadSize int
	// BucketSize bounds the mean number of entries in a bucket. 8 suits memory-mapped runs.
	BucketSize int
	// PrefixBits is the number of leading bits that all keys share. The directory skips them.
	PrefixBits int
	// Seed enters every checksum, so that a run cannot pass for one with another Seed.
	Seed uint32
}

// GetEntrySize returns the length of one entry.
func (l Layout) GetEntrySize() int { return l.KeySize + l.PayloadSize }

// GetRunSize returns the length of the run that Encode makes from entryCount entries.
func (l Layout) GetRunSize(entryCount int) int64 {
	return int64(entryCount)*int64(l.GetEntrySize()) + slotSize<<l.chooseBits(entryCount) + trailerSize
}

func (l Layout) chooseBits(entryCount int) int {
	return min(bits.Len(uint(max(entryCount-1, 0)/l.BucketSize)), maxBits)
}

// GetKeyPrefix returns the first 64 bits of a key or an entry.
func GetKeyPrefix(key []byte) uint64 { return binary.BigEndian.Uint64(key) }

// geometry locates and verifies the parts of one run.
type geometry struct {
	Layout
	entryCount int
	bits       int
}

func (g *geometry) getBucketIndex(keyPrefix uint64) int {
	return int(keyPrefix << uint(g.PrefixBits) >> uint(64-g.bits))
}

// getEntryOffset returns the offset of an entry. The directory starts at index entryCount.
func (g *geometry) getEntryOffset(index int) int64 { return int64(index) * int64(g.GetEntrySize()) }

// getSlotRange returns the part of the directory that parseSlots needs for one bucket.
func (g *geometry) getSlotRange(index int) (start, end int64) {
	directory := g.getEntryOffset(g.entryCount)
	return directory + slotSize*int64(max(index-1, 0)), directory + slotSize*int64(index+1)
}

// slot describes one bucket: the entries from index start up to end.
type slot struct {
	index, start, end int
	checksum          uint32
}

func (g *geometry) parseSlots(index int, data []byte) (slot, error) {
	var start uint32
	if index > 0 {
		start, data = binary.LittleEndian.Uint32(data), data[slotSize:]
	}
	end := binary.LittleEndian.Uint32(data)
	if start > end || end > uint32(g.entryCount) {
		return slot{}, newBucketError(index)
	}
	return slot{index, int(start), int(end), binary.LittleEndian.Uint32(data[4:])}, nil
}

var getChecksumTable = sync.OnceValue(func() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) })

// computeMask returns the value that binds the checksum of a bucket to its position in this run.
func (g *geometry) computeMask(index, start, end int) uint32 {
	mask := mixBits(uint64(g.Seed)<<32 | uint64(g.entryCount))
	mask = mixBits(mask ^ (uint64(g.bits)<<32 | uint64(index)))
	return uint32(mixBits(mask ^ (uint64(start)<<32 | uint64(end))))
}

// mixBits is the SplitMix64 step.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (g *geometry) verifyBucket(s slot, entries []byte) error {
	if crc32.Checksum(entries, getChecksumTable())^g.computeMask(s.index, s.start, s.end) != s.checksum {
		return newBucketError(s.index)
	}
	return nil
}

func newBucketError(index int) error {
	return failure.Errorf(failure.ErrCorrupt, "index bucket %d does not match its checksum", index)
}

func newSizeError(size int64) error {
	return failure.Errorf(failure.ErrCorrupt, "index run has an invalid size of %d bytes", size)
}

// SelectRange returns the part of the sorted entries whose first len(low) bytes are at least low and
// whose first len(high) bytes are at most high. Neither bound may be longer than a key.
func (l Layout) SelectRange(entries, low, high []byte) []byte {
	size := l.GetEntrySize()
	start := sort.Search(len(entries)/size, func(i int) bool {
		return bytes.Compare(entries[i*size:][:len(low)], low) >= 0
	}) * size
	end := start
	for end < len(entries) && bytes.Compare(entries[end:][:len(high)], high) <= 0 {
		end += size
	}
	return entries[start:end:end]
}
