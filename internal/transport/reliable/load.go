package reliable

import "time"

// When thousands of labs push at once, requests queue for the processors and the disk. Replacing those connections repeats their uploads
// and causes logins, which slows the servers further. A single dead connection leaves all other waits as short as usual, so longer
// ones show the load. journal/where-the-time-goes.md has the measurements.
const (
	// A wait of up to usualRoundTripCount round trips and usualServerTime shows no load.
	usualRoundTripCount = 3
	usualServerTime     = 130 * time.Millisecond
	// A wait that has not ended counts for at most maxOpenWaitFactor usual ones, since that connection may be dead too.
	maxOpenWaitFactor = 2
)

func (t Timing) getUsualWait() time.Duration {
	return usualRoundTripCount*t.GetRoundTripTime() + usualServerTime
}

// recordPeerWait notes how slow the other server of the pair is.
func (c *Client) recordPeerWait(peer *Client) {
	c.peer.Store(peer)
	currentWait, replyWait := peer.getWaits()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.health.peerWait.addSample(max(replyWait, min(currentWait, maxOpenWaitFactor*c.timing.getUsualWait())))
}

// isPairLoaded reports whether something besides one connection, which has been silent for silentTime, is slow: the other server is
// about as silent, or either has recently replied late. It is false without a Monitor.
func (c *Client) isPairLoaded(silentTime time.Duration) bool {
	peer := c.peer.Load()
	return peer != nil && (peer.getSilentTime() > silentTime*3/4 || peer.hasRepliedLate() || c.hasRepliedLate())
}

// getSilentTime returns how long the requests in progress have been without any response.
func (c *Client) getSilentTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.requestCount == 0 {
		return 0
	}
	return time.Since(c.current.silenceStart)
}

func (c *Client) hasRepliedLate() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.health.requestWait.getValue() > c.timing.getUsualWait()
}

// scaleTimeout multiplies timeout by the factor by which either server has recently been slower than usual.
func (h *health) scaleTimeout(timeout time.Duration, timing Timing) time.Duration {
	slowdown := float64(max(h.peerWait.getValue(), h.replyWait.getValue())) / float64(timing.getUsualWait())
	return time.Duration(float64(timeout) * max(slowdown, 1))
}
