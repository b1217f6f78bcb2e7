package oldformat

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// maxReadSize bounds a request for several ranges, and maxReadGap the unneeded bytes between two of them.
	maxReadSize, maxReadGap = 2 << 20, 4 << 10
	// maxReadCount bounds the reads of a corrupt slice. A reply can be corrupt although the file is intact.
	maxReadCount = 3
)

// fileRange is a range of committed bytes. data is short or empty if the file is short, absent or unreadable.
type fileRange struct {
	path           string
	offset, length int64
	data           []byte
}

// ReadSlices returns the content of each of selected. It reads and hashes the records only with includesData. It is safe for concurrent use.
func (s Server) ReadSlices(ctx context.Context, selected []Slice, includesData bool) ([]Content, error) {
	contents := make([]Content, len(selected))
	pending := sliceutil.ListIndexes(selected)
	for readCount := 0; readCount < maxReadCount && len(pending) > 0; readCount++ {
		var ranges []*fileRange
		indexes, extents := make([]fileRange, len(selected)), make([]fileRange, len(selected))
		for _, index := range pending {
			next := selected[index]
			indexes[index] = fileRange{path: next.GetIndexPath(), offset: next.IndexOffset, length: next.HeaderLength + next.TableLength}
			if ranges = append(ranges, &indexes[index]); includesData {
				extents[index] = fileRange{path: next.GetDataPath(), offset: next.DataOffset, length: next.DataLength}
				ranges = append(ranges, &extents[index])
			}
		}
		// A bad sector cuts off the later ranges of its request, so a repeated read shares none.
		if err := s.readRanges(ctx, ranges, readCount == 0); err != nil {
			return nil, err
		}
		if err := replica.RunParallel(ctx, pending, func(_ context.Context, index int) error {
			contents[index] = decodeContent(selected[index], indexes[index].data, extents[index].data)
			return nil
		}); err != nil {
			return nil, err
		}
		pending = slices.DeleteFunc(pending, func(index int) bool {
			next := contents[index]
			return next.Header != nil && next.Records != nil &&
				!(includesData && slices.ContainsFunc(next.Records, func(record slice.Record) bool { return record.Data == nil }))
		})
	}
	return contents, nil
}

// readRanges sets the data of each of ranges.
func (s Server) readRanges(ctx context.Context, ranges []*fileRange, sharesRequests bool) error {
	slices.SortFunc(ranges, func(a, b *fileRange) int { return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.offset, b.offset)) })
	type request struct {
		fileRange
		members []*fileRange
	}
	var requests []*request
	var last *request
	for _, next := range ranges {
		end := next.offset + next.length
		if last == nil || !sharesRequests || next.path != last.path || next.offset > last.offset+last.length+maxReadGap || end-last.offset > maxReadSize {
			last = &request{fileRange: *next}
			requests = append(requests, last)
		}
		last.length, last.members = max(last.length, end-last.offset), append(last.members, next)
	}
	return replica.RunParallel(ctx, requests, func(ctx context.Context, next *request) error {
		data, err := s.Client.ReadImmutable(ctx, next.path, next.offset, next.length)
		for _, member := range next.members {
			start := member.offset - next.offset
			member.data = data[min(start, int64(len(data))):min(start+member.length, int64(len(data)))]
		}
		return IgnoreAbsence(err)
	})
}
