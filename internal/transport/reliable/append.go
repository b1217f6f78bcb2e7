package reliable

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
)

var errStalled = errors.New("the append has stalled")

// syncWaitFactor extends the stall delay once all bytes have arrived and only the sync remains.
const syncWaitFactor = 8

// AppendMonitored sends one append, and abandons it if the file stops growing. The append may then
// still be applied. startSize holds the file's probable size before the append. Each of the
// caller's attemptCount earlier attempts doubles the time that counts as a stall, so a slow link succeeds.
func (c *Client) AppendMonitored(ctx context.Context, path string, data []byte, startSize *atomic.Int64, attemptCount int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	monitorDone := make(chan struct{})
	go func() {
		defer close(monitorDone)
		cancel(c.waitForStall(ctx, path, startSize, int64(len(data)), attemptCount))
	}()
	err := c.Append(ctx, path, data)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	<-monitorDone
	return err
}

// waitForStall polls the size of path, and returns the reason to abandon the append.
func (c *Client) waitForStall(ctx context.Context, path string, startSize *atomic.Int64, length int64, attemptCount int) error {
	idle := c.StartIdleTimer(0)
	lastSize, unchangedCount := int64(-1), 0
	for pollCount := 0; ; pollCount++ {
		// Polls of a long transfer become rarer, up to 8 times.
		delay := min(c.GetHedgeDelay(true)<<min(attemptCount, 10)<<min(pollCount/4, 3), c.config.RetryTimeout)
		if err := Sleep(ctx, delay); err != nil {
			return err
		}
		info, err := c.Stat(ctx, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if unchangedCount++; info.Size != lastSize {
			lastSize, unchangedCount = info.Size, 0
		}
		if unchangedCount >= syncWaitFactor || (unchangedCount > 0 && info.Size < startSize.Load()+length) {
			return errStalled
		}
		if err := idle.Add(delay, unchangedCount == 0); err != nil {
			return err
		}
	}
}
