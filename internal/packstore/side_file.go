package packstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// A slice that no connection outlasts is stored as fragments: range files that each have a part of it. Every fragment is a
// replace whose name determines its content, so a lost reply or a late request costs only that fragment.

const minFragmentSize, maxAttemptCount = 4 << 10, 4

var errTooLarge = failure.Errorf(failure.ErrInvalid, "the file is too large for the link")

// WriteSideFile durably stores the whole slice data outside its pack's data file, with retries. It is safe at any time and for any client.
func (s Store) WriteSideFile(ctx context.Context, address slice.Address, data []byte) error {
	return s.WriteSideFileWithSizer(ctx, address, data, &WriteSizer{})
}

// WriteSideFileWithSizer is WriteSideFile with what earlier writes have shown of the link. A file that exceeds the limit of
// sizer, or is interrupted maxAttemptCount times, is divided into fragments of at most half its size. The limit is 0 until a write
// has succeeded, and one attempt then decides.
func (s Store) WriteSideFileWithSizer(ctx context.Context, address slice.Address, data []byte, sizer *WriteSizer) error {
	maxSize := len(data)
	writeFile := func(filePath string, data []byte) error {
		var failureCount atomic.Int32
		checkSize := func() error {
			limit, count := sizer.getMaxFileSize(), failureCount.Load()
			if len(data) > max(2*minFragmentSize, limit) && (limit > 0 || count > 0) || len(data) > minFragmentSize && count >= maxAttemptCount {
				return errTooLarge
			}
			return nil
		}
		var attemptStart atomic.Pointer[time.Time]
		attemptStart.Store(new(time.Now()))
		err := checkSize()
		if err == nil {
			err = s.replaceFileWhile(ctx, filePath, data, func() error {
				sizer.recordInterruption(len(data), *attemptStart.Load())
				attemptStart.Store(new(time.Now()))
				failureCount.Add(1)
				return checkSize()
			})
		}
		if err == nil {
			s.recordSuccess(sizer, len(data), *attemptStart.Load())
		} else {
			maxSize = len(data) / 2
		}
		return err
	}
	if err := writeFile(s.GetSidePath(address), data); !errors.Is(err, errTooLarge) {
		return err
	}
	var fragments []RangeFile
	for next := NewRangeFile([]slice.Address{address}); next.From < address.GetEnd(); {
		size := min(cmp.Or(sizer.getMaxFileSize()/windowDivisor, maxSize/2), maxSize)
		next.To = min(next.From+int64(max(size, minFragmentSize)), address.GetEnd())
		if err := writeFile(s.GetRangePath(next), data[next.From-address.Offset:next.To-address.Offset]); err == nil {
			fragments, next.From = append(fragments, next), next.To
		} else if !errors.Is(err, errTooLarge) {
			return err
		}
	}
	s.appendRangeNames(ctx, fragments...)
	return nil
}

// appendRangeNames adds files to the list of their pack. If that fails, a reader lists the directory.
func (s Store) appendRangeNames(ctx context.Context, files ...RangeFile) {
	if s.Ranges != nil {
		cached, _ := s.Ranges.filesByPack.Load(files[0].Pack)
		known, _ := cached.([]RangeFile)
		s.Ranges.filesByPack.Store(files[0].Pack, slices.Concat(files, known))
	}
	var names []byte
	for _, file := range files {
		names = append(append(names, '\n'), file.GetName()...)
	}
	_, _ = s.Client.RunBatch(ctx, 0, transport.Request{
		Operation: transport.OperationAppend, Path: s.GetPackPath(files[0].Pack, RangesSuffix), Data: names, IsUnsynced: true,
	})
}

// tryFragments reads the range from each set of several files that have one digest and cover it together.
func (r *rangeRead) tryFragments(ctx context.Context, files []RangeFile) (isDone bool) {
	files = slices.SortedStableFunc(slices.Values(files), func(a, b RangeFile) int { return cmp.Compare(a.From, b.From) })
	covers := map[codec.ID][]RangeFile{}
	for _, file := range files {
		cover, position := covers[file.Digest], r.start
		if len(cover) > 0 {
			position = cover[len(cover)-1].To
		}
		if file.From > position || file.To <= position || position >= r.start+r.length {
			continue
		}
		cover = append(cover, file)
		if covers[file.Digest] = cover; len(cover) > 1 && file.To >= r.start+r.length &&
			r.tryRead(func() ([]byte, error) { return r.readFragments(ctx, cover) }) {
			return true
		}
	}
	return false
}

// readFragments returns the range from cover, each of whose files continues the previous one. The result is short if a file is.
func (r *rangeRead) readFragments(ctx context.Context, cover []RangeFile) ([]byte, error) {
	const maxParallelCount = 16
	pieces, position := make([][]byte, len(cover)), r.start
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCount)
	for index, file := range cover {
		start, end := position, min(file.To, r.start+r.length)
		position = end
		group.Go(func() (err error) {
			pieces[index], err = r.Client.ReadImmutable(ctx, r.GetRangePath(file), start-file.From, end-start)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(pieces...), err
}
