package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// markerSize is the length of the nonce with which every append to a pack begins.
const markerSize = 8

// maxDisplacementCount is the number of unproved appends after which a pack counts as shared.
const maxDisplacementCount = 2

// minMeasuredAppendSize exceeds the append of an ordinary push.
const minMeasuredAppendSize = 1536 << 10

var (
	errDisplaced  = errors.New("other bytes landed in or after the append")
	errSharedPack = errors.New("another client is appending to the pack")
	errTooLarge   = errors.New("the append is too large for the link")
)

// A splitTest reports whether to split an append that has been interrupted failureCount times.
type splitTest func(failureCount int) bool

// appendResult describes a proved append.
type appendResult struct {
	// offset is that of the content after the marker.
	offset     int64
	retryCount int
}

// packWriter appends slices to one pack, one at a time.
type packWriter struct {
	server *Server
	sizer  *partSizer
	id     lengthlog.ID
	lock   *packLock
	// committed are the lengths before this upload, below which no rollback in epoch truncates (I2).
	epoch     int64
	committed lengthlog.Lengths
	// proved are offsets known to be durable (I3): the committed lengths, or the end of a proved slice.
	proved lengthlog.Lengths
	// hasUnproved is set if an append was sent after the last proved slice.
	hasUnproved bool
	// lastProgress is when the writer started, or last proved a slice. hasPaused is set if that once
	// took longer than the lock timeout.
	lastProgress time.Time
	hasPaused    bool
}

// writeSlice appends and proves a slice. data and index begin with markerSize spare bytes, and the
// first headerLength bytes after those in index are the header.
func (w *packWriter) writeSlice(
	ctx context.Context, data, index []byte, headerLength int, isTooLarge splitTest,
) (lengthlog.Slice, error) {
	slice := lengthlog.Slice{
		Pack:         w.id,
		HeaderDigest: lengthlog.ComputeDigest(index[markerSize:][:headerLength]),
		HeaderLength: int64(headerLength),
		TableLength:  int64(len(index) - markerSize - headerLength),
		DataLength:   int64(len(data) - markerSize),
	}
	// The failure of a small index append says nothing about the slice's size.
	var isIndexTooLarge splitTest
	if len(index) > len(data)/2 {
		isIndexTooLarge = isTooLarge
	}
	w.hasUnproved = true
	var indexResult, dataResult appendResult
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		indexResult, err = w.appendIndex(ctx, index, isIndexTooLarge)
		return err
	})
	group.Go(func() (err error) {
		dataResult, err = w.appendData(ctx, data, isTooLarge)
		return err
	})
	if err := group.Wait(); err != nil {
		if loss := (*LossError)(nil); errors.As(err, &loss) {
			// The writers of other packs may have the same error, as the cause of their cancellation.
			return slice, &LossError{Cause: loss.Cause, Epoch: w.epoch, IsEvident: loss.IsEvident}
		}
		return slice, err
	}
	if isIndexTooLarge == nil && indexResult.retryCount > 0 && dataResult.retryCount == 0 {
		w.sizer.recordSizeIndependentFailure()
	}
	slice.IndexOffset, slice.DataOffset = indexResult.offset, dataResult.offset
	w.proved, w.hasUnproved = slice.GetLengths(), false
	w.recordProgress()
	return slice, nil
}

func (w *packWriter) appendData(ctx context.Context, buffer []byte, isTooLarge splitTest) (appendResult, error) {
	return w.appendProved(ctx, getDataPath(w.id), w.committed.Data, w.proved.Data, buffer, isTooLarge)
}

func (w *packWriter) appendIndex(ctx context.Context, buffer []byte, isTooLarge splitTest) (appendResult, error) {
	return w.appendProved(ctx, getIndexPath(w.id), w.committed.Index, w.proved.Index, buffer, isTooLarge)
}

