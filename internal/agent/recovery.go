package agent

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

// If a host or its link freezes, the connections of all labs stall at once, and recover with it. Their logins would then take the
// server many times as long as their pushes. So the login that follows a stall gets only a few round trips for its first SYN. Without
// an answer, the established connections have the recovery time to themselves. journal/where-the-time-goes.md has the measurements.
const probeRoundTripCount = 3

// outage is what a pool knows of a server since that last responded.
type outage struct {
	// lostCount is the number of established connections that it has left unacknowledged.
	lostCount int
	// recoveryEnd is zero until a probe has failed, and then the earliest time of a login.
	recoveryEnd time.Time
	// dialStart is the start of the first login that has sent a SYN, or zero.
	dialStart time.Time
}

// logIn opens the channel of c.
func (c *connection) logIn(route *sshconn.Route) (sftpfile.Channel, *sshconn.Connection, error) {
	if timeout := c.pool.getProbeTimeout(c.key); timeout > 0 {
		ctx, cancel := context.WithCancel(c.lifetime)
		isAnswered := sync.OnceValue(time.AfterFunc(timeout, cancel).Stop)
		channel, client, err := c.pool.openChannel(ctx, route, func(signal transport.Signal) {
			if signal != transport.SignalDialing && isAnswered() {
				c.recordSignal(signal)
			}
		})
		if isAnswered() {
			return channel, client, err
		}
		c.pool.startRecovery(c.key.Target)
	}
	c.pool.mutex.Lock()
	recoveryEnd := c.pool.outages[c.key.Target].recoveryEnd
	c.pool.mutex.Unlock()
	if err := reliable.Sleep(c.lifetime, time.Until(recoveryEnd)); err != nil {
		return sftpfile.Channel{}, nil, err
	}
	return c.pool.openChannel(c.lifetime, route, c.recordSignal)
}

// getProbeTimeout returns 0 unless the server of key has an outage without a failed probe, and a connection that could recover.
func (p *Pool) getProbeTimeout(key poolKey) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connections, current := p.listConnections(key), p.outages[key.Target]
	index := slices.IndexFunc(connections, (*connection).isReady)
	if index < 0 || current.lostCount == 0 || !current.recoveryEnd.IsZero() {
		return 0
	}
	return max(probeRoundTripCount*connections[index].channel.RoundTripTime, p.limits.minProbeTimeout)
}

func (p *Pool) startRecovery(target sshconn.Target) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.outages[target]; current.recoveryEnd.IsZero() {
		current.recoveryEnd = time.Now().Add(p.limits.recoveryTime + rand.N(p.limits.recoveryTime/4+1))
		p.outages[target] = current
	}
}
