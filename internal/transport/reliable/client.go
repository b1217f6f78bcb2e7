// Package reliable retries and hedges the requests to one file server, and measures its latency.
package reliable

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// Config holds the parameters of a Client.
type Config struct {
	// Dial opens the underlying transport, which must call onReceive as transport.Options describes.
	Dial func(onReceive func(byteCount int)) (transport.Transport, error)
	// RetryTimeout is how long a request is retried without progress.
	RetryTimeout time.Duration
	// Latency is the expected time of a small request, or 0 if it is unknown.
	Latency time.Duration
	// IsSerial is set if all requests share one connection, on which they run in order.
	IsSerial bool
	// DrawDuration returns a random duration in [0, limit).
	DrawDuration func(limit time.Duration) time.Duration
}

// Counters are a Client's totals.
type Counters struct {
	Requests, Retries, ReceivedBytes int64
}

// Client is a transport.Transport whose operations, except Append, are repeated until they get a
// definite answer. They fail with failure.ErrUnreachable after the retry timeout. As a repeated
// request can meet the effect of its first attempt, Mkdir can report its own directory as existing.
type Client struct {
	transport transport.Transport
	config    Config

	requests, retries, receivedBytes atomic.Int64

	mutex                sync.Mutex
	timing               Timing
	lastHedge            time.Time
	unansweredHedgeCount int
}

var _ transport.Transport = (*Client)(nil)

// Timing is what a Client has observed of its server.
type Timing struct {
	// ExpectedLatency is Config.Latency.
	ExpectedLatency time.Duration
	// FirstLatency is the time of the first small request that was answered, and 0 before that.
	FirstLatency time.Duration
	// MinLatency and MaxLatency are the shortest and longest times that a small read has taken.
	MinLatency, MaxLatency time.Duration
	// ReadLatency and WriteLatency are smoothed times of small requests.
	ReadLatency, WriteLatency time.Duration
	// LastSign is when the server last showed that it runs, and LastTransfer when it last sent bulk data.
	LastSign, LastTransfer time.Time
	// RefusalCount is the number of connections refused since LastSign.
	RefusalCount int
}

// HasReplied reports whether the server has answered a small request.
func (t Timing) HasReplied() bool { return t.FirstLatency > 0 || t.WriteLatency > 0 }

// getLastProgress returns when the link was last seen to be busy with something that a small request
// waits behind: bulk data or, on a serial transport, the handshake and any other request.
func (c *Client) getLastProgress() time.Time {
	timing := c.GetTiming()
	if c.config.IsSerial {
		return timing.LastSign
	}
	return timing.LastTransfer
}

const (
	defaultLatency = 250 * time.Millisecond
	// smallSize is the size up to which a request's time is dominated by the round trip.
	smallSize = 16 << 10
	// minTransferSize exceeds the reply to a size check, so that polling does not pass for a transfer.
	minTransferSize = 256
)

// New returns a Client. It performs no I/O.
func New(config Config) (*Client, error) {
	c := &Client{config: config, timing: Timing{ExpectedLatency: config.Latency}}
	if c.timing.ReadLatency = config.Latency; config.Latency == 0 {
		c.timing.ReadLatency = defaultLatency
	}
	var err error
	c.transport, err = config.Dial(c.noteReceived)
	return c, err
}

func (c *Client) noteReceived(byteCount int) {
	c.receivedBytes.Add(int64(byteCount))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timing.LastSign, c.timing.RefusalCount = time.Now(), 0
	if byteCount >= minTransferSize {
		c.timing.LastTransfer = c.timing.LastSign
	}
}

// noteResult records one request that began at start and moved size bytes.
func (c *Client) noteResult(start time.Time, isWrite bool, size int, err error) {
	c.requests.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(err, transport.ErrNoConnection) {
		c.timing.RefusalCount++
	}
	if (err != nil && !IsDefinite(err)) || size > smallSize {
		return
	}
	elapsed := max(time.Since(start), time.Microsecond)
	estimate := &c.timing.ReadLatency
	if isWrite {
		estimate = &c.timing.WriteLatency
	} else if c.timing.FirstLatency == 0 {
		c.timing.FirstLatency, *estimate = elapsed, elapsed
	}
	if !isWrite {
		c.timing.MinLatency, c.timing.MaxLatency = min(cmp.Or(c.timing.MinLatency, elapsed), elapsed), max(c.timing.MaxLatency, elapsed)
	}
	if *estimate == 0 {
		*estimate = elapsed
	}
	*estimate += (elapsed - *estimate) / 4
}

