package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport"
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
	// minLostCount unacknowledged connections cause transport.SignalHostLost.
	minLostCount = 2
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
	// busyFactor is a random number from minBusyFactor to maxBusyFactor.
	busyFactor float64
	// ready is closed when the handshake has succeeded, and channel and client are set.
	ready      chan struct{}
	channel    sftpfile.Channel
	client     *sshconn.Connection
	writeMutex sync.Mutex

	// The other fields are guarded by Pool.mutex.
	lease           *lease // nil while the connection is idle
	lastLeaseChange time.Time
	lastReceipt     time.Time
	lastRelease     time.Time // zero until a lease has ended
	stallTime       time.Time // of the last recordStall
	lastSignal      transport.Signal
	// queueStart is the start of this login, or of the failed dials before it. lastLoginSignalTime is that of its last signal.
	queueStart, lastLoginSignalTime time.Time
	tracker                         sftpfile.Tracker
	discardedBytes                  int
}

// startConnection logs in on route in the background, and then closes route. l may be nil. Once the host has
// answered, the login continues if the lease ends first. If another caller has just started a login that can serve both, it returns that.
func (p *Pool) startConnection(key poolKey, route *sshconn.Route, l *lease) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if dialing := p.findDialing(key); dialing != nil && (l == nil || dialing.lease == nil) {
		if route.Close(); l != nil {
			dialing.attachLease(l)
		}
		return dialing
	}
	now := time.Now()
	c := &connection{
		pool: p, key: key, startTime: now, lastLeaseChange: now, lastReceipt: now, queueStart: now,
		retirementAge: p.limits.maxAge/2 + rand.N(p.limits.maxAge/3), busyFactor: minBusyFactor + (maxBusyFactor-minBusyFactor)*rand.Float64(), ready: make(chan struct{}),
	}
	c.lifetime, c.closeWithError = context.WithCancelCause(p.lifetime)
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
	channel, client, err := c.logIn(route)
	route.Close()
	if err != nil {
		return c.classifyLoginError(err)
	}
	c.channel, c.client = channel, client
	client.SetStandbyCheck(c.hasStandby)
	close(c.ready)
	c.recordLogin()
	go c.enforceLimits()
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
	p.notifyRelease()
}

func (c *connection) recordSignal(signal transport.Signal) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if !c.isReady() {
		c.recordLoginSignal(signal)
	}
	switch current := c.pool.outages[c.key.Target]; signal {
	case transport.SignalUnacknowledged:
		if c.isReady() && c.lastSignal != signal {
			current.lostCount++
			c.pool.outages[c.key.Target] = current
		}
	case transport.SignalDialing:
		if current.lostCount >= minLostCount {
			signal = transport.SignalHostLost
		}
	default:
		c.lastReceipt = time.Now()
		delete(c.pool.outages, c.key.Target)
	}
	if signal == transport.SignalUnacknowledged && c.lastSignal != signal {
		c.recordStall()
	}
	c.lastSignal = signal
	if c.lease != nil {
		c.lease.onSignal(signal)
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
	if !c.isReady() && c.lastSignal != 0 {
		l.onSignal(c.lastSignal)
	}
	context.AfterFunc(l.lifetime, func() {
		l.replyWriter.CloseWithError(context.Cause(l.lifetime))
		c.pool.mutex.Lock()
		defer c.pool.mutex.Unlock()
		if c.key.Class == Foreground { // Maintenance takes long on an idle server too.
			c.pool.recordLease(time.Since(c.lastLeaseChange))
		}
		c.lease, c.lastLeaseChange, c.lastRelease = nil, time.Now(), time.Now()
		c.checkReusability()
		isLeased := func(other *connection) bool { return other.lease != nil }
		if c.lastSignal < transport.SignalConnected && slices.ContainsFunc(c.pool.listConnections(c.key), (*connection).isReady) {
			c.closeWithError(errors.New("the login is no longer needed"))
		} else if c.isDialing() {
			c.limitUnleasedDial()
		}
		if c.isReady() && len(slices.DeleteFunc(c.pool.listConnections(c.key), isLeased)) > maxIdleCount {
			c.closeWithError(errors.New("the pool has enough idle connections"))
		}
	})
}

// checkReusability closes an idle connection on which the last lease could affect the next one. A standby
// whose ping is unacknowledged may still recover. The caller holds Pool.mutex.
func (c *connection) checkReusability() {
	isLost := c.isReady() && c.lastSignal == transport.SignalUnacknowledged && !c.tracker.HasOnlyPendingStats()
	if isLost {
		c.explainStall()
	}
	if isLost || !c.tracker.MayBecomeReusable() || c.discardedBytes > maxDiscardedBytes {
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
	maxSilence := limits.keepaliveInterval + limits.drainTimeout
	if !c.isReady() && c.lastSignal >= transport.SignalConnected {
		maxSilence = limits.loginStallTimeout
	}
	isSilent := c.lastSignal == transport.SignalUnacknowledged || getElapsedTime(c.lastReceipt) > maxSilence
	return c.lease == nil && c.tracker.IsReusable() && !isSilent && c.checkLimits() == nil
}
