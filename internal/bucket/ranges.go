package bucket

import (
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
)

const (
	// requestCost is the number of unneeded bytes worth reading to save one request.
	requestCost = 16 << 10
	// maxWholeRunSize is the size up to which a run is read in one request, whatever the keys.
	maxWholeRunSize = 4 << 10
	// maxConcurrentReads bounds the requests in flight for one run.
	maxConcurrentReads = 8
)

// ReadFunc reads up to length bytes at offset from the start of a run. Fewer bytes mean that the
// file ends there. It is called concurrently.
type ReadFunc func(ctx context.Context, offset, length int64) ([]byte, error)

// Search returns, for each of keys, the entries with that key in a run of size bytes that Encode
// made. It reads the directory slots and then the buckets, coalescing nearby ranges. It reads the
// whole run at once if that is cheaper.
func Search(ctx context.Context, layout Layout, size int64, read ReadFunc, keys [][]byte) ([][]byte, error) {
	entryCount := sort.Search(MaxEntryCount, func(count int) bool { return layout.GetRunSize(count) >= size })
	if layout.GetRunSize(entryCount) != size {
		return nil, newSizeError(size)
	}
	g := geometry{layout, entryCount, layout.chooseBits(entryCount)}
	if len(keys) > 0 && size <= maxWholeRunSize+int64(len(keys)-1)*requestCost {
		whole, err := readRanges(ctx, read, []byteRange{{0, size}})
		if err != nil {
			return nil, err
		}
		read = func(_ context.Context, offset, length int64) ([]byte, error) { return whole[0][offset:][:length], nil }
	}

	indexes := make([]int, len(keys))
	for i, key := range keys {
		indexes[i] = g.getBucketIndex(GetKeyPrefix(key))
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	buckets, err := g.fetchBuckets(ctx, read, indexes)
	if err != nil {
		return nil, err
	}
	matches := make([][]byte, len(keys))
	for i, key := range keys {
		position, _ := slices.BinarySearch(indexes, g.getBucketIndex(GetKeyPrefix(key)))
		matches[i] = layout.SelectRange(buckets[position], key, key)
	}
	return matches, nil
}

// fetchBuckets returns the verified entries of the buckets at indexes, which are in ascending order.
func (g *geometry) fetchBuckets(ctx context.Context, read ReadFunc, indexes []int) ([][]byte, error) {
	ranges := make([]byteRange, len(indexes))
	for i, index := range indexes {
		ranges[i].start, ranges[i].end = g.getSlotRange(index)
	}
	parts, err := readRanges(ctx, read, ranges)
	if err != nil {
		return nil, err
	}
	slots := make([]slot, len(indexes))
	for i, index := range indexes {
		if slots[i], err = g.parseSlots(index, parts[i]); err != nil {
			return nil, err
		}
		if i > 0 && slots[i].start < slots[i-1].end {
			return nil, newBucketError(index)
		}
		ranges[i] = byteRange{g.getEntryOffset(slots[i].start), g.getEntryOffset(slots[i].end)}
	}
	if parts, err = readRanges(ctx, read, ranges); err != nil {
		return nil, err
	}
	for i, s := range slots {
		if err := g.verifyBucket(s, parts[i]); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

type byteRange struct{ start, end int64 }

// readRanges returns the bytes of ranges, whose starts and ends are both in ascending order.
func readRanges(ctx context.Context, read ReadFunc, ranges []byteRange) ([][]byte, error) {
	parts := make([][]byte, len(ranges))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for next := 0; next < len(ranges); {
		first := next
		for next++; next < len(ranges) && ranges[next].start-ranges[next-1].end <= requestCost; {
			next++
		}
		batch := ranges[first:next]
		start, end := batch[0].start, batch[len(batch)-1].end
		if start == end {
			continue
		}
		group.Go(func() error {
			data, err := read(ctx, start, end-start)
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
