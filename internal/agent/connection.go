package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport/sftpfile"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

const (
	// chunkSize is the most that is relayed at a time, in either direction.
	chunkSize = 64 << 10
	// maxDiscardedBytes bounds the replies to an ended lease, beyond which a new login is cheaper.
	maxDiscardedBytes = 64 << 10
	// maxIdleCount, for each poolKey, bounds what a burst of concurrent commands leaves open on a server.
	maxIdleCount = 4
)

// connection is one SSH connection with one SFTP channel.
type connection struct {
	pool           *Pool
	key            poolKey
	lifetime       context.Context
	closeWithError context.CancelCauseFunc
	startTime      time.Time
	// retirementAge is the age from which the connection is closed as soon as it has no pending request.
	retirementAge time.Duration
	// ready is closed when the handshake has succeeded, and channel is set.
	ready      chan struct{}
	channel    sftpfile.Channel
	writeMutex sync.Mutex

	// The other fields are guarded by Pool.mutex.
	lease           *lease // nil while the connection is idle
	lastLeaseChange time.Time
	lastReceipt     time.Time
	// waitStart is when the wait for the next response began, if one is expected.
	waitStart      time.Time
	tracker        sftpfile.Tracker
	discardedBytes int
}

// startConnection logs in on route in the background, and then closes route. l may be nil. The login
// continues if the lease ends first.
func (p *Pool) startConnection(key poolKey, route *sshconn.Route, l *lease) *connection {
	now := time.Now()
	c := &connection{
		pool: p, key: key, startTime: now, lastLeaseChange: now, lastReceipt: now, waitStart: now,
		retirementAge: p.limits.maxAge/2 + rand.N(p.limits.maxAge/3), ready: make(chan struct{}),
	}
	c.lifetime, c.closeWithError = context.WithCancelCause(p.lifetime)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = append(p.connections, c)
	if l != nil {
		c.attachLease(l)
	}
	go func() {
		c.closeWithError(c.runConnection(route))
		p.removeConnection(c)
	}()
	return c
}

// runConnection logs in, and delivers the server's bytes until the connection fails.
func (c *connection) runConnection(route *sshconn.Route) error {
	channel, client, err := sftpfile.OpenChannel(c.lifetime, route, c.recordReceipt)
	route.Close()
	if err != nil {
		return err
	}
	c.channel = channel
	close(c.ready)
	go c.enforceLimits(client)
	buffer := make([]byte, chunkSize)
	for {
		byteCount, err := channel.Read(buffer)
		if byteCount > 0 {
			c.deliverBytes(buffer[:byteCount])
		}
		if err != nil {
			return err
		}
	}
}

func (p *Pool) removeConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
	if c.lease != nil {
		c.lease.replyWriter.CloseWithError(context.Cause(c.lifetime))
	}
}

func (c *connection) recordReceipt() {
	c.pool.mutex.Lock()
	c.lastReceipt = time.Now()
	c.waitStart = c.lastReceipt
	l := c.lease
	c.pool.mutex.Unlock()
	if l != nil {
		l.onReceive()
	}
}

// deliverBytes passes data from the server to the lease, or discards it if the lease has ended.
func (c *connection) deliverBytes(data []byte) {
	c.pool.mutex.Lock()
	c.tracker.RecordReceived(data)
	l := c.lease
	if l == nil {
		c.discardedBytes += len(data)
		c.checkReusability()
	}
	c.pool.mutex.Unlock()
	if l != nil {
		_, _ = l.replyWriter.Write(data) // It fails only if the lease has ended.
	}
}

// attachLease gives c to l until the context of l is done. The caller holds Pool.mutex.
func (c *connection) attachLease(l *lease) {
	l.connection = c
	c.lease, c.lastLeaseChange, c.discardedBytes = l, time.Now(), 0
	context.AfterFunc(l.lifetime, func() {
		l.replyWriter.CloseWithError(context.Cause(l.lifetime))
		c.pool.mutex.Lock()
		defer c.pool.mutex.Unlock()
		c.lease, c.lastLeaseChange = nil, time.Now()
		c.checkReusability()
		isLeased := func(other *connection) bool { return other.lease != nil }
		if c.isReady() && len(slices.DeleteFunc(c.pool.listConnections(c.key), isLeased)) > maxIdleCount {
			c.closeWithError(errors.New("the pool has enough idle connections"))
		}
	})
}

// checkReusability closes an idle connection on which the last lease could affect the next one. The
// caller holds Pool.mutex.
func (c *connection) checkReusability() {
	if !c.tracker.MayBecomeReusable() || c.discardedBytes > maxDiscardedBytes {
		c.closeWithError(errors.New("the lease ended during an operation"))
	}
	c.pool.notifyRelease()
}

func (c *connection) isReady() bool {
	select {
	case <-c.ready:
		return true
	default:
		return false
	}
}

// waitUntilReady returns the error of the handshake.
func (c *connection) waitUntilReady(ctx context.Context) error {
	select {
	case <-c.ready:
		return nil
	case <-c.lifetime.Done():
		return context.Cause(c.lifetime)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// isAvailable reports whether c can be leased, possibly during its handshake. The caller holds Pool.mutex.
func (c *connection) isAvailable() bool {
	limits := c.pool.limits
	isKeepaliveOverdue := getElapsedTime(c.lastReceipt) > limits.keepaliveInterval+limits.drainTimeout
	return c.lease == nil && c.tracker.IsReusable() && !isKeepaliveOverdue && c.checkLimits() == nil
}

// hasStalledAfter reports whether c is stalled, and was not yet at instant. The caller holds Pool.mutex.
func (c *connection) hasStalledAfter(instant time.Time) bool {
	stallTime := c.waitStart.Add(c.pool.limits.stallTimeout)
	return (c.tracker.ExpectsReply() || !c.isReady()) && stallTime.After(instant) && stallTime.Before(time.Now())
}
