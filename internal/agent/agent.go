package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

const (
	// maxLoginDelay bounds the mean time between the agent's attempts to reach a server.
	maxLoginDelay = 30 * time.Second
	// A dial that fails costs the server nothing, so the mean time until the next is only redialCheckCount check intervals.
	redialCheckCount = 4
)

// Config holds the parameters of RunAgent. All are required, and the functions are called concurrently.
type Config struct {
	// ListURLs returns the URLs of the repository's servers. It is called periodically.
	ListURLs func() ([]string, error)
	// OnConnection is called after the first login to a server, and whenever logins start or stop failing.
	OnConnection func(server string, err error)
	// OnReady is called once, when each server's first login has succeeded or failed.
	OnReady func()
}

// RunAgent keeps keptCount connections to each SFTP server, and lends connections to other processes, until ctx
// is done. The caller holds the lock GetLockName. RunAgent fails only at the start.
func (p *Pool) RunAgent(ctx context.Context, config Config) error {
	urls, err := config.ListURLs()
	if err != nil {
		return err
	}
	listener, err := p.socket.listenOnSocket()
	if err != nil {
		return err
	}
	defer p.socket.removeSocket()
	p.setLending(true)
	defer p.setLending(false)

	k := &keeper{pool: p, config: config, cancels: map[sshconn.Target]context.CancelFunc{}}
	defer k.goroutines.Wait()
	firstLogins := k.updateTargets(ctx, urls)
	k.goroutines.Go(func() { p.lendConnections(ctx, listener) })
	firstLogins.Wait()
	if ctx.Err() == nil {
		config.OnReady()
	}
	for reliable.Sleep(ctx, 2*p.limits.checkInterval) == nil {
		if urls, err := config.ListURLs(); err == nil { // Commands report an error of the store.
			k.updateTargets(ctx, urls)
		}
	}
	return nil
}

func (p *Pool) setLending(isLending bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isLending, p.keptTargets = isLending, nil
}

// keeper runs one goroutine for each server, which replaces its connection when necessary.
type keeper struct {
	pool       *Pool
	config     Config
	goroutines sync.WaitGroup
	cancels    map[sshconn.Target]context.CancelFunc
}

// updateTargets makes the SFTP servers among urls the kept ones. The result waits for the first logins to
// the new ones.
func (k *keeper) updateTargets(ctx context.Context, urls []string) *sync.WaitGroup {
	targets := map[sshconn.Target]bool{}
	for _, url := range urls {
		opened, _ := dial.Open(url, k.pool.options) // It does not connect. Commands report a malformed URL.
		if sftpTransport, isSFTP := opened.(*sftpfile.Transport); isSFTP {
			targets[sftpTransport.GetTarget()] = true
		}
	}
	k.pool.mutex.Lock()
	k.pool.keptTargets = targets
	k.pool.mutex.Unlock()
	for target, cancel := range k.cancels {
		if !targets[target] {
			cancel()
			delete(k.cancels, target)
		}
	}
	var firstLogins sync.WaitGroup
	for target := range targets {
		if k.cancels[target] == nil {
			targetContext, cancel := context.WithCancel(ctx)
			k.cancels[target] = cancel
			firstLogins.Add(1)
			k.goroutines.Go(func() { k.keepConnection(targetContext, target, sync.OnceFunc(firstLogins.Done)) })
		}
	}
	return &firstLogins
}

