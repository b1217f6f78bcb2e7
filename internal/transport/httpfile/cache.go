package httpfile

import (
	"sync"
	"time"
)

const (
	// maxCachedConnections, for each server, covers the concurrent requests of a small push.
	maxCachedConnections = 8
	// trialDuration is shorter than any delay of a hedged request; see cacheClient.
	trialDuration = 100 * time.Millisecond
)

// Cache passes the idle connections of closed transports on to later ones. A connection carries no
// credentials. The zero value is ready for use, and it is safe for concurrent use.
type Cache struct {
	mutex       sync.Mutex
	connections map[string][]*connection // by origin
	isClosed    bool
}

// SetCache makes t take connections from cache, and leave its own there. It precedes the first operation.
func (t *Transport) SetCache(cache *Cache) { t.pool.cacheClient.cache = cache }

// takeConnection returns the newest connection to origin, or nil.
func (c *Cache) takeConnection(origin string) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.connections[origin]
	if len(cached) == 0 {
		return nil
	}
	newest := cached[len(cached)-1]
	newest.isFromCache = true
	c.connections[origin] = cached[:len(cached)-1]
	return newest
}

// addConnections takes over idle connections to origin, and closes all but the newest maxCount.
func (c *Cache) addConnections(origin string, idle []*connection, maxCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		closeSockets(idle)
		return
	}
	if c.connections == nil {
		c.connections = map[string][]*connection{}
	}
	cached := append(c.connections[origin], idle...)
	excessCount := max(0, len(cached)-maxCount)
	closeSockets(cached[:excessCount])
	c.connections[origin] = cached[excessCount:]
}

// Close closes the connections.
func (c *Cache) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.connections {
		closeSockets(cached)
	}
	c.connections, c.isClosed = nil, true
}

func closeSockets(connections []*connection) {
	for _, c := range connections {
		c.socket.Close()
	}
}

// cacheClient is a transport's use of a Cache. It is guarded by pool.mutex.
//
// A router may have dropped all cached connections silently. So until one of them has carried a response,
// only the requests of the first trialDuration get one, and a hedged request opens a new connection.
type cacheClient struct {
	cache       *Cache // may be nil
	origin      string
	trialStart  time.Time
	isConfirmed bool
}

// takeConnection returns a cached connection, or nil.
func (i *cacheClient) takeConnection() *connection {
	if i.trialStart.IsZero() {
		i.trialStart = time.Now()
	}
	if i.cache == nil || !i.isConfirmed && time.Since(i.trialStart) > trialDuration {
		return nil
	}
	return i.cache.takeConnection(i.origin)
}

// returnConnections gives up idle. They replace the cached ones if those have failed their trial.
func (i *cacheClient) returnConnections(idle []*connection) {
	switch {
	case i.cache == nil:
		closeSockets(idle)
	case i.isConfirmed || i.trialStart.IsZero():
		i.cache.addConnections(i.origin, idle, maxCachedConnections)
	default:
		i.cache.addConnections(i.origin, idle, min(len(idle), maxCachedConnections))
	}
	i.cache = nil
}
