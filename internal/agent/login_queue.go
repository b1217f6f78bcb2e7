package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

// A server that returns gets the logins of all labs at once, and each one delays the others. So after a slow login, a pool makes do with
// that connection until the fleet has had time to reconnect. The time of a login includes the failed dials before it, since an outage
// and a full accept queue both leave SYNs unanswered. journal/login-storms.md has the measurements.
const (
	// A server is busy for a random minBusyFactor to maxBusyFactor times the duration of a slow login, of which at most maxCountedLoginTime counts.
	minBusyFactor, maxBusyFactor = 2, 4
	maxCountedLoginTime          = 30 * time.Second
	// A request waits up to maxSharingFactor sharing timeouts for a connection that keeps responding.
	maxSharingFactor = 3
)

// errDialFailed is the class of the errors of a login whose TCP connection was not established.
var errDialFailed = errors.New("the dial has failed")

// loginQueue is what the dials of a pool have shown of one server's queue of logins.
type loginQueue struct {
	// Until busyEnd, the server gets no login for a standby, and concurrent leases take turns on one connection.
	busyEnd time.Time
	// roundTripTime is that of the last login, and 0 before the first.
	roundTripTime time.Duration
}

// recordLoginSignal is part of recordSignal, until c is ready. The caller holds Pool.mutex.
func (c *connection) recordLoginSignal(signal transport.Signal) {
	p, target := c.pool, c.key.Target
	if signal == transport.SignalDialing {
		current := p.outages[target]
		current.dialStart = cmp.Or(current.dialStart, c.queueStart)
		p.outages[target], c.queueStart = current, current.dialStart
		c.limitUnleasedDial()
	} else if loginTime := min(time.Since(c.queueStart), maxCountedLoginTime); loginTime >= p.limits.slowLoginTime {
		queue := p.loginQueues[target]
		queue.busyEnd = getLaterTime(queue.busyEnd, time.Now().Add(time.Duration(float64(loginTime)*c.busyFactor)))
		p.loginQueues[target] = queue
	}
	c.lastLoginSignalTime = time.Now()
	p.notifyRelease()
}

func getLaterTime(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

// recordLogin follows the login of c.
func (c *connection) recordLogin() {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	queue := c.pool.loginQueues[c.key.Target]
	queue.roundTripTime = c.channel.RoundTripTime
	c.pool.loginQueues[c.key.Target] = queue
	c.pool.notifyRelease()
}

// classifyLoginError adds the class errDialFailed to err if that applies.
func (c *connection) classifyLoginError(err error) error {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.isDialing() && c.lastSignal != 0 {
		return failure.Errorf(errDialFailed, "%w", err)
	}
	return err
}

// isDialing reports whether the host has yet to answer a SYN of c. The caller holds Pool.mutex.
func (c *connection) isDialing() bool {
	return !c.isReady() && (c.lastSignal < transport.SignalConnected || c.lastSignal == transport.SignalQueueFull)
}

// limitUnleasedDial closes c if its dial is slow and no lease waits for it, which leaves the accept queue to the labs that have a
// transfer. The first dial has no limit, as the round trip is unknown. The caller holds Pool.mutex.
func (c *connection) limitUnleasedDial() {
	roundTripTime := c.pool.loginQueues[c.key.Target].roundTripTime
	if roundTripTime == 0 {
		return
	}
	timeout := c.pool.limits.unleasedDialTimeout + probeRoundTripCount*roundTripTime
	time.AfterFunc(timeout, func() {
		c.pool.mutex.Lock()
		defer c.pool.mutex.Unlock()
		if c.lease == nil && c.isDialing() {
			c.closeWithError(failure.Errorf(errDialFailed, "no answer to a SYN for %s", timeout.Round(time.Millisecond)))
		}
	})
}

// isBusy reports whether other labs probably wait for their logins to target. The caller holds p.mutex.
func (p *Pool) isBusy(target sshconn.Target) bool {
	return time.Now().Before(p.loginQueues[target].busyEnd)
}

// findDialing returns the connection of key that is dialing, or nil. It repeats its SYN, so a second dial would only double the logins.
// The caller holds p.mutex.
func (p *Pool) findDialing(key poolKey) *connection {
	connections := p.listConnections(key)
	if index := slices.IndexFunc(connections, (*connection).isDialing); index >= 0 {
		return connections[index]
	}
	return nil
}

// getDialSignal returns the last signal of the newest login of key that sshd has not answered, or 0. The caller holds p.mutex.
func (p *Pool) getDialSignal(key poolKey) transport.Signal {
	for _, c := range p.listConnections(key) {
		if !c.isReady() && c.lastSignal <= transport.SignalConnected {
			return c.lastSignal
		}
	}
	return 0
}

// getSharingDeadline returns until when a request that was made at requestTime waits for a connection of key that is logging in, leased,
// or expecting replies. The caller holds p.mutex.
func (p *Pool) getSharingDeadline(key poolKey, requestTime time.Time) (deadline time.Time) {
	for _, c := range p.listConnections(key) {
		if !c.isReady() || c.lastSignal != transport.SignalUnacknowledged && (c.lease != nil || c.tracker.ExpectsReply()) {
			deadline = getLaterTime(deadline, slices.MinFunc([]time.Time{
				p.loginQueues[key.Target].busyEnd,
				getLaterTime(requestTime, c.lastReceipt).Add(p.limits.sharingTimeout),
				getLaterTime(requestTime, c.lastLoginSignalTime).Add(maxSharingFactor * p.limits.sharingTimeout),
			}, time.Time.Compare))
		}
	}
	return deadline
}
