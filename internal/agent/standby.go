package agent

// hasStandby reports whether another lease could replace that of c without a login.
func (c *connection) hasStandby() bool {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	standby := c.pool.findAvailable(c.key)
	return c.lease != nil && standby != nil && standby.isReady()
}
