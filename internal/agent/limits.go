package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/transport/reliable"
)

// limits govern connections. Tests lower them.
type limits struct {
	// keptCount connections to each server stay open in the agent: one for pushes, and a standby that replaces it.
	keptCount int
	// checkInterval is how often the others are checked.
	checkInterval time.Duration
	// keepaliveInterval is the time without a response after which one is requested. It is below the
	// timeouts of NAT routers.
	keepaliveInterval time.Duration
	// loginStallTimeout is the time without a response after which an unfinished login is not leased.
	loginStallTimeout time.Duration
	// Each unexplained stall within stallWindow delays the replacement of a connection by loginDelayStep.
	stallWindow, loginDelayStep time.Duration
	// A SYN that follows a stall gets at least minProbeTimeout. Without an answer, no login follows for about recoveryTime.
	minProbeTimeout, recoveryTime time.Duration
	// A login of slowLoginTime shows an outage or a busy server. A lease then waits for a connection in use, until that is silent for sharingTimeout.
	slowLoginTime, sharingTimeout time.Duration
	// unleasedDialTimeout and a few round trips end a dial for which no lease waits.
	unleasedDialTimeout time.Duration
	// drainTimeout is how long an idle connection may wait for a reply and still be reused.
	drainTimeout time.Duration
	// requestTimeout frees a dead connection whose lease never ends. Package reliable gives up much earlier.
	requestTimeout time.Duration
	// idleTimeout closes a connection that is not leased. backgroundIdleTimeout closes one of the class Background, and one that an
	// agent has besides the kept ones.
	idleTimeout, backgroundIdleTimeout time.Duration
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
		keptCount:             2,
		checkInterval:         time.Second,
		keepaliveInterval:     20 * time.Second,
		loginStallTimeout:     time.Second,
		stallWindow:           10 * time.Second,
		loginDelayStep:        time.Second,
		minProbeTimeout:       150 * time.Millisecond,
		recoveryTime:          3 * time.Second,
		slowLoginTime:         2 * time.Second,
		unleasedDialTimeout:   time.Second,
		sharingTimeout:        3 * time.Second,
		drainTimeout:          4 * time.Second,
		requestTimeout:        5 * time.Minute,
		idleTimeout:           5 * time.Minute,
		backgroundIdleTimeout: 10 * time.Second,
		maxAge:                30 * time.Minute,
		renewalMargin:         time.Minute,
		agentTimeout:          500 * time.Millisecond,
		agentRetryDelay:       time.Minute,
	}
}

// getElapsedTime is time.Since, but includes a suspend of the machine, which stops the monotonic clock.
func getElapsedTime(start time.Time) time.Duration {
	return max(time.Since(start), time.Since(start.Round(0)))
}

// enforceLimits sends keepalives, and closes c once it exceeds a limit.
func (c *connection) enforceLimits() {
	for reliable.Sleep(c.lifetime, c.pool.limits.checkInterval) == nil {
		c.pool.mutex.Lock()
		if err := c.checkLimits(); err != nil {
			c.closeWithError(err)
		}
		isKeepaliveDue := getElapsedTime(c.lastReceipt) >= c.pool.limits.keepaliveInterval
		c.pool.mutex.Unlock()
		if isKeepaliveDue {
			c.client.SendKeepalive()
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
	idleTime, idleTimeout, drainTimeout := getElapsedTime(c.lastLeaseChange), limits.idleTimeout, limits.drainTimeout
	if c.pool.isBusy(c.key.Target) {
		drainTimeout += maxSharingFactor * limits.sharingTimeout
	}
	if c.key.Class == Background || c.pool.keptTargets[c.key.Target] {
		idleTimeout = min(idleTimeout, limits.backgroundIdleTimeout)
	}
	switch {
	case getElapsedTime(c.startTime) >= ageLimit:
		return errors.New("the connection has reached its maximum age")
	case getElapsedTime(c.lastReceipt) >= responseTimeout:
		return fmt.Errorf("no response for %s", responseTimeout)
	case c.lease != nil:
		return nil
	case isBusy && idleTime >= drainTimeout:
		return errors.New("no reply to the requests of an ended lease")
	case idleTime >= idleTimeout && !c.isKept():
		return errors.New("the connection is unused")
	}
	return nil
}

// isKept reports whether c is among the keptCount idle foreground connections to a server of the agent that retire last.
// The caller holds Pool.mutex.
func (c *connection) isKept() bool {
	idle := slices.DeleteFunc(slices.Clone(c.pool.connections), func(other *connection) bool {
		return other.key.Target != c.key.Target || other.key.Class != Foreground || other.lease != nil || !other.isReady()
	})
	slices.SortFunc(idle, func(a, b *connection) int {
		return a.startTime.Add(a.retirementAge).Compare(b.startTime.Add(b.retirementAge))
	})
	return c.pool.keptTargets[c.key.Target] && slices.Contains(idle[max(len(idle)-c.pool.limits.keptCount, 0):], c)
}