// keepConnection calls onAttempt after each check of the connection to target, until ctx is done.
func (k *keeper) keepConnection(ctx context.Context, target sshconn.Target, onAttempt func()) {
	// The jitter spreads the logins of all machines after a restart of the server.
	delays := backoff.ExponentialBackOff{
		InitialInterval: 2 * k.pool.limits.checkInterval, Multiplier: 2, MaxInterval: maxLoginDelay, RandomizationFactor: 0.5,
	}
	var lastErr error
	followsLease := false
	for isFirst := true; isFirst || ctx.Err() == nil; isFirst = false {
		startTime := time.Now()
		wasConnected, err := k.pool.ensureConnections(ctx, target, followsLease)
		if ctx.Err() == nil && (isFirst || (err == nil) != (lastErr == nil)) {
			k.config.OnConnection(target.String(), err)
		}
		lastErr = err
		onAttempt()
		// The delay also grows if logins succeed, but their connections do not last.
		if wasConnected {
			delays.Reset()
		}
		delay := delays.NextBackOff()
		if errors.Is(err, errDialFailed) {
			meanDelay := redialCheckCount * k.pool.limits.checkInterval
			delay = meanDelay/2 + rand.N(meanDelay)
			delays.Reset()
		}
		lasting := k.pool.listLastingConnections(target)
		hasLoggedIn := slices.ContainsFunc(lasting, func(c *connection) bool { return c.isReady() && c.startTime.After(startTime) })
		switch {
		case err != nil:
			followsLease = false
			k.pool.waitForConnections(ctx, target, delay, func(lasting []*connection) bool {
				return slices.ContainsFunc(lasting, (*connection).isReady)
			})
		case followsLease && !hasLoggedIn && len(lasting) < k.pool.limits.keptCount:
			_ = reliable.Sleep(ctx, delay) // A failed login is not repeated after each lease.
		default:
			followsLease = k.pool.waitForLeaseWithoutStandby(ctx, target, delay)
		}
	}
}

// waitForLeaseWithoutStandby reports whether, within timeout, a lease ends while target has a connection but no
// standby. The next lease may follow at once, so a periodic check would rarely find the connection idle.
func (p *Pool) waitForLeaseWithoutStandby(ctx context.Context, target sshconn.Target, timeout time.Duration) bool {
	start := time.Now()
	wasReleased := func(c *connection) bool { return c.isReady() && c.lastRelease.After(start) }
	return p.waitForConnections(ctx, target, timeout, func(lasting []*connection) bool {
		return len(lasting) < p.limits.keptCount && slices.ContainsFunc(lasting, wasReleased)
	})
}

// waitForConnections reports whether, within timeout, isExpected accepts the result of listLastingConnections. It is called under p.mutex.
func (p *Pool) waitForConnections(ctx context.Context, target sshconn.Target, timeout time.Duration, isExpected func([]*connection) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		lasting := p.listLastingConnections(target)
		p.mutex.Lock()
		released, isDue := p.released, isExpected(lasting)
		p.mutex.Unlock()
		if isDue {
			return true
		}
		select {
		case <-released:
		case <-ctx.Done():
		}
	}
	return false
}

// ensureConnections logs in to target once, unless keptCount connections will be available for the next push.
// It returns an error only if none will be. During a lease it opens a standby only with followsLease.
func (p *Pool) ensureConnections(
	ctx context.Context, target sshconn.Target, followsLease bool,
) (wasConnected bool, err error) {
	lasting := p.listLastingConnections(target)
	loginIndex := slices.IndexFunc(lasting, func(c *connection) bool { return !c.isReady() })
	switch {
	case loginIndex >= 0:
		err = lasting[loginIndex].waitUntilReady(ctx)
	case len(lasting) >= p.limits.keptCount:
		return true, nil
	case !followsLease && p.hasLeasedConnection(lasting), len(lasting) > 0 && p.isCongested(target):
		return true, nil // The standby's login would compete with the pushes for the server's CPU.
	default:
		var route *sshconn.Route
		if route, err = sshconn.ResolveRoute(ctx, target, p.options); err == nil {
			key := poolKey{Target: target, Identity: route.GetIdentity(), Class: Foreground}
			err = p.startConnection(key, route, nil).waitUntilReady(ctx)
		}
	}
	if slices.ContainsFunc(lasting, (*connection).isReady) {
		return false, nil
	}
	return false, err
}

func (p *Pool) hasLeasedConnection(connections []*connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(connections, func(c *connection) bool { return c.lease != nil })
}

// listLastingConnections returns the foreground connections to target that are neither about to retire nor in
// a long lease.
func (p *Pool) listLastingConnections(target sshconn.Target) []*connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.connections), func(c *connection) bool {
		isRetiring := getElapsedTime(c.startTime) >= c.retirementAge-p.limits.renewalMargin
		hasLongLease := c.lease != nil && getElapsedTime(c.lastLeaseChange) >= p.limits.renewalMargin
		return c.key.Target != target || c.key.Class != Foreground || c.lifetime.Err() != nil || isRetiring || hasLongLease
	})
}
