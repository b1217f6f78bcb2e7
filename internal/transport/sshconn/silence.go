package sshconn

import "time"

// A silence shows the server's load for silenceLifetime, plus its own duration.
const silenceLifetime = time.Second

// silence is a time in which a connection has waited, and received nothing.
type silence struct {
	end      time.Time
	duration time.Duration
}

// getRecentSilence returns the duration of c.longestSilence, or 0 if that has expired.
func (c *Connection) getRecentSilence() time.Duration {
	if longest := c.longestSilence.Load(); longest != nil && time.Since(longest.end) < silenceLifetime+longest.duration {
		return longest.duration
	}
	return 0
}

// recordReceipt ends the current silence.
func (c *Connection) recordReceipt() {
	now := time.Now()
	if start := c.silenceStart.Swap(&now); start != nil && c.isWaiting.Load() && now.Sub(*start) > c.getRecentSilence() {
		c.longestSilence.Store(&silence{now, now.Sub(*start)})
	}
}
