package remote

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// maxReadSize bounds a coalesced read, and maxReadingBytes the reads in progress.
	maxReadSize     = 2 << 20
	maxReadingBytes = 12 << 20
	// maxReadCount bounds the requests in progress. A call with more than manyRangesCount ranges may
	// have maxBulkReadCount, which fill a link of 100 Mbit/s and 40 ms with replies of 2 KB. So may any call
	// on a pipelined connection, where a request does not need a connection of its own.
	maxReadCount     = 64
	maxBulkReadCount = 256
	manyRangesCount  = 512
)

// fileRange is a range of committed or otherwise immutable bytes. index is the caller's.
type fileRange struct {
	path           string
	offset, length int64
	index          int
}

func (r fileRange) getEnd() int64 { return r.offset + r.length }

// readRanges calls visit, concurrently, with the content of each range. Ranges that are at most
// maxGap apart share a request. Content is short, or empty, if its file is short or missing. It is
// safe for concurrent use.
func (s *Server) readRanges(ctx context.Context, ranges []fileRange, maxGap int64, visit func(fileRange, []byte) error) error {
	readCount := int64(maxReadCount)
	if len(ranges) > manyRangesCount || s.Client.CanPipeline() {
		readCount = maxBulkReadCount
	}
	return s.readRangesAtOnce(ctx, readCount, ranges, maxGap, visit)
}

// readRangesAtOnce is readRanges with up to readCount requests in progress.
func (s *Server) readRangesAtOnce(ctx context.Context, readCount int64, ranges []fileRange, maxGap int64, visit func(fileRange, []byte) error) error {
	slices.SortFunc(ranges, func(a, b fileRange) int {
		return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.offset, b.offset), cmp.Compare(a.index, b.index))
	})
	group, groupContext := errgroup.WithContext(ctx)
	budget := semaphore.NewWeighted(maxReadingBytes)
	for len(ranges) > 0 {
		span, count := ranges[0], 1
		for _, next := range ranges[1:] {
			if next.path != span.path || next.offset > span.getEnd()+maxGap || next.getEnd()-span.offset > maxReadSize {
				break
			}
			span.length, count = max(span.length, next.getEnd()-span.offset), count+1
		}
		members := ranges[:count]
		ranges = ranges[count:]
		weight := min(max(span.length, maxReadingBytes/readCount), maxReadingBytes)
		if budget.Acquire(groupContext, weight) != nil {
			break
		}
		group.Go(func() error {
			defer budget.Release(weight)
			data, err := s.Client.ReadImmutable(groupContext, span.path, span.offset, span.length)
			if err := ignoreAbsence(err); err != nil {
				return err
			}
			for _, member := range members {
				size := int64(len(data))
				start, end := min(member.offset-span.offset, size), min(member.getEnd()-span.offset, size)
				if err := visit(member, data[start:end:end]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}
