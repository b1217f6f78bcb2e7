package agent

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/transport/reliable"
)

// limits are the durations that govern connections. Tests shorten them.
type limits struct {
	// checkInterval is how often the others are checked.
	checkInterval time.Duration
	// keepaliveInterval is the time without a response after which one is requested. It is below the
	// timeouts of NAT routers.
	keepaliveInterval time.Duration
	// stallTimeout is the wait for a response after which other connections to the server are suspect.
	stallTimeout time.Duration
	// drainTimeout is how long an idle connection may wait for a reply and still be reused.
	drainTimeout time.Duration
	// requestTimeout frees a dead connection whose lease never ends. Package reliable gives up much earlier.
	requestTimeout time.Duration
	// idleTimeout closes a connection that is not leased.
	idleTimeout time.Duration
	// maxAge bounds the use of a withdrawn key. Connections retire at a random 1/2 to 5/6 of it.
	maxAge time.Duration
	// renewalMargin is how long before its retirement, or after the start of a lease, a kept connection
	// gets a successor.
	renewalMargin time.Duration
	// agentTimeout is how long the agent may take to accept a request, and agentRetryDelay is how long it
	// is then ignored.
	agentTimeout, agentRetryDelay time.Duration
}

func getDefaultLimits() limits {
	return limits{
		checkInterval:     time.Second,
		keepaliveInterval: 20 * time.Second,
		stallTimeout:      500 * time.Millisecond,
		drainTimeout:      4 * time.Second,
		requestTimeout:    5 * time.Minute,
		idleTimeout:       5 * time.Minute,
		maxAge:            30 * time.Minute,
		renewalMargin:     time.Minute,
		agentTimeout:      500 * time.Millisecond,
		agentRetryDelay:   time.Minute,
	}
}

// getElapsedTime is time.Since, but includes a suspend of the machine, which stops the monotonic clock.
func getElapsedTime(start time.Time) time.Duration {
	return max(time.Since(start), time.Since(start.Round(0)))
}

// enforceLimits sends keepalives on client, and closes c once it exceeds a limit.
func (c *connection) enforceLimits(client ssh.Conn) {
	var isKeepalivePending atomic.Bool
	for reliable.Sleep(c.lifetime, c.pool.limits.checkInterval) == nil {
		c.pool.mutex.Lock()
		if err := c.checkLimits(); err != nil {
			c.closeWithError(err)
		}
		isKeepaliveDue := getElapsedTime(c.lastReceipt) >= c.pool.limits.keepaliveInterval
		c.pool.mutex.Unlock()
		if isKeepaliveDue && isKeepalivePending.CompareAndSwap(false, true) {
			go func() {
				_, _, _ = client.SendRequest("keepalive@openssh.com", true, nil) // Any reply is a receipt.
				isKeepalivePending.Store(false)
			}()
		}
	}
}

// checkLimits returns the reason to close c, or nil. The caller holds Pool.mutex.
func (c *connection) checkLimits() error {
	limits, isBusy := c.pool.limits, !c.tracker.IsReusable()
	ageLimit, responseTimeout := c.retirementAge, 2*limits.keepaliveInterval
	if isBusy {
		ageLimit, responseTimeout = limits.maxAge, limits.requestTimeout
	}
	idleTime := getElapsedTime(c.lastLeaseChange)
	switch {
	case getElapsedTime(c.startTime) >= ageLimit:
		return errors.New("the connection has reached its maximum age")
	case getElapsedTime(c.lastReceipt) >= responseTimeout:
		return fmt.Errorf("no response for %s", responseTimeout)
	case c.lease != nil:
		return nil
	case isBusy && idleTime >= limits.drainTimeout:
		return errors.New("no reply to the requests of an ended lease")
	case idleTime >= limits.idleTimeout && !c.isKept():
		return errors.New("the connection is unused")
	}
	return nil
}

// isKept reports whether c is the newest idle foreground connection to a server of the agent. The caller
// holds Pool.mutex.
func (c *connection) isKept() bool {
	for _, other := range slices.Backward(c.pool.connections) {
		if other.key.Target == c.key.Target && other.key.Class == Foreground && other.lease == nil && other.isReady() {
			return other == c && c.pool.keptTargets[c.key.Target]
		}
	}
	return false
}
