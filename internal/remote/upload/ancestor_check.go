package upload

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/remote"
)

// ancestorCheck finds out whether a push may rely on the objects of its ancestors. The server lacks some after an
// accepted loss, or while its scrub has missing commits. A commit that adds such a value again must send it. The requests run
// during the upload. If the check fails, the upload is repeated with every object.
type ancestorCheck struct {
	ctx    context.Context
	server *remote.Server
	epoch  int64

	isStarted, hasFailed atomic.Bool
	// done is closed once the request has set hasAcceptedLosses.
	done              chan struct{}
	hasAcceptedLosses bool
}

// newAncestorCheck returns nil if the check is known to fail.
func newAncestorCheck(ctx context.Context, server *remote.Server, epoch int64) *ancestorCheck {
	if server.State.AcceptedLossEpoch == epoch {
		return nil
	}
	return &ancestorCheck{ctx: ctx, server: server, epoch: epoch, done: make(chan struct{})}
}

// startRequest is called whenever an upload relies on an object of an ancestor. It is safe for concurrent use.
func (c *ancestorCheck) startRequest() {
	// A repair starts an epoch, and so does a scrub that finds corruption in the first.
	if c.epoch == 1 || c.isStarted.Swap(true) {
		return
	}
	go func() {
		defer close(c.done)
		var acceptedLossesRead errgroup.Group
		acceptedLossesRead.Go(func() (err error) {
			c.hasAcceptedLosses, err = c.server.HasLossMarker(c.ctx, remote.AcceptedLossMarker)
			return err
		})
		hasMissingCommits, err := c.server.HasLossMarker(c.ctx, remote.UnrepairedLossMarker)
		err = cmp.Or(acceptedLossesRead.Wait(), err)
		c.hasFailed.Store(c.hasAcceptedLosses || hasMissingCommits || err != nil)
	}()
}

// waitForFailure reports whether the request has started, and has not ruled out a loss. c may be nil.
func (c *ancestorCheck) waitForFailure() bool {
	if c == nil || !c.isStarted.Load() {
		return false
	}
	<-c.done
	return c.hasFailed.Load()
}

// recordResult spares the later pushes of the epoch a repeated upload. c may be nil.
func (c *ancestorCheck) recordResult() {
	if c.waitForFailure() && c.hasAcceptedLosses {
		c.server.State.AcceptedLossEpoch = c.epoch
	}
}
