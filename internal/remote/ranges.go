package remote

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/lengthlog"
)

const (
	// maxReadSize bounds a coalesced read, and maxReadingBytes the reads in progress.
	maxReadSize     = 2 << 20
	maxReadingBytes = 12 << 20
	// MaxReadCount bounds the requests in progress. A call with more than manyRangesCount ranges may
	// have maxBulkReadCount, which fill a link of 100 Mbit/s and 40 ms with replies of 2 KB. So may any call
	// on a pipelined connection, where a request does not need a connection of its own.
	MaxReadCount     = 64
	maxBulkReadCount = 256
	manyRangesCount  = 512
)

// MaxRangeGap is the number of unneeded bytes that is cheaper to read than another request.
const MaxRangeGap = 512

// MarkerSize is the length of the nonce with which every append to a pack begins.
const MarkerSize = 8

// FileRange is a range of committed or otherwise immutable bytes. Index is the caller's.
type FileRange struct {
	Path           string
	Offset, Length int64
	Index          int
}

// GetEnd returns the offset after the last byte of r.
func (r FileRange) GetEnd() int64 { return r.Offset + r.Length }

// ReadRanges calls visit, concurrently, with the content of each range. Ranges that are at most
// maxGap apart share a request. Content is short, or empty, if its file is short or missing. It is
// safe for concurrent use.
func (s *Server) ReadRanges(
	ctx context.Context, ranges []FileRange, maxGap int64, visit func(FileRange, []byte) error,
) error {
	return s.readRanges(ctx, ranges, maxGap, false, func(r FileRange, data []byte, _ bool) error { return visit(r, data) })
}

// readRanges is ReadRanges, and also tells visit whether a bad sector has ended the request. isBulk is
// VerifiedRead.IsBulk.
func (s *Server) readRanges(ctx context.Context, ranges []FileRange, maxGap int64, isBulk bool,
	visit func(r FileRange, data []byte, isUnreadable bool) error,
) error {
	readCount := int64(MaxReadCount)
	if isBulk || len(ranges) > manyRangesCount || s.Client.CanPipeline() {
		readCount = maxBulkReadCount
	}
	slices.SortFunc(ranges, func(a, b FileRange) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Index, b.Index))
	})
	group, groupContext := errgroup.WithContext(ctx)
	budget := semaphore.NewWeighted(maxReadingBytes)
	for len(ranges) > 0 {
		span, count := ranges[0], 1
		for _, next := range ranges[1:] {
			if next.Path != span.Path || next.Offset > span.GetEnd()+maxGap || next.GetEnd()-span.Offset > maxReadSize {
				break
			}
			span.Length, count = max(span.Length, next.GetEnd()-span.Offset), count+1
		}
		members := ranges[:count]
		ranges = ranges[count:]
		weight := min(max(span.Length, maxReadingBytes/readCount), maxReadingBytes)
		if budget.Acquire(groupContext, weight) != nil {
			break
		}
		group.Go(func() error {
			defer budget.Release(weight)
			data, isUnreadable, err := s.ReadPackFile(groupContext, span.Path, span.Offset, span.Length)
			if err := IgnoreAbsence(err); err != nil {
				return err
			}
			for _, member := range members {
				size := int64(len(data))
				start, end := min(member.Offset-span.Offset, size), min(member.GetEnd()-span.Offset, size)
				if err := visit(member, data[start:end:end], isUnreadable); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// GetDataRange returns the range of the last length bytes of a slice's data extent.
func GetDataRange(slice lengthlog.Slice, length int64, index int) FileRange {
	return FileRange{Path: GetDataPath(slice.Pack), Offset: slice.DataOffset + slice.DataLength - length, Length: length, Index: index}
}
