package objectindex

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/pipeline"
)

const (
	// maxCachedBytes bounds the runs that an Index holds in memory.
	maxCachedBytes = 64 << 20
	// roundTripSize is the number of bytes that take as long as a round trip of 40 ms at 100 Mbit/s.
	roundTripSize = 512 << 10
	// minCachedKeyCount is the number of keys below which a search does not count towards caching its
	// run. Such a search is limited by round trips, not by requests.
	minCachedKeyCount = 4
	// A lookup of largeBatchSize hashes is usually one of many, so it counts largeBatchFactor times.
	// That is a guess, so it applies only to a run that, with those beside it, has at most maxGuessedBytes.
	largeBatchSize   = 32
	largeBatchFactor = 4
	maxGuessedBytes  = 1 << 20
)

// runCache holds whole runs. A run is read whole once the searches in it have cost as much as that.
type runCache struct {
	mutex         sync.Mutex
	runs          map[run]*cachedRun
	reservedBytes int64
	isReduced     bool
}

func (c *runCache) getLimit() int64 {
	if c.isReduced {
		return pipeline.SelectBufferSize[int64](maxCachedBytes/4, maxCachedBytes/32)
	}
	return pipeline.SelectBufferSize[int64](maxCachedBytes, maxCachedBytes/32)
}

// ReduceCache is for maintenance, which uses several indexes at once. It must precede the first lookup.
func (x *Index) ReduceCache() { x.cache.isReduced = true }

type cachedRun struct {
	spentBytes int64
	isReserved bool
	// slot guards data, which is nil until it has been read.
	slot chan struct{}
	data []byte
}

func (r *run) getSize() int64 { return entryLayout.GetRunSize(r.entryCount) }

// getRequestCost returns the number of bytes that take as long as one more request.
func (x *Index) getRequestCost() int64 { return roundTripSize / int64(cap(x.requestSlots)) }

// reserve records a search of r for keyCount of batchSize keys. It returns nil unless r is to be held in memory.
func (c *runCache) reserve(r *run, keyCount, batchSize int, requestCost int64) *cachedRun {
	if batchSize >= largeBatchSize && r.getDensity()*entrySize <= maxGuessedBytes {
		keyCount *= largeBatchFactor
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.runs[*r]
	if cached == nil {
		if c.runs == nil {
			c.runs = map[run]*cachedRun{}
		}
		cached = &cachedRun{slot: make(chan struct{}, 1)}
		c.runs[*r] = cached
	}
	if keyCount >= minCachedKeyCount {
		cached.spentBytes += int64(keyCount) * requestCost * 5 / 2 // two requests and a bucket
	}
	if size := r.getSize(); !cached.isReserved && cached.spentBytes >= size && c.reservedBytes+size <= c.getLimit() {
		cached.isReserved, c.reservedBytes = true, c.reservedBytes+size
	}
	if !cached.isReserved {
		return nil
	}
	return cached
}

// discard makes later searches read r from the server.
func (c *runCache) discard(r *run) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.runs[*r]; cached != nil && cached.isReserved {
		c.reservedBytes -= r.getSize()
	}
	delete(c.runs, *r)
}

// GetUncachedBytes returns the size of the runs that a lookup would read from the server. It does no I/O.
func (x *Index) GetUncachedBytes() (byteCount int64) {
	x.cache.mutex.Lock()
	defer x.cache.mutex.Unlock()
	for _, r := range x.view.Load().runs {
		if cached := x.cache.runs[*r]; cached == nil || !cached.isReserved {
			byteCount += r.getSize()
		}
	}
	return byteCount
}

// newCachedReader returns a reader of r that reads it into cached, unless it is there.
func (x *Index) newCachedReader(r *run, cached *cachedRun) *bucket.RangeReader {
	return bucket.NewRangeReader(r.getLayout(), r.entryCount, func(ctx context.Context, offset, length int64) ([]byte, error) {
		select {
		case cached.slot <- struct{}{}:
			defer func() { <-cached.slot }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if cached.data == nil {
			data, err := x.readFile(ctx, r.getName(), 0, r.getSize())
			if err != nil {
				return nil, err
			}
			cached.data = data
		}
		size := int64(len(cached.data))
		return cached.data[min(offset, size):min(offset+length, size)], nil
	}, r.getSize())
}
