package legacy

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lease"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// After an outage, a push sends the lagging server all the commits that it lacks, and a lazy clone first downloads them.
// If each of n writers of a branch did that, they would transfer n² pushes. So only the holder of the branch's catch-up
// lease does, and the others wait for it.

const (
	// After maxCatchUpDuration a further client starts to copy, as it may have a faster link.
	maxCatchUpDuration = 10 * time.Minute
	// maxCatchUpWait bounds the delay of a sync's commit on the server that is ahead.
	maxCatchUpWait = time.Minute
	// After each takeoverInterval a waiting sync compares its rate with the holder's, and fetches again.
	takeoverInterval = 15 * time.Second
	// maxHolderCount is the number of holders that a sync waits for. If they all fail, the lagging server probably rejects
	// writes, and the syncs must not run one at a time.
	maxHolderCount = 3
)

var errCatchingUp = failure.Errorf(failure.ErrUnreachable, "another client is still copying the commits that this server lacks")

// fetchAfterCatchUp calls fetchBranch. If a server lags on the branch, it acquires the catch-up lease or waits for its holder,
// and calls fetchBranch again. If the lease is still held after maxCatchUpWait, it makes the lagging server unusable.
func (s *branchSync) fetchAfterCatchUp(ctx context.Context, fetchBranch func(context.Context) error) error {
	servers := s.servers
	for {
		err := fetchBranch(ctx)
		if err != nil || s.releaseLease != nil || !s.hasOtherWriters() || !fetch.HasLag(ctx, servers, s.name) {
			return err
		}
		catchUp := lease.NewForRef(servers, servers.ListUsable()[0], "catch-up", s.name, maxCatchUpDuration)
		catchUp.GetContent = newRateReport(servers)
		if release, isAcquired := catchUp.Acquire(ctx, mirror.OptionalWriteTimeout); isAcquired {
			s.releaseLease = release
			continue // the previous holder may have finished since the fetch
		}
		if s.catchUpDeadline.IsZero() {
			s.catchUpDeadline = time.Now().Add(maxCatchUpWait)
		} else if !time.Now().Before(s.catchUpDeadline) {
			return s.excludeLaggingServer(ctx)
		} else if s.holderCount == maxHolderCount {
			return nil
		}
		waitContext, cancel := context.WithTimeout(ctx, min(time.Until(s.catchUpDeadline), takeoverInterval))
		catchUp.WaitForRelease(waitContext)
		isStillHeld := waitContext.Err() != nil
		cancel()
		if !isStillHeld {
			s.holderCount++
		} else if lagging, err := s.findLaggingServer(ctx); err == nil && time.Now().Before(s.catchUpDeadline) {
			s.takeOverCatchUp(ctx, catchUp, lagging)
		}
	}
}

// startProbe sets s.hasServerReturned once a server that is now unreachable answers. A sync starts at most one probe.
func (s *branchSync) startProbe(ctx context.Context) {
	for _, m := range s.servers.Members {
		if err := m.GetError(); s.hasProbed || !errors.Is(err, failure.ErrUnreachable) || errors.Is(err, errCatchingUp) {
			continue
		}
		s.hasProbed = true
		// A server that has shown its format may have failed only in its writes, so one of those must be answered too.
		needsWrite := !m.GetFormat().IsZero()
		s.probe.Start(ctx, func(ctx context.Context) error {
			_, err := m.Client.Stat(ctx, remote.LengthsPath)
			if err == nil && needsWrite {
				err = remote.IgnoreAbsence(m.Client.Append(ctx, rateProbePath, []byte{0}))
			}
			s.hasServerReturned.Store(err == nil)
			return nil
		})
	}
}

// excludeLaggingServer makes the result of findLaggingServer unusable.
func (s *branchSync) excludeLaggingServer(ctx context.Context) error {
	lagging, err := s.findLaggingServer(ctx)
	lagging.SetError(errCatchingUp)
	return err
}

// findLaggingServer returns the server whose head is an ancestor of the other's, or else the second one.
func (s *branchSync) findLaggingServer(ctx context.Context) (_ *mirror.Member, err error) {
	members := slices.Clone(s.servers.Members)
	first, second := members[0].State.Refs[s.name].Head, members[1].State.Refs[s.name].Head
	isFirstLagging := first.IsZero()
	if !first.IsZero() && !second.IsZero() {
		isFirstLagging, err = s.session.store.Graph.IsAncestor(ctx, first, second)
	}
	if isFirstLagging {
		slices.Reverse(members)
	}
	return members[1], err
}

// hasOtherWriters follows a fetch, and reports whether another client has recently written the branch.
func (s *branchSync) hasOtherWriters() bool {
	return slices.ContainsFunc(s.servers.ListUsable(), func(m *mirror.Member) bool {
		known, found := m.State.Refs[s.name]
		return found && (!known.IsOwn || known.IsShared)
	})
}
