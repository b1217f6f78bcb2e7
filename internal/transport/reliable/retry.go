package reliable

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// immediateRetryCount is the number of retries without a delay: most failures are single aborts.
	immediateRetryCount = 3
	minBackoff          = 40 * time.Millisecond
	maxBackoff          = 2 * time.Second

	// hedgeMargin is added to twice the latency, for the scheduling delays of busy machines.
	hedgeMargin = 120 * time.Millisecond
	maxIdleStep = 500 * time.Millisecond
	// slowRate, in bytes per second, is assumed for a write whose progress cannot be observed.
	slowRate = 20 << 10
	// minObservedSize is the size above which the progress of a write is observed.
	minObservedSize = 4 << 10
	// minQuotaFailureTime is how long every attempt must fail with transport.ErrWriteFailed before that
	// counts as transport.ErrNoSpace.
	minQuotaFailureTime = time.Second
)

var errNoReply = errors.New("no reply")

// Backoff paces the attempts at one step, and ends them after the retry timeout.
type Backoff struct {
	client       *Client
	lastFailure  time.Time
	elapsed      time.Duration
	failureCount int
	// delays has no jitter of its own, because a simulation must be able to seed it.
	delays backoff.ExponentialBackOff
	// writeFailureCount consecutive attempts, since firstWriteFailure, ended with transport.ErrWriteFailed.
	writeFailureCount int
	firstWriteFailure time.Time
	// isForRequest is set by StartRequestBackoff, and transferCount is the last value of Client.transferCount.
	isForRequest  bool
	transferCount int64
}

// StartBackoff returns a Backoff whose timeout runs from now.
func (c *Client) StartBackoff() *Backoff {
	delays := backoff.ExponentialBackOff{InitialInterval: minBackoff, Multiplier: 2, MaxInterval: maxBackoff}
	return &Backoff{client: c, lastFailure: time.Now(), delays: delays}
}

// StartRequestBackoff returns the Backoff of one request. Its timeout starts again whenever another request
// has moved bulk data, since short-lived connections may serve the requests one after another.
func (c *Client) StartRequestBackoff() *Backoff {
	b := c.StartBackoff()
	b.isForRequest, b.transferCount = true, c.transferCount.Load()
	return b
}

// Wait records a failure and sleeps until the next attempt is due. It returns an error, which wraps
// cause, if there must be no further attempt.
func (b *Backoff) Wait(ctx context.Context, cause error) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if IsDefinite(cause) || errors.Is(cause, failure.ErrInvalid) || errors.Is(cause, failure.ErrUnreachable) {
		return cause
	}
	if b.recordWriteFailure(cause) {
		return failure.Errorf(transport.ErrNoSpace, "%w, %d times in a row; the account has probably exceeded its "+
			"disk quota, so free space or raise the quota, and otherwise check the disk", cause, b.writeFailureCount)
	}
	// One attempt counts for at most half of the timeout, as the process may have been paused in it.
	timeout := b.client.config.RetryTimeout
	b.elapsed += min(time.Since(b.lastFailure), timeout/2)
	b.lastFailure = time.Now()
	b.failureCount++
	if count := b.client.transferCount.Load(); b.isForRequest && count != b.transferCount && IsInterruption(cause) {
		b.transferCount = count
		b.elapsed, b.failureCount = 0, 1
		b.delays.Reset()
	}
	if b.elapsed >= timeout && (b.failureCount > immediateRetryCount || errors.Is(cause, errReplaced)) {
		return b.client.newTimeoutError(cause)
	}
	b.client.retries.Add(1)
	if errors.Is(cause, transport.ErrNoConnection) {
		b.failureCount = max(b.failureCount, immediateRetryCount+1)
	}
	if b.failureCount <= immediateRetryCount {
		return nil
	}
	limit := min(b.delays.NextBackOff(), timeout/2)
	return Sleep(ctx, limit/2+b.client.config.DrawDuration(limit/2+1))
}

// recordWriteFailure reports whether cause ends a series of failed writes that is too long to be transient.
func (b *Backoff) recordWriteFailure(cause error) bool {
	if !errors.Is(cause, transport.ErrWriteFailed) {
		b.writeFailureCount = 0
		return false
	}
	if b.writeFailureCount == 0 {
		b.firstWriteFailure = time.Now()
	}
	b.writeFailureCount++
	minTime := min(minQuotaFailureTime, b.client.config.RetryTimeout/4)
	return b.writeFailureCount > immediateRetryCount && time.Since(b.firstWriteFailure) >= minTime
}

