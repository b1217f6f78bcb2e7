package bucket

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
)

const (
	// DefaultRequestCost is the number of bytes that take as long as one more request, with 32
	// requests in flight at 100 Mbit/s and a round trip of 40 ms.
	DefaultRequestCost = 16 << 10
	// maxWholeRunSize is the size up to which a run is read in one request, whatever the keys.
	maxWholeRunSize = 4 << 10
	// maxConcurrentReads bounds the requests in flight for one run.
	maxConcurrentReads = 256
)

// ReadFunc reads up to length bytes at offset from the start of a run. Fewer bytes mean that the
// file ends there. It is called concurrently.
type ReadFunc func(ctx context.Context, offset, length int64) ([]byte, error)

// RangeReader reads a run that Encode made by range reads: first directory slots, then buckets. It
// is safe for concurrent use.
type RangeReader struct {
	geometry
	read        ReadFunc
	requestCost int64
}

// NewRangeReader returns a reader of a run with entryCount entries. Ranges that are at most
// requestCost bytes apart are coalesced into one request.
func NewRangeReader(layout Layout, entryCount int, read ReadFunc, requestCost int64) *RangeReader {
	return &RangeReader{geometry{layout, entryCount, layout.chooseBits(entryCount)}, read, requestCost}
}

// Search is RangeReader.Search for a run of size bytes.
func Search(ctx context.Context, layout Layout, size int64, read ReadFunc, keys [][]byte) ([][]byte, error) {
	entryCount := sort.Search(MaxEntryCount, func(count int) bool { return layout.GetRunSize(count) >= size })
	if layout.GetRunSize(entryCount) != size {
		return nil, newSizeError(size)
	}
	return NewRangeReader(layout, entryCount, read, DefaultRequestCost).Search(ctx, keys)
}

// GetBucketIndex returns the index of the bucket for the keys that start with keyPrefix.
func (r *RangeReader) GetBucketIndex(keyPrefix uint64) int { return r.getBucketIndex(keyPrefix) }

// Search returns, for each of keys, the entries that start with it. A key may be truncated to MinKeySize.
func (r *RangeReader) Search(ctx context.Context, keys [][]byte) ([][]byte, error) {
	indexes := make([]int, len(keys))
	for i, key := range keys {
		indexes[i] = r.getBucketIndex(GetKeyPrefix(key))
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	buckets, err := r.ReadBuckets(ctx, indexes)
	if err != nil {
		return nil, err
	}
	matches := make([][]byte, len(keys))
	for i, key := range keys {
		position, _ := slices.BinarySearch(indexes, r.getBucketIndex(GetKeyPrefix(key)))
		matches[i] = bytes.Clone(r.SelectRange(buckets[position], key, key))
	}
	return matches, nil
}

// ReadBuckets returns the verified entries of the buckets at indexes, which are strictly ascending.
// It reads the whole run in one request if the ranges would cost almost as much.
func (r *RangeReader) ReadBuckets(ctx context.Context, indexes []int) ([][]byte, error) {
	size := r.GetRunSize(r.entryCount)
	bucketSize := size >> r.bits
	cost := bucketSize
	for i := 1; i < len(indexes); i++ {
		cost += min(int64(indexes[i]-indexes[i-1])*bucketSize, r.requestCost+bucketSize)
	}
	if len(indexes) == 0 || size > maxWholeRunSize+cost+cost/4 {
		return r.fetchBuckets(ctx, indexes)
	}
	whole, err := r.readRanges(ctx, []byteRange{{0, size}})
	if err != nil {
		return nil, err
	}
	run := Run{r.geometry, whole[0]}
	buckets := make([][]byte, len(indexes))
	for i, index := range indexes {
		if buckets[i], err = run.ReadBucket(index); err != nil {
			return nil, err
		}
	}
	return buckets, nil
}

func (r *RangeReader) fetchBuckets(ctx context.Context, indexes []int) ([][]byte, error) {
	ranges := make([]byteRange, len(indexes))
	for i, index := range indexes {
		ranges[i].start, ranges[i].end = r.getSlotRange(index)
	}
	parts, err := r.readRanges(ctx, ranges)
	if err != nil {
		return nil, err
	}
	slots := make([]slot, len(indexes))
	for i, index := range indexes {
		if slots[i], err = r.parseSlots(index, parts[i]); err != nil {
			return nil, err
		}
		if i > 0 && slots[i].start < slots[i-1].end {
			return nil, newBucketError(index)
		}
		ranges[i] = byteRange{r.getEntryOffset(slots[i].start), r.getEntryOffset(slots[i].end)}
	}
	if parts, err = r.readRanges(ctx, ranges); err != nil {
		return nil, err
	}
	for i, s := range slots {
		if err := r.verifyBucket(s, parts[i]); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

type byteRange struct{ start, end int64 }

// readRanges returns the bytes of ranges, whose starts and ends are both in ascending order.
func (r *RangeReader) readRanges(ctx context.Context, ranges []byteRange) ([][]byte, error) {
	parts := make([][]byte, len(ranges))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for next := 0; next < len(ranges); {
		first := next
		for next++; next < len(ranges) && ranges[next].start-ranges[next-1].end <= r.requestCost; {
			next++
		}
		batch := ranges[first:next]
		start, end := batch[0].start, batch[len(batch)-1].end
		if start == end {
			continue
		}
		group.Go(func() error {
			data, err := r.read(ctx, start, end-start)
			if err != nil {
				return err
			}
			if int64(len(data)) < end-start {
				return failure.Errorf(failure.ErrCorrupt, "index run ends before offset %d", end)
			}
			for i, part := range batch {
				parts[first+i] = data[part.start-start : part.end-start]
			}
			return nil
		})
	}
	return parts, group.Wait()
}