// appendProved appends buffer until its content after the marker is proved to be durable and
// contiguous (I3). durable is an offset known to be durable.
// It returns errTooLarge if isTooLarge, which may be nil, returns true after an interruption.
//
// Once an append of n bytes is acknowledged, a size of durable + n proves it. So does any size S
// together with its fresh marker at S - n: the marker is durable, and all that follows it is the
// append. The remains of earlier attempts stay in the file, where nothing refers to them.
func (w *packWriter) appendProved(
	ctx context.Context, path string, committed, durable int64, buffer []byte, isTooLarge splitTest,
) (appendResult, error) {
	s := w.server
	length, displacementCount := int64(len(buffer)), 0
	var expected atomic.Int64
	expected.Store(durable)
	for attemptCount, backoff := 0, s.Client.StartRequestBackoff(); ; attemptCount++ {
		marker := s.drawID()
		copy(buffer, marker[:])

		// A size check beside a retry usually tells where it lands, which saves a round trip below.
		var sizeCheck sync.WaitGroup
		checkContext, cancelCheck := context.WithCancel(ctx)
		if attemptCount > 0 {
			sizeCheck.Go(func() {
				if info, err := s.Client.Stat(checkContext, path); err == nil {
					expected.Store(info.Size)
				}
			})
		}
		request := transport.Request{Operation: transport.OperationAppend, Path: path, Data: buffer, IsBulk: true}
		_, err := s.Client.AppendMonitored(ctx, []transport.Request{request}, &expected, attemptCount)
		cancelCheck()
		sizeCheck.Wait()

		isInterrupted := reliable.IsInterruption(err)
		if err == nil {
			w.sizer.recordSuccess(length)
			var start int64
			if start, err = s.locateAppend(ctx, path, durable, expected.Load(), marker, length); err == nil {
				if start < committed {
					return appendResult{}, newLossError("%s had %d bytes, and %d are committed", path, start, committed)
				} else if start >= durable {
					return appendResult{offset: start + markerSize, retryCount: attemptCount}, nil
				}
				err = errDisplaced // the pack was rolled back during the upload
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			cause := fmt.Errorf("the directory %q is missing", packsDirectory)
			return appendResult{}, &LossError{Cause: cause, IsEvident: true}
		}
		if errors.Is(err, errDisplaced) {
			if displacementCount++; displacementCount == maxDisplacementCount {
				return appendResult{}, errSharedPack
			}
		}
		if err := backoff.Wait(ctx, err); err != nil {
			return appendResult{}, fmt.Errorf("upload to %s: %w", path, err)
		}
		if isInterrupted && isTooLarge != nil {
			w.sizer.recordInterruption(w.estimateArrivedBytes(ctx, path, expected.Load(), length))
			if isTooLarge(attemptCount + 1) {
				return appendResult{}, errTooLarge
			}
		}
	}
}

// estimateArrivedBytes returns how much of an interrupted append of length bytes, which probably began at
// start, has arrived. Only a large one is worth a size check.
func (w *packWriter) estimateArrivedBytes(ctx context.Context, path string, start, length int64) int64 {
	if length > minMeasuredAppendSize {
		if info, err := w.server.Client.Stat(ctx, path); err == nil && info.Size > start {
			return min(info.Size-start, length)
		}
	}
	return length / 2
}

// locateAppend returns the offset of an acknowledged append, which probably began at expected. The offset
// is below durable if the file had been truncated.
func (s *Server) locateAppend(ctx context.Context, path string, durable, expected int64, marker lengthlog.ID, length int64) (int64, error) {
	hasMarker := func(offset int64) (bool, error) {
		data, err := s.Client.Read(ctx, path, offset, markerSize)
		return bytes.Equal(data, marker[:]), ignoreAbsence(err)
	}
	var (
		group        errgroup.Group
		isAtExpected bool
	)
	if expected > durable {
		group.Go(func() (err error) {
			isAtExpected, err = hasMarker(expected)
			return err
		})
	}
	info, err := s.Client.Stat(ctx, path)
	if err := errors.Join(group.Wait(), ignoreAbsence(err)); err != nil {
		return 0, err
	}
	if err == nil {
		s.observeClock(info.ModTime)
	}
	start := info.Size - length
	if start == durable || (start == expected && isAtExpected) {
		return start, nil
	}
	if start >= 0 {
		if found, err := hasMarker(start); found || err != nil {
			return start, err
		}
	}
	return 0, errDisplaced
}