func (c *Client) newTimeoutError(cause error) error {
	return failure.Errorf(failure.ErrUnreachable, "no progress for %s: %w", c.config.RetryTimeout, cause)
}

// Sleep waits for delay, or returns the cause once ctx is done.
func Sleep(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		timer := time.NewTimer(delay)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// Request describes the attempts of a Run.
type Request struct {
	IsWrite bool
	// Size is the number of bytes that an attempt sends.
	Size int
}

// GetHedgeDelay returns the time after which a small request without a reply is probably stalled.
func (c *Client) GetHedgeDelay(isWrite bool) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.config.IsSerial:
		return min(max(replyTimeout, 2*c.health.replyWait.getValue()), c.config.RetryTimeout/2)
	case isWrite:
		return 2*max(c.timing.ReadLatency, c.timing.WriteLatency) + hedgeMargin
	}
	return 2*c.timing.ReadLatency + hedgeMargin
}

// reserveHedge returns 0 if a hedge may start now, and otherwise how long to wait before asking again.
// While the server answers nothing, it is overloaded or gone, and more requests only add to its load.
// All requests then share one hedge, at doubling intervals.
func (c *Client) reserveHedge() time.Duration {
	delay := c.GetHedgeDelay(false)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.health.silenceStart.Before(c.lastHedge) {
		c.unansweredHedgeCount = 0
	} else if remaining := delay<<min(c.unansweredHedgeCount-1, 5) - time.Since(c.lastHedge); remaining > 0 {
		return min(remaining, delay/2)
	}
	c.lastHedge, c.unansweredHedgeCount = time.Now(), c.unansweredHedgeCount+1
	return 0
}

// Run returns the first definite result of attempt, and starts another attempt when one fails. Attempts can
// overlap, and all of them have returned when Run does.
func Run[T any](ctx context.Context, c *Client, request Request, attempt func(context.Context) (T, error)) (zero T, _ error) {
	if !c.config.IsSerial {
		return runHedged(ctx, c, request, attempt)
	}
	for backoff := c.StartRequestBackoff(); ; { // A hedge would only queue behind the first attempt.
		value, err := attempt(ctx)
		if err == nil {
			return value, nil
		}
		if err := backoff.Wait(ctx, err); err != nil {
			return zero, err
		}
	}
}

// runHedged also starts another attempt when those in progress get no reply while the link is idle.
func runHedged[T any](ctx context.Context, c *Client, request Request, attempt func(context.Context) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	var (
		zero     T
		attempts sync.WaitGroup
		results  = make(chan result)
	)
	ctx, cancel := context.WithCancel(ctx)
	defer attempts.Wait()
	defer cancel()

	transferTime := time.Duration(request.Size/slowRate) * time.Second
	backoff, idle := c.StartRequestBackoff(), c.StartIdleTimer(transferTime)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var lastUpload atomic.Pointer[time.Time]
	lastUpload.Store(&time.Time{})
	if request.Size > minObservedSize {
		ctx = transport.WithUploadObserver(ctx, func() { lastUpload.Store(new(time.Now())) })
	}
	getIdleTime := func() time.Duration {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return min(time.Since(c.lastTransfer), time.Since(*lastUpload.Load()))
	}
	for hedgeCount := 0; ; {
		lastStart := time.Now()
		attempts.Go(func() {
			value, err := attempt(ctx)
			select {
			case results <- result{value, err}:
			case <-ctx.Done():
			}
		})
		for isRetryDue := false; !isRetryDue; {
			hedgeDelay := (c.GetHedgeDelay(request.IsWrite) + transferTime/8) << min(hedgeCount, 10)
			if !lastUpload.Load().IsZero() {
				// The link is slow, and buffers on the path hide some of its progress.
				hedgeDelay += min(transferTime, c.config.RetryTimeout/3)
			}
			remaining := hedgeDelay - min(time.Since(lastStart), getIdleTime())
			if remaining <= 0 {
				remaining = c.reserveHedge()
			}
			if remaining <= 0 {
				c.retries.Add(1)
				hedgeCount++
				break
			}
			step := min(remaining, maxIdleStep)
			timer.Reset(step)
			select {
			case <-ctx.Done():
				return zero, context.Cause(ctx)
			case <-timer.C:
				if err := idle.Add(step, getIdleTime() < step); err != nil {
					return zero, err
				}
			case first := <-results:
				if first.err == nil {
					return first.value, nil
				}
				if err := backoff.Wait(ctx, first.err); err != nil {
					return zero, err
				}
				// Wait restarts its timeout after another request's progress, which also ends the idle time.
				if backoff.elapsed == 0 {
					idle.idleTime = 0
				}
				isRetryDue = true
			}
		}
	}
}
