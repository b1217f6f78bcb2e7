// Package agent keeps a repository's connections open between operations, and lends its SSH connections
// to the repository's other processes through a Unix socket.
//
// The unit of reuse is an initialized SFTP channel, which one transport at a time leases as a byte
// stream. So a transport behaves as it does on a connection of its own, and a failure of the pool or
// of the agent looks like a failure of the network. journal/agent.md compares the alternatives.
package agent

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/transport/httpfile"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
	"github.com/cuvela/bkv/internal/transport/sshconn"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

// Class partitions the connections, so that bulk work never occupies one that a push would have used.
type Class int

// Foreground is for transfers and lazy reads. Background is for maintenance, repair and verification.
const (
	Foreground Class = iota
	Background
)

// releaseTimeout is how long a request waits for a leased connection before it logs in. The end of a
// lease is asynchronous, so the next operation can arrive just before it.
const releaseTimeout = 20 * time.Millisecond

// drainRoundTripCount round trips after the end of a lease, the replies to its last requests are overdue.
const drainRoundTripCount = 2

// poolKey says which connections are interchangeable.
type poolKey struct {
	Target sshconn.Target
	// Identity is the result of sshconn.Route.GetIdentity.
	Identity string
	Class    Class
}

// Pool holds the connections of one repository in one process. It is safe for concurrent use.
type Pool struct {
	socket   socketPath
	options  transport.Options
	limits   limits
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// httpCache is not lent: an HTTP connection costs no login.
	httpCache httpfile.Cache
	// openChannel and lookUpHost are sftpfile.OpenChannel and tcp.LookUpHost, except in tests.
	openChannel func(context.Context, *sshconn.Route, func(transport.Signal)) (sftpfile.Channel, *sshconn.Connection, error)
	lookUpHost  func(ctx context.Context, host string) ([]net.IPAddr, error)

	mutex       sync.Mutex
	connections []*connection // oldest first
	// released is closed and replaced whenever a connection may have become available.
	released chan struct{}
	// keptTargets are the servers whose newest keptCount foreground connections have no idle timeout.
	keptTargets map[sshconn.Target]bool
	outages     map[sshconn.Target]outage
	loginQueues map[sshconn.Target]loginQueue
	// stallTimes are those of the latest calls of recordStall.
	stallTimes []time.Time
	// standbyTime is the earliest time of a standby's login.
	standbyTime time.Time
	// The pool does not borrow while it is the agent, or before nextBorrowTime.
	isLending      bool
	nextBorrowTime time.Time
}

// NewPool returns the pool of the repository whose store is storeDirectory. It performs no I/O.
func NewPool(storeDirectory string, options transport.Options) *Pool {
	p := &Pool{
		socket: getSocketPath(storeDirectory), options: options, limits: getDefaultLimits(),
		released: make(chan struct{}), openChannel: sftpfile.OpenChannel, lookUpHost: tcp.LookUpHost,
		outages: map[sshconn.Target]outage{}, loginQueues: map[sshconn.Target]loginQueue{},
	}
	p.lifetime, p.cancel = context.WithCancelCause(context.Background())
	return p
}

// Close closes every connection, without waiting for the servers.
func (p *Pool) Close() {
	p.cancel(net.ErrClosed)
	p.httpCache.Close()
}

// NewOpener returns an Opener whose transports use the connections of class. Its options must have the
// credentials that NewPool was given.
func (p *Pool) NewOpener(class Class) dial.Opener {
	connect := func(ctx context.Context, target sshconn.Target, onSignal func(transport.Signal)) (sftpfile.Channel, error) {
		return p.connect(ctx, target, class, onSignal)
	}
	return func(location string, options transport.Options) (transport.Transport, error) {
		opened, err := dial.Open(location, options)
		switch opened := opened.(type) {
		case *sftpfile.Transport:
			opened.SetConnector(connect)
		case *httpfile.Transport:
			opened.SetCache(&p.httpCache)
		}
		return opened, err
	}
}

// connect returns a channel of this pool or of the agent, or else logs in.
func (p *Pool) connect(
	ctx context.Context, target sshconn.Target, class Class, onSignal func(transport.Signal),
) (sftpfile.Channel, error) {
	route, err := sshconn.ResolveRoute(ctx, target, p.options)
	if err != nil {
		return sftpfile.Channel{}, err
	}
	key := poolKey{Target: target, Identity: route.GetIdentity(), Class: class}
	l := newLease(ctx, onSignal)
	if isLeased, err := p.leaseExisting(key, l); err != nil {
		route.Close()
		return sftpfile.Channel{}, err
	} else if isLeased {
		route.Close()
		return l.waitForChannel()
	}
	if channel, err := p.borrowChannel(ctx, key, onSignal); err == nil || ctx.Err() != nil {
		route.Close()
		return channel, err
	}
	p.startConnection(key, route, l)
	return l.waitForChannel()
}

