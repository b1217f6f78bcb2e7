package download

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// minOvertakeFactor allows for the slow start of a new connection.
const minOvertakeFactor = 8

const rateCheckInterval = 50 * time.Millisecond

// errOvertaken cancels the requests to a server that the other can answer sooner.
var errOvertaken = errors.New("the other server is faster")

// readFromBoth lets each server take the next of batches when it has room, so a slow one gets few. Once one is idle, the other has the time
// in which the idle one could read those few twice, unless its rate so far shows that it needs far longer. After that they stay unread, and
// the result is the index of the slow server, else -1.
func (r *Reader) readFromBoth(ctx context.Context, batches []batch) (slowIndex int, _ error) {
	type result struct {
		index int
		err   error
	}
	var next atomic.Int64
	results := make(chan result)
	bothContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startTime, startBytes := time.Now(), [2]int64{}
	for index, s := range r.servers {
		startBytes[index] = s.member.Client.GetCounters().ReceivedBytes
		go func() { results <- result{index, r.readBatches(bothContext, index, stageAcrossSlices, batches, &next)} }()
	}
	first := <-results
	idle, busy := r.servers[first.index], r.servers[1-first.index]
	if first.err != nil {
		cancel(first.err)
	} else if windowSize := idle.windowSize.Load(); windowSize > 0 && r.getFailure(idle) == nil {
		delay := 2*windowDuration*time.Duration(busy.activeBytes.Load())/time.Duration(windowSize) + idle.member.Client.GetHedgeDelay(false)/4
		go func() {
			// SSH delivers 32 KiB at a time, so the rate of a slow server may be unknown at first.
			roundTripTime := busy.member.Client.GetTiming().GetRoundTripTime()
			for deadline := time.Now().Add(delay); time.Now().Before(deadline); {
				received := busy.member.Client.GetCounters().ReceivedBytes - startBytes[1-first.index]
				transferTime := transport.GetTransferTime(time.Since(startTime), roundTripTime)
				isFarSlower := received > 0 && transferTime.Seconds()*float64(busy.activeBytes.Load()-received)/float64(received) > minOvertakeFactor*delay.Seconds()
				if isFarSlower || reliable.Sleep(bothContext, min(rateCheckInterval, time.Until(deadline))) != nil {
					break
				}
			}
			cancel(errOvertaken)
		}()
	}
	second := <-results
	if first.err == nil && errors.Is(second.err, errOvertaken) {
		busy.member.Client.DiscardReplies()
		busy.isSlow.Store(true)
		return second.index, nil
	}
	return -1, cmp.Or(first.err, second.err)
}

// readHalves reads extent in two requests, so that both servers get one and a slow one is noticed. Only the whole extent can be verified,
// so corrupt bytes leave it unread.
func (r *Reader) readHalves(ctx context.Context, extent *Extent) error {
	data := make([]byte, extent.Length)
	newHalf := func(start, end int64) *Extent {
		return &Extent{Address: extent.Address, Offset: extent.Offset + start, Length: end - start, Consume: func(half []byte) error {
			copy(data[start:], half)
			return nil
		}}
	}
	first, second := newHalf(0, extent.Length/2), newHalf(extent.Length/2, extent.Length)
	if err := r.Read(ctx, []*Extent{first, second}); err != nil || !first.IsRead || !second.IsRead {
		return err
	}
	err := extent.Consume(data)
	if _, isLocal := errors.AsType[localError](err); err != nil && (isLocal || !errors.Is(err, failure.ErrCorrupt)) {
		return localError{err}
	}
	extent.IsRead = err == nil
	return nil
}

// batch is the extents of one request, which covers the range from start to end of their pack.
type batch struct {
	extents    []*Extent
	start, end int64
}

// coalesceExtents groups extents, which are sorted by their urgency and location.
func (s *server) coalesceExtents(extents []*Extent, stage int) (batches []batch) {
	maxSize := min(max(s.windowSize.Load()/4, minActiveBytes/2), maxBatchSize)
	for index, extent := range extents {
		start, end := extent.getStart(), extent.getStart()+extent.Length
		if index > 0 && stage != stageSingle && extent.isUrgent == extents[index-1].isUrgent {
			last, previous := &batches[len(batches)-1], extents[index-1].Address
			isSameSlice := previous.Offset == extent.Address.Offset && [4]byte(previous.Digest[:]) == [4]byte(extent.Address.Digest[:])
			if previous.Pack == extent.Address.Pack && (isSameSlice || stage == stageAcrossSlices) && start-last.end <= maxGapSize && end-last.start <= maxSize {
				last.extents, last.end = last.extents[:len(last.extents)+1], max(last.end, end)
				continue
			}
		}
		batches = append(batches, batch{extents[index : index+1], start, end})
	}
	return batches
}

