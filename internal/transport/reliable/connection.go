package reliable

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// minResponseTimeout is the shortest time without a response after which a serial connection is replaced.
const minResponseTimeout = 2 * time.Second

// connection is one result of Config.Dial.
//
// A serial connection that stops responding may be dead, or may be busy with a slow fsync or a slow link.
// So it is replaced without being closed: new requests use a new connection, and the old one stays open
// until its own requests have ended.
type connection struct {
	transport transport.Transport

	// The other fields are guarded by Client.mutex.
	requestCount int // requests in progress
	lastResponse time.Time
	// waitStart is when the wait for the next response began, and zero if no response is expected.
	waitStart time.Time
}

// openConnection adds a connection, which becomes the current one. It performs no I/O.
func (c *Client) openConnection() (err error) {
	opened := &connection{}
	opened.transport, err = c.config.Dial(func(byteCount int) { c.recordResponse(opened, byteCount) })
	if err == nil {
		c.connections = append(c.connections, opened)
	}
	return err
}

// getCurrentConnection returns the connection for new requests. The caller holds c.mutex.
func (c *Client) getCurrentConnection() *connection { return c.connections[len(c.connections)-1] }

// getResponseTimeout returns how long a working serial connection may take to respond. The caller holds
// c.mutex.
func (c *Client) getResponseTimeout() time.Duration {
	// The smoothed latencies are not used, as they include the time spent behind other requests.
	latency := c.timing.GetRoundTripTime()
	return min(max(minResponseTimeout+2*latency, 2*c.longestWait), c.config.RetryTimeout/2)
}

// getReplacementDelay returns the time without a response after which the current connection is
// replaced. It doubles while replacements do not help, so as to spare an overloaded server. The caller
// holds c.mutex.
func (c *Client) getReplacementDelay() time.Duration {
	return min(c.getResponseTimeout()<<min(c.replacementCount, 10), c.config.RetryTimeout/2)
}

// acquireConnection returns the connection for a new request, after replacing an unresponsive one.
func (c *Client) acquireConnection() *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.getCurrentConnection()
	isUnresponsive := !current.waitStart.IsZero() && time.Since(current.waitStart) >= c.getReplacementDelay()
	if c.config.IsSerial && isUnresponsive && !c.isClosed && c.openConnection() == nil {
		c.replacementCount++
		c.closeIfUnused(current)
		current = c.getCurrentConnection()
	}
	current.requestCount++
	if current.waitStart.IsZero() {
		current.waitStart = time.Now()
	}
	return current
}

// DiscardReplies replaces a serial connection, so that new requests do not wait for the replies to
// cancelled ones.
func (c *Client) DiscardReplies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.getCurrentConnection()
	if c.config.IsSerial && !c.isClosed && c.openConnection() == nil {
		c.closeIfUnused(current)
	}
}

// releaseConnection ends a request from acquireConnection, which ran under ctx and returned err.
func (c *Client) releaseConnection(ctx context.Context, used *connection, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	used.requestCount--
	isAnswered := err == nil || IsDefinite(err)
	if isAnswered && used == c.getCurrentConnection() {
		c.replacementCount = 0
	}
	// The response to a cancelled request is still expected.
	if used.requestCount == 0 && (isAnswered || ctx.Err() == nil) {
		used.waitStart = time.Time{}
	}
	c.closeIfUnused(used)
}

// closeIfUnused closes candidate if it has been replaced and has no request. The caller holds c.mutex.
func (c *Client) closeIfUnused(candidate *connection) {
	if candidate.requestCount == 0 && candidate != c.getCurrentConnection() && !c.isClosed {
		c.connections = slices.DeleteFunc(c.connections, func(other *connection) bool { return other == candidate })
		_ = candidate.transport.Close() // No request depends on the result.
	}
}

func (c *Client) recordResponse(source *connection, byteCount int) {
	c.receivedBytes.Add(int64(byteCount))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.timing.LastSign, c.timing.RefusalCount, c.lastError = now, 0, nil
	if byteCount >= minTransferSize {
		c.timing.LastTransfer = now
	}
	source.lastResponse = now
	if source.requestCount == 0 {
		source.waitStart = time.Time{}
		return
	}
	c.longestWait = max(c.longestWait, now.Sub(source.waitStart))
	source.waitStart = now
}

// getLastProgress returns when the link was last busy with something that a request on one of the used
// connections waits behind: bulk data or, on a serial connection, its handshake and its other requests.
func (c *Client) getLastProgress(used ...*connection) (last time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.config.IsSerial {
		return c.timing.LastTransfer
	}
	for _, candidate := range used {
		if candidate.lastResponse.After(last) {
			last = candidate.lastResponse
		}
	}
	return last
}

// isDraining reports whether candidate has been replaced, but has still responded after start.
func (c *Client) isDraining(candidate *connection, start time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return candidate != c.getCurrentConnection() && candidate.lastResponse.After(start)
}

// UseTransport calls send once with the underlying transport, for requests under ctx. An attempt of Run
// can use it for a sequence of requests that must be repeated as a whole.
func (c *Client) UseTransport(ctx context.Context, send func(transport.Transport) error) error {
	used := c.acquireConnection()
	err := send(used.transport)
	c.releaseConnection(ctx, used, err)
	if errors.Is(err, fs.ErrNotExist) {
		return failure.Errorf(ErrAbsentOnServer, "%w", err)
	}
	return err
}

// Close implements transport.Transport.
func (c *Client) Close() (err error) {
	c.mutex.Lock()
	c.isClosed = true
	connections := c.connections
	c.mutex.Unlock()
	for _, open := range connections {
		err = errors.Join(err, open.transport.Close())
	}
	return err
}
