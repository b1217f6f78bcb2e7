package bucket

import (
	"bytes"
	"io"
)

// Run reads a run in place, usually from a memory-mapped file. It is safe for concurrent use. The
// entries that its methods return alias the run's data.
type Run struct {
	geometry
	data []byte
}

// Open returns the run in data, in constant time. Buckets are verified when they are read.
func Open(layout Layout, data []byte) (*Run, error) {
	size, entrySize := int64(len(data)), int64(layout.GetEntrySize())
	if size == 0 || data[size-1] > maxBits {
		return nil, newSizeError(size)
	}
	bits := int(data[size-1])
	entryBytes := size - trailerSize - slotSize<<bits
	if entryBytes < 0 || entryBytes%entrySize != 0 || entryBytes/entrySize > MaxEntryCount {
		return nil, newSizeError(size)
	}
	return &Run{geometry{layout, int(entryBytes / entrySize), bits}, data}, nil
}

// Decode verifies a whole run and returns its entries, which alias data.
func Decode(layout Layout, data []byte) ([]byte, error) {
	run, err := Open(layout, data)
	if err != nil {
		return nil, err
	}
	return run.ReadAll()
}

// Len returns the number of entries.
func (r *Run) Len() int { return r.entryCount }

// GetBucketCount returns the number of buckets.
func (r *Run) GetBucketCount() int { return 1 << r.bits }

// ReadBucket returns the entries of one bucket. It lets a caller salvage a corrupt run.
func (r *Run) ReadBucket(index int) ([]byte, error) { return r.readBuckets(index, index) }

// ReadAll returns every entry.
func (r *Run) ReadAll() ([]byte, error) { return r.readBuckets(0, r.GetBucketCount()-1) }

// readBuckets returns the entries of the buckets from first to last inclusive.
func (r *Run) readBuckets(first, last int) ([]byte, error) {
	var start, end int64
	for index := first; index <= last; index++ {
		slotStart, slotEnd := r.getSlotRange(index)
		s, err := r.parseSlots(index, r.data[slotStart:slotEnd])
		if err != nil {
			return nil, err
		}
		bucketStart := r.getEntryOffset(s.start)
		if index == first {
			start = bucketStart
		}
		end = r.getEntryOffset(s.end)
		if err := r.verifyBucket(s, r.data[bucketStart:end]); err != nil {
			return nil, err
		}
	}
	return r.data[start:end:end], nil
}

// Find returns the entries whose key equals key, or none. It does not allocate.
func (r *Run) Find(key []byte) ([]byte, error) {
	entries, err := r.ReadBucket(r.getBucketIndex(GetKeyPrefix(key)))
	return r.SelectRange(entries, key, key), err
}

// FindPrefix returns the entries whose key starts with the first bitCount bits of prefix. bitCount
// is at least PrefixBits, and at most the length in bits of both prefix and a key.
func (r *Run) FindPrefix(prefix []byte, bitCount int) ([]byte, error) {
	low, high := make([]byte, r.KeySize), bytes.Repeat([]byte{0xff}, r.KeySize)
	index := copy(low, prefix[:bitCount/8])
	copy(high, low[:index])
	if bitCount%8 != 0 {
		mask := byte(0xff) >> (bitCount % 8)
		low[index], high[index] = prefix[index]&^mask, prefix[index]|mask
	}
	entries, err := r.readBuckets(r.getBucketIndex(GetKeyPrefix(low)), r.getBucketIndex(GetKeyPrefix(high)))
	return r.SelectRange(entries, low, high), err
}

// NewSource returns a Source of the run's entries that verifies each bucket as it reaches it.
func (r *Run) NewSource() Source {
	index := -1
	return func() ([]byte, error) {
		if index++; index >= r.GetBucketCount() {
			return nil, io.EOF
		}
		return r.ReadBucket(index)
	}
}