// readBatches reads from the server at index, until next has passed the last of batches.
func (r *Reader) readBatches(ctx context.Context, index, stage int, batches []batch, next *atomic.Int64) error {
	s := r.servers[index]
	return r.run(ctx, s, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxRequestCount)
		var err error
		for err == nil && next.Load() < int64(len(batches)) {
			// The next batch stays available to the other server until this one has room.
			if err = s.budget.Acquire(ctx, 1); err != nil {
				break
			}
			s.budget.Release(1)
			position := next.Add(1) - 1
			if position >= int64(len(batches)) {
				break
			}
			size := batches[position].end - batches[position].start
			weight := min(size*(maxActiveBytes/max(s.windowSize.Load(), minActiveBytes)), maxActiveBytes)
			s.activeBytes.Add(size)
			if err = s.budget.Acquire(ctx, weight); err != nil {
				s.activeBytes.Add(-size)
			} else {
				group.Go(func() error {
					defer s.budget.Release(weight)
					defer s.activeBytes.Add(-size)
					defer s.measureWindow(r.session.Config.Environment.Now)()
					return r.readBatch(ctx, index, stage, batches[position])
				})
			}
		}
		return cmp.Or(group.Wait(), err)
	})
}

// measureWindow returns a function that follows a request, and sets s.windowSize from the rate of all requests since now.
func (s *server) measureWindow(now func() time.Time) func() {
	startTime, startBytes := now(), s.member.Client.GetCounters().ReceivedBytes
	return func() {
		elapsed := max(now().Sub(startTime), time.Millisecond)
		size := min((s.member.Client.GetCounters().ReceivedBytes-startBytes)*int64(windowDuration/time.Millisecond)/elapsed.Milliseconds(),
			pipeline.SelectBufferSize[int64](maxActiveBytes, maxActiveBytes/8))
		// A short request has too few bytes to show that the link is slow.
		if size > s.windowSize.Load() || elapsed > 2*windowDuration {
			s.windowSize.Store(size)
		}
	}
}

func (r *Reader) readBatch(ctx context.Context, index, stage int, b batch) error {
	s, first := r.servers[index], b.extents[0]
	var consumeErr error
	var filePath string
	// The listing of a directory is long, and the slice is more likely to be on the other server.
	options := packstore.ReadOptions{Cache: &s.ranges, SkipsListing: stage != stageWithinSlice, OnRead: func(path string) { filePath = path }}
	_, err := s.member.Files.GetPacks().ReadRangeWithOptions(ctx, first.Address, first.Offset, b.end-b.start, options, func(data []byte) (corruption error) {
		for _, extent := range b.extents {
			if extent.IsRead {
				continue
			}
			err := extent.Consume(data[extent.getStart()-b.start:][:extent.Length:extent.Length])
			if _, isLocal := errors.AsType[localError](err); isLocal || (err != nil && !errors.Is(err, failure.ErrCorrupt)) {
				consumeErr = localError{err}
				return nil
			}
			extent.IsRead, extent.attempts[index].corruption, corruption = err == nil, err, cmp.Or(corruption, err)
			if extent.attempts[index].filePath = filePath; extent.IsRead {
				extent.IsFromCopy = !strings.HasSuffix(filePath, packstore.DataSuffix)
				r.session.Config.Environment.OnProgress(extent.Length, 0)
			}
		}
		return corruption
	})
	if errors.Is(err, failure.ErrCorrupt) {
		first.attempts[index].isExhausted, err = len(b.extents) == 1 && stage != stageAcrossSlices, nil
	}
	if err = cmp.Or(consumeErr, err); stage == stageAcrossSlices {
		// The bytes of a torn or displaced append are no corruption, if another file of the server has the slice.
		suspects := slices.DeleteFunc(slices.Clone(b.extents), func(e *Extent) bool { return e.attempts[index].corruption == nil })
		for _, part := range s.coalesceExtents(suspects, stageWithinSlice) {
			if err == nil {
				err = r.readBatch(ctx, index, stageWithinSlice, part)
			}
		}
	}
	return err
}