// leaseExisting attaches l to an available connection, and reports whether there was one. After false, the caller
// may log in.
func (p *Pool) leaseExisting(key poolKey, l *lease) (bool, error) {
	if err := p.closeMovedConnections(l.lifetime, key); err != nil {
		return false, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	requestTime, minWait := time.Now(), releaseTimeout+p.getLoginDelay(key)
	for relayedSignal := transport.Signal(0); l.lifetime.Err() == nil; {
		drainTime := p.getDrainTime(key)
		if available := p.findAvailable(key); available != nil && (available.isReady() || drainTime <= 0) {
			available.attachLease(l)
			return true, nil
		}
		// The evidence of another lease's dial lets the server time out for l too.
		if signal := p.getDialSignal(key); signal != 0 && signal != relayedSignal {
			relayedSignal = signal
			l.onSignal(signal)
		}
		var timeout <-chan time.Time
		var sharingTime time.Duration
		if drainTime > 0 {
			timeout = time.After(drainTime)
		} else if p.findDialing(key) == nil {
			sharingTime = time.Until(p.getSharingDeadline(key, requestTime))
			remaining := max(minWait-time.Since(requestTime), sharingTime)
			if remaining <= 0 || len(p.listConnections(key)) == 0 {
				return false, nil
			}
			timeout = time.After(min(remaining, p.limits.checkInterval))
		}
		released := p.released
		p.mutex.Unlock()
		select {
		case <-released:
		case <-timeout:
		case <-l.lifetime.Done():
		}
		if p.mutex.Lock(); sharingTime > 0 {
			l.onSignal(transport.SignalLeaseWait)
		}
	}
	return false, context.Cause(l.lifetime)
}

// closeMovedConnections closes the connections of key to an address that their host name no longer has.
// The sessions of a server that has moved can outlive its listener, and would save to the abandoned copy.
func (p *Pool) closeMovedConnections(ctx context.Context, key poolKey) error {
	p.mutex.Lock()
	connections := slices.DeleteFunc(p.listConnections(key), func(c *connection) bool { return !c.isReady() })
	p.mutex.Unlock()
	if len(connections) == 0 {
		return nil
	}
	addresses, err := p.lookUpHost(ctx, connections[0].client.HostName)
	if err != nil {
		return err
	}
	for _, c := range connections {
		if !slices.ContainsFunc(addresses, func(address net.IPAddr) bool { return address.IP.Equal(c.client.HostAddress) }) {
			c.closeWithError(fmt.Errorf("%s no longer has the address %s", c.client.HostName, c.client.HostAddress))
		}
	}
	return nil
}

// listConnections returns the open connections of key, newest first. The caller holds p.mutex.
func (p *Pool) listConnections(key poolKey) (matches []*connection) {
	for _, c := range slices.Backward(p.connections) {
		if c.key == key && c.lifetime.Err() == nil {
			matches = append(matches, c)
		}
	}
	return matches
}

// findAvailable returns a connection that can be leased, or nil. It prefers one that has logged in, and then the
// last one used, whose congestion window has grown. The caller holds p.mutex.
func (p *Pool) findAvailable(key poolKey) (best *connection) {
	for _, c := range p.listConnections(key) {
		if c.isAvailable() && (best == nil || c.isReady() && (!best.isReady() || c.lastRelease.After(best.lastRelease))) {
			best = c
		}
	}
	return best
}

// getDrainTime returns how much longer to wait for a connection of key that expects the replies to its ended lease, such as those to
// the last appends of a push. The caller holds p.mutex.
func (p *Pool) getDrainTime(key poolKey) (remaining time.Duration) {
	for _, c := range p.listConnections(key) {
		if !c.isReady() || c.lastSignal == transport.SignalUnacknowledged || !c.tracker.MayBecomeReusable() {
			continue
		}
		timeout := releaseTimeout + drainRoundTripCount*c.channel.RoundTripTime
		if c.lease != nil && c.lease.lifetime.Err() != nil {
			remaining = max(remaining, timeout)
		} else if c.lease == nil && c.tracker.ExpectsReply() {
			remaining = max(remaining, timeout-time.Since(c.lastRelease))
		}
	}
	return remaining
}

// notifyRelease wakes the callers of leaseExisting. The caller holds p.mutex.
func (p *Pool) notifyRelease() {
	close(p.released)
	p.released = make(chan struct{})
}
