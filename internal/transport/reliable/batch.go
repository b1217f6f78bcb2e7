package reliable

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/transport"
)

var zeroSector [SectorSize]byte

func isWrite(request transport.Request) bool { return request.Operation.IsWrite() }

// RunBatch runs requests so that each begins after every earlier write has succeeded. Reads without a write between
// them run in any order. A transport.Pipeliner takes one round trip, and another server one for each write.
//
// It returns the replies that precede the first failure, and that failure. A write is sent once. After a failure the
// server may still execute the later requests. Reads that follow the last write are repeated until they get a definite
// answer. Each of the caller's attemptCount earlier attempts doubles the time after which an append counts as stalled.
func (c *Client) RunBatch(ctx context.Context, attemptCount int, requests ...transport.Request) (replies []transport.Reply, _ error) {
	for len(replies) < len(requests) {
		var next []transport.Reply
		var err error
		remaining := requests[len(replies):]
		switch writeIndex := slices.IndexFunc(remaining, isWrite); {
		case writeIndex < 0:
			next, err = c.runReads(ctx, remaining)
		case c.CanPipeline():
			if next, err = c.runPipeline(ctx, remaining); !slices.ContainsFunc(remaining[len(next):], isWrite) {
				err = nil
			}
		case writeIndex > 0:
			next, err = c.runReads(ctx, remaining[:writeIndex])
		case remaining[0].Operation == transport.OperationAppend:
			next, err = c.runAppend(ctx, remaining[:1], attemptCount)
		default:
			next, err = []transport.Reply{{}}, c.RunWrite(ctx, remaining[0])
			if err != nil {
				next = nil
			}
		}
		if replies = append(replies, next...); err != nil {
			return replies, err
		}
	}
	return replies, nil
}

// runAppend bounds a small append by a timeout. Other appends to its file would otherwise pass for its progress for ever.
func (c *Client) runAppend(ctx context.Context, requests []transport.Request, attemptCount int) ([]transport.Reply, error) {
	if !requests[0].IsBulk {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, max(c.config.RetryTimeout, 2*minSyncWait<<min(attemptCount, 10)), errStalled)
		defer cancel()
	}
	var startSize atomic.Int64
	startSize.Store(requests[0].Offset)
	return c.AppendMonitored(ctx, requests, &startSize, attemptCount)
}

func (c *Client) runPipeline(ctx context.Context, requests []transport.Request) (replies []transport.Reply, err error) {
	size := 0
	for _, request := range requests {
		size += len(request.Data)
	}
	err = c.writeOnce(ctx, size, func(ctx context.Context, server transport.Transport) (err error) {
		replies, err = server.(transport.Pipeliner).RunPipeline(ctx, requests)
		return err
	})
	if err == nil {
		c.transferCount.Add(1)
	}
	return replies, err
}

// maxPipelinedReadCount and maxPipelinedReadSize keep a pipeline of reads so short that any usable connection outlasts it.
const maxPipelinedReadCount, maxPipelinedReadSize = 16, 4 << 10

// runPipelinedReads sends a few short reads as one pipeline, in which those of one file share an open. It returns no reply for other
// requests, or after a bad sector.
func (c *Client) runPipelinedReads(ctx context.Context, requests []transport.Request) ([]transport.Reply, error) {
	size := 0
	for _, request := range requests {
		if size += int(min(request.Length, smallSize)); size > maxPipelinedReadSize || !request.Operation.IsFileRead() {
			return nil, nil
		}
	}
	if len(requests) == 0 || len(requests) > maxPipelinedReadCount || !c.CanPipeline() {
		return nil, nil
	}
	return runRead(ctx, c, func(ctx context.Context) (replies []transport.Reply, _ error) {
		start := time.Now()
		err := c.UseTransport(ctx, func(ctx context.Context, server transport.Transport) (err error) {
			replies, err = server.(transport.Pipeliner).RunPipeline(ctx, requests)
			return err
		})
		if c.noteResult(start, false, size, err); errors.Is(err, transport.ErrUnreadable) {
			return nil, nil
		}
		return replies, err
	})
}

// runReads returns a reply to each of requests, or none.
func (c *Client) runReads(ctx context.Context, requests []transport.Request) ([]transport.Reply, error) {
	replies, err := c.runPipelinedReads(ctx, requests)
	if err != nil || len(replies) == len(requests) {
		return replies, err
	}
	replies = make([]transport.Reply, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRequestCount)
	for index, request := range requests {
		group.Go(func() (err error) {
			if request.ZeroesBadSectors {
				data, unreadableEnd, err := c.ReadWithSubstitute(ctx, request.Path, request.Offset, request.Length, zeroSector[:])
				replies[index], err = request.AllowAbsence(transport.Reply{Data: data, UnreadableEnd: unreadableEnd}, err)
				return err
			}
			replies[index], err = transport.SendRequest(ctx, c, request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}
