package reliable

import (
	"cmp"
	"time"
)

// All requests to a server share one retry timeout: a request that follows an unanswered one continues its wait.
const (
	// A silence ends once no request has waited for maxRequestGap.
	maxRequestGap = 2 * maxBackoff
	// Each request still gets 1/minTimeoutDivisor of the retry timeout, in which a server that has returned can answer.
	minTimeoutDivisor = 8
	// A silence also ends 1/expiredTimeDivisor of the retry timeout after its first timeout, so that retries reach a slower server.
	expiredTimeDivisor = 2
)

// silence is the time for which requests have waited without any progress of the server, apart from pauses of this process.
type silence struct {
	duration time.Duration
	// expiryTime is when duration first reached the retry timeout, or zero.
	recordTime, expiryTime time.Time
}

// joinSilence is getEarlierSilence at the start of a request, which begins a new silence if the last one has ended. The caller holds c.mutex.
func (c *Client) joinSilence() time.Duration {
	expiryTime := c.health.silence.expiryTime
	if c.getEarlierSilence() == 0 || !expiryTime.IsZero() && time.Since(expiryTime) >= c.config.RetryTimeout/expiredTimeDivisor {
		c.health.silence = silence{}
	}
	return c.getEarlierSilence()
}

// getEarlierSilence returns the part of the retry timeout that a new request has already used. The caller holds c.mutex.
func (c *Client) getEarlierSilence() time.Duration {
	if time.Since(c.health.silence.recordTime) > maxRequestGap {
		return 0
	}
	return min(c.health.silence.duration, c.config.RetryTimeout-c.config.RetryTimeout/minTimeoutDivisor)
}

// recordSilence notes that a request has waited for waitTime, which includes its earlier silence. It reports whether the server has
// been silent for the retry timeout. The caller holds c.mutex.
func (c *Client) recordSilence(waitTime time.Duration) bool {
	silentTime := min(waitTime, time.Since(c.health.progressTime))
	current, hasExpired := &c.health.silence, silentTime >= c.config.RetryTimeout
	current.duration, current.recordTime = max(silentTime, c.getEarlierSilence()), time.Now()
	if hasExpired {
		current.expiryTime = cmp.Or(current.expiryTime, current.recordTime)
	}
	return hasExpired
}

// IdleTimer ends a wait for a reply after the retry timeout. It adds up the steps that its caller
// meant to wait, not elapsed time, so that a pause of the process does not count.
type IdleTimer struct {
	client                              *Client
	idleTime, allowance, earlierSilence time.Duration
}

// StartIdleTimer returns an IdleTimer whose limit is the retry timeout plus allowance.
func (c *Client) StartIdleTimer(allowance time.Duration) *IdleTimer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &IdleTimer{client: c, allowance: allowance, earlierSilence: c.joinSilence()}
}

// Add records a step of waiting, and returns an error if the limit has passed without progress.
func (t *IdleTimer) Add(step time.Duration, hasProgressed bool) error {
	c := t.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.idleTime += step; hasProgressed {
		t.idleTime, t.earlierSilence = 0, 0
	}
	// A write with an allowance may progress unobserved, so its wait is no silence.
	if t.allowance == 0 && c.recordSilence(t.earlierSilence+t.idleTime) || t.idleTime >= c.config.RetryTimeout+t.allowance {
		return c.newTimeoutError(errNoReply)
	}
	return nil
}