// GetTiming returns the observations so far.
func (c *Client) GetTiming() Timing {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.timing
}

// GetCounters returns the totals so far.
func (c *Client) GetCounters() Counters {
	return Counters{Requests: c.requests.Load(), Retries: c.retries.Load(), ReceivedBytes: c.receivedBytes.Load()}
}

// IsSerial returns Config.IsSerial.
func (c *Client) IsSerial() bool { return c.config.IsSerial }

// GetUnderlying returns the transport that c wraps.
func (c *Client) GetUnderlying() transport.Transport { return c.transport }

// IsDefinite reports whether err is an answer of the server that a retry would not change.
func IsDefinite(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) ||
		errors.Is(err, transport.ErrNoSpace) || errors.Is(err, transport.ErrRejected)
}

// Ping sends one size check for path, without a retry, and reports whether the server answered.
func (c *Client) Ping(ctx context.Context, path string) bool {
	_, err := c.statOnce(ctx, path)
	return err == nil || IsDefinite(err)
}

func (c *Client) statOnce(ctx context.Context, path string) (transport.FileInfo, error) {
	start := time.Now()
	info, err := c.transport.Stat(ctx, path)
	c.noteResult(start, false, 0, err)
	return info, err
}

func (c *Client) readOnce(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	start := time.Now()
	data, err := c.transport.Read(ctx, path, offset, length)
	c.noteResult(start, false, len(data), err)
	return data, err
}

func (c *Client) writeOnce(size int, send func() error) error {
	start := time.Now()
	err := send()
	c.noteResult(start, true, size, err)
	return err
}

func (c *Client) write(ctx context.Context, size int, send func(context.Context) error) error {
	_, err := Run(ctx, c, Request{IsWrite: true, Size: size}, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, c.writeOnce(size, func() error { return send(ctx) })
	})
	return err
}

// Stat implements transport.Transport.
func (c *Client) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	return Run(ctx, c, Request{}, func(ctx context.Context) (transport.FileInfo, error) { return c.statOnce(ctx, path) })
}

// List implements transport.Transport.
func (c *Client) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	return Run(ctx, c, Request{}, func(ctx context.Context) ([]transport.FileInfo, error) {
		start := time.Now()
		entries, err := c.transport.List(ctx, path)
		c.noteResult(start, false, len(entries)*minTransferSize, err)
		return entries, err
	})
}

// Read implements transport.Transport. The result is one reply, so it is one version of the file.
func (c *Client) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	return Run(ctx, c, Request{}, func(ctx context.Context) ([]byte, error) { return c.readOnce(ctx, path, offset, length) })
}

// ReadImmutable is Read for bytes that never change: an interrupted reply is continued, not repeated.
func (c *Client) ReadImmutable(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	type reply struct {
		data      []byte
		isPartial bool
	}
	var data []byte
	for {
		received := int64(len(data))
		next, err := Run(ctx, c, Request{}, func(ctx context.Context) (reply, error) {
			data, err := c.readOnce(ctx, path, offset+received, length-received)
			if err != nil && len(data) > 0 && ctx.Err() == nil {
				return reply{data, true}, nil
			}
			return reply{data, false}, err
		})
		if data == nil {
			data = next.data
		} else {
			data = append(data, next.data...)
		}
		if err != nil || !next.isPartial || int64(len(data)) == length {
			return data, err
		}
		c.retries.Add(1)
	}
}

// Append implements transport.Transport. It sends the request once.
func (c *Client) Append(ctx context.Context, path string, data []byte) error {
	return c.writeOnce(len(data), func() error { return c.transport.Append(ctx, path, data) })
}

// Replace implements transport.Transport.
func (c *Client) Replace(ctx context.Context, path string, data []byte) error {
	return c.write(ctx, len(data), func(ctx context.Context) error { return c.transport.Replace(ctx, path, data) })
}

// Mkdir implements transport.Transport.
func (c *Client) Mkdir(ctx context.Context, path string) error {
	return c.write(ctx, 0, func(ctx context.Context) error { return c.transport.Mkdir(ctx, path) })
}

// Truncate implements transport.Transport.
func (c *Client) Truncate(ctx context.Context, path string, size int64) error {
	return c.write(ctx, 0, func(ctx context.Context) error { return c.transport.Truncate(ctx, path, size) })
}

// Delete implements transport.Transport. A path that does not exist is not an error.
func (c *Client) Delete(ctx context.Context, path string) error {
	err := c.write(ctx, 0, func(ctx context.Context) error { return c.transport.Delete(ctx, path) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Close implements transport.Transport.
func (c *Client) Close() error { return c.transport.Close() }
