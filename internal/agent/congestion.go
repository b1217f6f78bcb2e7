package agent

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/transport/sshconn"
)

// A congested path drops the packets of live connections, which then stall until TCP has retransmitted. If every lab
// replaced them at once, the logins would overload the server as well. journal/overload.md has the measurements.
const (
	// One failure explains maxExplainedStallCount stalls: those of a connection and of its standby.
	maxExplainedStallCount  = 2
	maxLoginDelayStepCount  = 4
	maxQuickReplacementTime = time.Second

	minSlowLeaseDuration, maxStandbyDelay = 1500 * time.Millisecond, 30 * time.Second
)

// recordStall notes that c has an overdue acknowledgement. The caller holds Pool.mutex.
func (c *connection) recordStall() {
	p := c.pool
	c.stallTime = time.Now()
	p.stallTimes = append(p.stallTimes, c.stallTime)
	p.stallTimes = p.stallTimes[max(len(p.stallTimes)-maxExplainedStallCount-maxLoginDelayStepCount, 0):]
}

// explainStall withdraws the stall of c, which has just been abandoned, if that took less than maxQuickReplacementTime. Such a
// connection was dead, and a busy lab on a bad link loses several within the stall window. The caller holds Pool.mutex.
func (c *connection) explainStall() {
	if time.Since(c.stallTime) < maxQuickReplacementTime {
		c.pool.stallTimes = slices.DeleteFunc(c.pool.stallTimes, c.stallTime.Equal)
	}
}

// countUnexplainedStalls returns up to maxLoginDelayStepCount. The caller holds p.mutex.
func (p *Pool) countUnexplainedStalls() int {
	p.stallTimes = slices.DeleteFunc(p.stallTimes, func(start time.Time) bool { return time.Since(start) >= p.limits.stallWindow })
	return max(len(p.stallTimes)-maxExplainedStallCount, 0)
}

// getLoginDelay returns how much longer the leased connections of key have to recover before a login. The caller holds
// p.mutex.
func (p *Pool) getLoginDelay(key poolKey) time.Duration {
	var silentTime time.Duration
	for _, c := range p.listConnections(key) {
		if c.lease != nil {
			silentTime = max(silentTime, min(time.Since(c.lastReceipt), time.Since(c.lastLeaseChange)))
		}
	}
	return max(time.Duration(p.countUnexplainedStalls())*p.limits.loginDelayStep-silentTime, 0)
}

func (p *Pool) isCongested(target sshconn.Target) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.countUnexplainedStalls() > 0 || time.Now().Before(p.standbyTime) || p.isBusy(target)
}

// recordLease notes a lease of duration. After a long one, the server may still be busy with the pushes of other labs, so the
// standbys of a fleet log in at random times. The caller holds p.mutex.
func (p *Pool) recordLease(duration time.Duration) {
	if duration >= minSlowLeaseDuration && time.Since(p.standbyTime) > maxStandbyDelay {
		p.standbyTime = time.Now().Add(maxStandbyDelay/4 + rand.N(maxStandbyDelay*3/4))
	}
}
