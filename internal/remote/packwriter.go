package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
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
	// identified is closed once the server has shown the expected format.
	identified                <-chan struct{}
	dataSamples, indexSamples *sampleList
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
	return w.appendProved(ctx, w.dataSamples, w.committed.Data, w.proved.Data, buffer, isTooLarge)
}

func (w *packWriter) appendIndex(ctx context.Context, buffer []byte, isTooLarge splitTest) (appendResult, error) {
	return w.appendProved(ctx, w.indexSamples, w.committed.Index, w.proved.Index, buffer, isTooLarge)
}

// appendProved appends buffer until its content after the marker is proved to be durable and
// contiguous (I3). durable is an offset known to be durable.
// It returns errTooLarge if isTooLarge, which may be nil, returns true after an interruption.
//
// The remains of earlier attempts stay in the file, where nothing refers to them.
func (w *packWriter) appendProved(
	ctx context.Context, file *sampleList, committed, durable int64, buffer []byte, isTooLarge splitTest,
) (appendResult, error) {
	s, path := w.server, file.path
	length, displacementCount := int64(len(buffer)), 0
	var expected atomic.Int64
	expected.Store(durable)
	for attemptCount, backoff := 0, s.Client.StartRequestBackoff(); ; attemptCount++ {
		marker := s.drawID()
		copy(buffer, marker[:])
		request := transport.Request{
			Operation: transport.OperationAppend, Path: path, Data: buffer, IsBulk: true, HasDurableEntry: durable > 0,
			BytesPerSecond: s.uploadRate.Load(),
		}
		replies, err := w.sendToIdentifiedServer(ctx, request, &expected, attemptCount)
		isInterrupted := reliable.IsInterruption(err)
		if isInterrupted && (attemptCount > 0 || ctx.Err() != nil) {
			s.uploadRate.Store(0) // the link may have become too slow for packets of that size
		}
		if len(replies) > 0 {
			s.recordUploadRate(length, replies[0].Duration)
		}
		if err == nil {
			w.sizer.recordSuccess(length)
			var start int64
			if start, err = s.locateAppend(ctx, request, replies, durable, expected.Load()); err == nil {
				if start < committed {
					return appendResult{}, newLossError("%s had %d bytes, and %d are committed", path, start, committed)
				}
				if start > durable {
					file.recordUnprovedBytes()
				}
				if start >= durable {
					file.addSample(start, buffer)
					return appendResult{offset: start + markerSize, retryCount: attemptCount}, nil
				}
				err = errDisplaced // the pack was rolled back or restored during the upload
			}
		}
		file.recordUnprovedBytes()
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
		isShort := length <= max(int64(w.sizer.maxSize), request.BytesPerSecond*int64(maxRepeatTime/time.Second))
		if isInterrupted && isTooLarge != nil && (!isShort || !w.sizer.takeFirstInterruption()) {
			w.sizer.recordInterruption(w.estimateArrivedBytes(ctx, path, expected.Load(), length))
			if isTooLarge(attemptCount + 1) {
				return appendResult{}, errTooLarge
			}
		}
	}
}

// sendToIdentifiedServer is sendAppend, unless the URL holds another repository. Until the server has shown its format,
// only the existence of the pack identifies it.
func (w *packWriter) sendToIdentifiedServer(
	ctx context.Context, request transport.Request, expected *atomic.Int64, attemptCount int,
) ([]transport.Reply, error) {
	if request.HasDurableEntry && w.server.Client.CanPipeline() {
		request.MustExist = true
		if replies, err := w.server.sendAppend(ctx, request, expected, attemptCount); !errors.Is(err, fs.ErrNotExist) {
			return replies, err
		}
		request.MustExist = false
	}
	if err := waitUntilClosed(ctx, w.identified); err != nil {
		return nil, err
	}
	return w.server.sendAppend(ctx, request, expected, attemptCount)
}

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sendAppend makes one attempt at an append to a pack, with a pipelined size check. expected holds the offset at
// which it probably lands.
func (s *Server) sendAppend(
	ctx context.Context, request transport.Request, expected *atomic.Int64, attemptCount int,
) ([]transport.Reply, error) {
	if attemptCount > 0 {
		// A concurrent size check usually tells where a retry lands. Without pipelining that saves a round trip.
		var check task
		defer check.stop()
		check.start(ctx, func(ctx context.Context) error {
			info, err := s.Client.Stat(ctx, request.Path)
			if err == nil {
				expected.Store(info.Size)
			}
			return err
		})
	}
	requests := []transport.Request{request, transport.NewStatRequest(request.Path)}
	return s.Client.AppendMonitored(ctx, requests, expected, attemptCount)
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

// locateAppend returns the offset of an acknowledged append, which probably began at expected. pipelined is the
// result of sendAppend. The offset is below durable if the file had been truncated.
//
// An append of n bytes is proved by a later size of durable + n, or by a growth of n bytes within one pipeline,
// which no power loss can interrupt. So is any size S together with its fresh marker at S - n: the marker is
// durable, and all that follows it is the append.
func (s *Server) locateAppend(
	ctx context.Context, request transport.Request, pipelined []transport.Reply, durable, expected int64,
) (int64, error) {
	path, marker, length := request.Path, request.Data[:markerSize], int64(len(request.Data))
	hasMarker := func(offset int64) (bool, error) {
		data, err := s.Client.Read(ctx, path, offset, markerSize)
		return bytes.Equal(data, marker), ignoreAbsence(err)
	}
	if len(pipelined) == 2 && pipelined[0].Info.Size+length == pipelined[1].Info.Size {
		s.observeClock(pipelined[1].Info.ModTime)
		return pipelined[0].Info.Size, nil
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
