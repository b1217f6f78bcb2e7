package push

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// A round is one step of a push on each server at once.

func selectUsable(servers []*server) []*server {
	return slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return s.GetError() != nil })
}

// A bypass says when a server that has ended its step of a round goes on alone.
type bypass int

const (
	waitsForPeer bypass = iota
	bypassesStall
	// bypassesCopy also ends the wait after maxCopyWait, as the other server may have days of pushes to copy.
	bypassesCopy

	maxCopyWait = 5 * time.Second
	// maxCopyDuration bounds a push's copies to a lagging server, so that a script does not wait for a backlog. It exceeds
	// the wait for another client's copy, and a longer retry timeout replaces it.
	maxCopyDuration = 75 * time.Second
	// maxSyncCopyDuration is longer, since the other syncs of a branch leave the copy to the one that has the lease. A sync then
	// completes the slices in transit, so that a series of syncs ends the backlog on any link.
	maxSyncCopyDuration = 2 * time.Minute
)

var errLagging = failure.Errorf(failure.ErrUnreachable, "the server is behind, and maintenance will copy the rest of what it lacks")

// runCopy runs copyMissing, in which copier copies from the other server to s, within the push's time limit for s. It counts the seconds in
// which the process runs, so a pause ends no copy.
func (a *attempt) runCopy(ctx context.Context, s *server, copier *catchup.Copier, copyMissing func(context.Context) error) error {
	copyContext, cancel := context.WithCancelCause(ctx)
	var counter sync.WaitGroup
	retryTimeout := a.session.Config.Environment.RetryTimeout
	duration, maxDuration, stop := &a.copyDurations[s.index], max(maxCopyDuration, retryTimeout), func() { cancel(errLagging) }
	if a.SyncCopyDurations != nil {
		if duration, maxDuration = &a.SyncCopyDurations[s.index], max(maxSyncCopyDuration, retryTimeout); *duration < maxDuration {
			var isOver atomic.Bool
			copier.ShouldStop, stop = isOver.Load, func() { isOver.Store(true) }
		}
	}
	counter.Go(func() {
		for reliable.Sleep(copyContext, time.Second) == nil {
			if *duration += time.Second; *duration >= maxDuration {
				stop()
			}
		}
	})
	err := copyMissing(copyContext)
	if err != nil && copyContext.Err() != nil {
		err = context.Cause(copyContext)
	} else if errors.Is(err, catchup.ErrStopped) {
		err = errLagging
	}
	cancel(nil)
	counter.Wait()
	return err
}

// runRound runs step on the usable ones of servers at once.
func (a *attempt) runRound(ctx context.Context, servers []*server, step func(context.Context, *server) error, mode bypass) error {
	servers = selectUsable(servers)
	members := make([]*replica.Member, len(servers))
	for index, s := range servers {
		members[index] = s.Member
	}
	return a.session.RunOn(ctx, members, a.bypassStalls(servers, step, mode))
}

// bypassStalls returns step for one round on servers. If one server stalls after the other has ended its step, the push continues on
// that one alone. The stalled step continues too, so the push can still be saved on both.
func (a *attempt) bypassStalls(servers []*server, step func(context.Context, *server) error, mode bypass) replica.Step {
	running, markDone := map[*server]context.Context{}, map[*server]context.CancelFunc{}
	for _, s := range servers {
		running[s], markDone[s] = context.WithCancel(context.Background())
	}
	return func(ctx context.Context, m *replica.Member) (err error) {
		index := slices.IndexFunc(servers, func(s *server) bool { return s.Member == m })
		if index < 0 {
			return errNotUsable
		}
		s, peer := servers[index], servers[len(servers)-1-index]
		if err = step(ctx, s); errors.Is(err, reliable.ErrAbsentOnServer) {
			err = failure.Errorf(failure.ErrCorrupt, "a directory of the remote is missing: %w; run `bkv repair`", err)
		}
		if err != nil && !errors.Is(err, replica.ErrChanged) {
			a.uploader.Abandon(s.index, err)
		}
		if markDone[s](); err != nil || running[peer].Err() != nil || mode == waitsForPeer {
			return err
		}
		waitContext, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(running[peer], cancel)()
		if mode == bypassesCopy {
			waitContext, cancel = context.WithTimeout(waitContext, maxCopyWait)
			defer cancel()
		}
		if !a.uploader.IsStalled(peer.index) {
			_ = peer.Client.WaitUntilStalled(waitContext, s.Client) // it ends without an error, or with waitContext
		}
		if running[peer].Err() == nil && ctx.Err() == nil {
			// The round that follows on both servers meets any other error again.
			if err := a.moveRefs(ctx, []*server{s}); errors.Is(err, replica.ErrChanged) {
				return err
			}
		}
		if ctx.Err() != nil {
			a.uploader.Abandon(s.index, context.Cause(ctx))
		}
		return context.Cause(ctx)
	}
}
