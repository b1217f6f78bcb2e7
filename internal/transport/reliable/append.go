package reliable

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

var errStalled = errors.New("the append has stalled")

// minSyncWait is how long an append whose bytes have all arrived may take to be acknowledged.
const minSyncWait = 4 * time.Second

// AppendMonitored is SendPipeline for requests that begin with an append, which it abandons if the file stops
// growing. The append may then still be applied.
// startSize holds the file's probable size before the append. Each of the
// caller's attemptCount earlier attempts doubles the time that counts as a stall, so a slow link succeeds.
func (c *Client) AppendMonitored(ctx context.Context, requests []transport.Request, startSize *atomic.Int64, attemptCount int,
) ([]transport.Reply, error) {
	path, data := requests[0].Path, requests[0].Data
	ctx, cancel := context.WithCancelCause(ctx)
	used, start := c.acquireConnection(), time.Now()
	monitorDone := make(chan struct{})
	go func() {
		defer close(monitorDone)
		cancel(c.waitForStall(ctx, used, path, startSize, int64(len(data)), attemptCount))
	}()
	replies, err := transport.SendPipeline(ctx, used.transport, requests)
	c.releaseConnection(ctx, used, err)
	c.noteResult(start, true, len(data), err)
	if err == nil {
		c.transferCount.Add(1)
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	<-monitorDone
	return replies, err
}

// waitForStall polls the size of path, and returns the reason to abandon the append on used.
func (c *Client) waitForStall(
	ctx context.Context, used *connection, path string, startSize *atomic.Int64, length int64, attemptCount int,
) error {
	idle := c.StartIdleTimer(0)
	lastSize, unchangedTime := int64(-1), time.Duration(0)
	for pollCount := 0; ; pollCount++ {
		delay := min(c.getPollDelay(attemptCount, pollCount), c.config.RetryTimeout)
		pollStart := time.Now()
		if err := Sleep(ctx, delay); err != nil {
			return err
		}
		info, err := c.Stat(ctx, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		unchangedTime += delay
		if info.Size != lastSize || c.isDraining(used, pollStart) {
			lastSize, unchangedTime = info.Size, 0
		}
		hasArrived := info.Size >= startSize.Load()+length
		if unchangedTime > 0 && unchangedTime >= c.getStallTimeout(attemptCount, hasArrived) {
			return errStalled
		}
		if err := idle.Add(delay, unchangedTime == 0); err != nil {
			return err
		}
	}
}

// getPollDelay returns the time before the size check that follows pollCount others.
func (c *Client) getPollDelay(attemptCount, pollCount int) time.Duration {
	if c.config.IsSerial {
		return min(c.GetHedgeDelay(false), minResponseTimeout)
	}
	// The second poll is the first that can show a stall. Later ones become rarer, up to 8 times.
	delay := c.GetHedgeDelay(false) << min(attemptCount, 10) << min(pollCount/2, 3)
	if pollCount == 1 {
		return delay / 2
	}
	return delay
}

// getStallTimeout returns how long the file of an append may keep its size. hasArrived says that it
// includes all of the append.
func (c *Client) getStallTimeout(attemptCount int, hasArrived bool) time.Duration {
	switch {
	case c.config.IsSerial: // The append may be waiting for the fsync of another request.
		return c.GetHedgeDelay(true) << min(attemptCount, 10)
	case hasArrived:
		return minSyncWait<<min(attemptCount, 10) + 2*c.GetTiming().WriteLatency
	}
	return 0
}
