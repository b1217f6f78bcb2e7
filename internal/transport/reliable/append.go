package reliable

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

var errStalled = errors.New("the append has stalled")

// minSyncWait is how long an append whose bytes have all arrived may take to be acknowledged.
const minSyncWait = 4 * time.Second

// AppendMonitored is SendPipeline for requests that begin with an append, which it abandons if it stalls.
// The append may then still be applied.
// startSize holds the file's probable size before the append. Each of the
// caller's attemptCount earlier attempts doubles the time that counts as a stall, so a slow link succeeds.
func (c *Client) AppendMonitored(ctx context.Context, requests []transport.Request, startSize *atomic.Int64, attemptCount int,
) ([]transport.Reply, error) {
	path, data := requests[0].Path, requests[0].Data
	ctx, cancel := context.WithCancelCause(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel(nil)
	if !c.config.IsSerial {
		poller.Go(func() { cancel(c.pollFileSize(ctx, path, startSize, int64(len(data)), attemptCount)) })
	}
	replies, err := c.SendPipeline(ctx, requests)
	if err == nil {
		c.transferCount.Add(1)
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return replies, err
}

// pollFileSize returns the reason to abandon an append that has its own connection and a single reply, so
// that only the growth of the file shows its progress.
func (c *Client) pollFileSize(ctx context.Context, path string, startSize *atomic.Int64, length int64, attemptCount int) error {
	idle := c.StartIdleTimer(0)
	lastSize, unchangedTime := int64(-1), time.Duration(0)
	for pollCount := 0; ; pollCount++ {
		delay := min(c.getPollDelay(attemptCount, pollCount), c.config.RetryTimeout)
		if err := Sleep(ctx, delay); err != nil {
			return err
		}
		info, err := c.Stat(ctx, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		unchangedTime += delay
		if info.Size != lastSize {
			lastSize, unchangedTime = info.Size, 0
		}
		syncTimeout := minSyncWait<<min(attemptCount, 10) + 2*c.GetTiming().WriteLatency
		if hasArrived := info.Size >= startSize.Load()+length; unchangedTime > 0 && (!hasArrived || unchangedTime >= syncTimeout) {
			return errStalled
		}
		if err := idle.Add(delay, unchangedTime == 0); err != nil {
			return err
		}
	}
}

// getPollDelay returns the time before the size check that follows pollCount others.
func (c *Client) getPollDelay(attemptCount, pollCount int) time.Duration {
	// The second poll is the first that can show a stall. Later ones become rarer, up to 8 times.
	delay := c.GetHedgeDelay(false) << min(attemptCount, 10) << min(pollCount/2, 3)
	if pollCount == 1 {
		return delay / 2
	}
	return delay
}
