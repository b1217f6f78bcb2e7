package reliable

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/failure"
)

// The time without a response after which a Monitor reports a failure depends on what is known of the server.
const (
	// refusedTimeout applies while it refuses connections.
	refusedTimeout = 250 * time.Millisecond
	// unconnectedTimeout applies until it has responded at all, connectedTimeout until it has answered a
	// request, and establishedTimeout afterwards.
	unconnectedTimeout = 500 * time.Millisecond
	connectedTimeout   = 800 * time.Millisecond
	establishedTimeout = 3 * time.Second
	// extendedTimeout applies if its latency has never been measured, or with Monitor.IsExtended.
	extendedTimeout = 5 * time.Second
	// latencyFactor raises each of them on a slow link or a busy machine.
	latencyFactor = 6

	maxMonitorStep    = 125 * time.Millisecond
	minPeerReplyCount = 4
)

// Monitor detects the failure of one server of a pair before the retry timeout. It does so only while the
// other server answers, which shows that this machine and its link work.
type Monitor struct {
	Server, Peer *Client
	// PingPath is the file whose size is requested from both servers while Server does not respond.
	PingPath string
	// IsExtended is set if the caller can do nothing without Server.
	IsExtended bool
	// HasPeerFailed reports whether Server is the only one left, and so gets the whole retry timeout.
	HasPeerFailed func() bool
}

// Run calls operation, and cancels it with failure.ErrUnreachable if Server fails.
func (m Monitor) Run(ctx context.Context, operation func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var goroutines sync.WaitGroup
	hasReturned := make(chan struct{})
	defer goroutines.Wait()
	defer close(hasReturned)
	defer cancel(nil)
	goroutines.Go(func() {
		if err := m.waitForFailure(ctx, &goroutines); err != nil {
			cancel(err)
			<-hasReturned
			m.Server.failingCount.Add(-1)
		}
	})
	err := operation(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// getTimeout returns how long Server may take to respond on a working connection.
func (m Monitor) getTimeout() time.Duration {
	own, peer := m.Server.GetTiming(), m.Peer.GetTiming()
	timeout, loadFactor := establishedTimeout, time.Duration(latencyFactor)
	switch {
	case own.RefusalCount > 0:
		return refusedTimeout
	case m.Server.config.IsSerial: // With the replacement delay, this is at least extendedTimeout.
	case m.IsExtended || (!own.HasReplied() && own.ExpectedLatency == 0):
		timeout = extendedTimeout
	case own.LastSign.IsZero():
		timeout, loadFactor = unconnectedTimeout, latencyFactor/2 // A busy host still accepts most connections.
	case !own.HasReplied():
		timeout = connectedTimeout
	}
	return max(timeout, latencyFactor*max(own.ExpectedLatency, own.MinLatency), loadFactor*peer.MaxLatency)
}

// idlePeriod is a time without a response from Server.
type idlePeriod struct {
	start time.Time
	// replacementDelay is the first part of the period, which one dead serial connection explains.
	replacementDelay time.Duration
	peerReplyCount   atomic.Int64
}

func (c *Client) startIdlePeriod(start time.Time) *idlePeriod {
	period := &idlePeriod{start: start}
	if c.config.IsSerial {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		period.replacementDelay = c.getReplacementDelay()
	}
	return period
}

// claimFailure increments Server.failingCount and returns true, unless Peer is being given up. Of two
// concurrent calls for the two servers, at most one succeeds.
func (m Monitor) claimFailure() bool {
	m.Server.failingCount.Add(1)
	if m.Peer.failingCount.Load() > 0 || m.HasPeerFailed() {
		m.Server.failingCount.Add(-1)
		return false
	}
	return true
}

// waitForFailure returns the error that describes Server's failure after claimFailure, or nil once ctx is done.
func (m Monitor) waitForFailure(ctx context.Context, pings *sync.WaitGroup) error {
	period := m.Server.startIdlePeriod(time.Now())
	var isPingingPeer atomic.Bool
	for {
		if Sleep(ctx, min(m.getTimeout()/8, maxMonitorStep)) != nil {
			return nil
		}
		timing, timeout := m.Server.GetTiming(), m.getTimeout()
		if timing.LastSign.After(period.start) {
			period = m.Server.startIdlePeriod(timing.LastSign)
		}
		idleTime := time.Since(period.start)
		if idleTime < min(timeout/3, establishedTimeout) || m.HasPeerFailed() {
			continue
		}
		if timing.RefusalCount == 0 {
			timeout += period.replacementDelay
		}
		if idleTime >= timeout && period.peerReplyCount.Load() >= minPeerReplyCount && m.claimFailure() {
			return m.Server.newFailureError(idleTime)
		}
		// One ping of Peer at a time, and one of Server for each of its replies: if both are overloaded,
		// pings must not add to the load.
		if !isPingingPeer.CompareAndSwap(false, true) {
			continue
		}
		peerReplyCount := &period.peerReplyCount
		pings.Go(func() {
			pingContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			_, err := m.Peer.statOnce(pingContext, m.PingPath)
			isPingingPeer.Store(false)
			if err == nil || IsDefinite(err) {
				peerReplyCount.Add(1)
				_, _ = m.Server.statOnce(ctx, m.PingPath) // Any response ends the idle period.
			}
		})
	}
}

// newFailureError describes a server that has not responded for idleTime.
func (c *Client) newFailureError(idleTime time.Duration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	message := fmt.Sprintf("no reply for %s, while the other server answers", idleTime.Round(time.Millisecond))
	if c.timing.RefusalCount > 0 {
		message = "cannot connect"
	}
	if c.lastError != nil {
		message += "; the last error was: " + c.lastError.Error()
	}
	return failure.Errorf(failure.ErrUnreachable, "%s", message)
}
