package reliable

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"
)

var errStalled = errors.New("the append has stalled")

// minSyncWait is how long an append whose bytes have all arrived may take to be acknowledged.
const minSyncWait = 4 * time.Second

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
	lastSize, unchangedTime := int64(-1), time.Duration(0)
	for pollCount := 0; ; pollCount++ {
		// The second poll is the first that can show a stall. Later ones become rarer, up to 8 times.
		delay := c.GetHedgeDelay(false) << min(attemptCount, 10) << min(pollCount/2, 3)
		if pollCount == 1 {
			delay /= 2
		}
		delay = min(delay, c.config.RetryTimeout)
		if err := Sleep(ctx, delay); err != nil {
			return err
		}
		info, err := c.Stat(ctx, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if unchangedTime += delay; info.Size != lastSize {
			lastSize, unchangedTime = info.Size, 0
		}
		if unchangedTime > 0 && (info.Size < startSize.Load()+length || unchangedTime > minSyncWait<<min(attemptCount, 10)) {
			return errStalled
		}
		if err := idle.Add(delay, unchangedTime == 0); err != nil {
			return err
		}
	}
}
