package push

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// errLostDuringPush reports a loss whose repair has already begun, so that the server needs no stale flag.
var errLostDuringPush = failure.Errorf(failure.ErrCorrupt, "the server lost data during the push")

// verifyOrWithdraw checks the packs on each server that has the heads, and withdraws the push from the others. It is
// the last step that can change the result of the push.
func (p *pairPush) verifyOrWithdraw(ctx context.Context) {
	p.wasRefused = p.isRefused()
	p.excludeStale()
	p.abortFailed()
	for _, m := range p.ListUsable() {
		p.flagSingleCopy(m)
	}
	holders := slices.DeleteFunc(p.ListUsable(), func(m *mirror.Member) bool { return !p.attempts[m].hasHeads() })
	p.RunOn(ctx, holders, func(ctx context.Context, m *mirror.Member) error { return p.attempts[m].confirm(ctx) })
	p.RunOn(ctx, slices.DeleteFunc(slices.Clone(holders), func(m *mirror.Member) bool { return m.GetError() != nil }), p.rewriteCorruptObjects)
	isSaved := func() bool { return p.IsEveryServerUsable() && len(holders) == len(p.Members) }
	if isSaved() {
		completeUnsavedCommits(ctx, p.Session, p.heads)
	} else if !p.wasRefused {
		p.RunOn(ctx, slices.DeleteFunc(slices.Clone(holders), func(m *mirror.Member) bool {
			return m.GetError() != nil || !p.attempts[m].followsInterruption
		}), p.completeInterruptedCommits)
	}
	p.runIgnoringFailures(ctx, func(ctx context.Context, m *mirror.Member) error {
		current := p.attempts[m]
		return cmp.Or(current.finish(ctx, current.peer), current.deleteSavedUploads(ctx))
	})
	if isSaved() { // finish has added the range of an upload to a server that already had its head
		p.runIgnoringFailures(ctx, func(ctx context.Context, m *mirror.Member) error {
			ranges, err := m.State.ListWholeUnsavedRangesOf(ctx, p.Local, listCommits(p.heads))
			m.State.DeleteUnsavedRanges(ranges)
			return err
		})
	}
}

// excludeStale fails a server that lost data after it had the heads. A repair sets the peer stale flag on the intact
// server before it reads that server's heads. So either the repair copies this push, or the flag is visible here.
func (p *pairPush) excludeStale() {
	for _, m := range p.ListUsable() {
		peer := p.GetPeer(m)
		// The comparison of the servers follows an early commit, and may have read a later epoch of m.
		isInStaleEpoch := func(head remote.Head) bool { return m.State.Refs[head.Name].Epoch <= peer.GetSummary().PeerStaleEpoch }
		if peer != nil && p.attempts[m].hasHeads() && slices.ContainsFunc(p.heads, isInStaleEpoch) {
			m.SetError(errLostDuringPush)
		}
	}
}

// abortFailed stops the background requests to the servers that have failed.
func (p *pairPush) abortFailed() {
	for _, m := range p.Members {
		if m.GetError() != nil {
			p.attempts[m].abort()
		}
	}
}

// runIgnoringFailures is RunAll for an optional step, which the next push repeats. An error other than a data loss is
// only a warning, and makes later calls skip that server.
func (p *pairPush) runIgnoringFailures(ctx context.Context, step func(context.Context, *mirror.Member) error) {
	remaining := slices.DeleteFunc(p.ListUsable(), func(m *mirror.Member) bool { return p.attempts[m].cleanUpErr != nil })
	p.RunOn(ctx, remaining, func(ctx context.Context, m *mirror.Member) error {
		err := step(ctx, m)
		if err == nil || remote.IsLoss(err) || errors.Is(err, errLostDuringPush) {
			return err
		}
		p.attempts[m].cleanUpErr = err
		p.attempts[m].abort()
		m.Warnf("clean-up is left to the next push: %v", err)
		return nil
	})
}

// cleanUp runs once the result of the push is final. It releases the locks, rolls back uncommitted and abandoned
// uploads, and sets the stale flag for each data loss.
func (p *pairPush) cleanUp(ctx context.Context) {
	p.abortFailed()
	p.runIgnoringFailures(ctx, func(ctx context.Context, m *mirror.Member) error {
		err := p.attempts[m].cleanUp(ctx)
		p.attempts[m].deleteRefusedMerge()
		if remote.IsLoss(err) {
			m.Warnf("%v", err)
		}
		return err
	})
	p.reportSingleCopy(ctx)
	p.runIgnoringFailures(ctx, func(ctx context.Context, m *mirror.Member) error {
		if p.attempts[m].hasHeads() {
			return nil // verifyOrWithdraw has done so
		}
		return p.rewriteCorruptObjects(ctx, m)
	})
	p.FlagLosses(ctx)
	p.reclaimSpace(ctx)
	for _, m := range p.ListUsable() {
		p.recordMaintenanceNeed(m)
		if ctx.Err() == nil && p.attempts[m].status != serverPending {
			m.State.DeleteReadProgress(p.heads)
		}
	}
}

// excludeTimedOut follows cleanUp. If the offer has timed out on one server only, it makes that one unusable, so that the
// further pushes of the sync do not each wait for it.
func (p *pairPush) excludeTimedOut() {
	for _, m := range p.ListUsable() {
		current, peer := p.attempts[m], p.GetPeer(m)
		hasTimedOut := current.isWithdrawn && current.mode.isMergeable() && errors.Is(current.cleanUpErr, failure.ErrUnreachable)
		if hasTimedOut && p.isRefused() && peer != nil && peer.GetError() == nil && p.attempts[peer].cleanUpErr == nil {
			m.SetError(current.cleanUpErr)
		}
	}
}

// reclaimSpace rolls back this push and abandoned ones on a server whose disk is full.
func (p *pairPush) reclaimSpace(ctx context.Context) {
	for _, m := range p.Members {
		if errors.Is(m.GetError(), transport.ErrNoSpace) {
			if err := p.attempts[m].reclaimSpace(ctx); err != nil {
				m.Warnf("cannot roll back unfinished pushes: %v", err)
			}
		}
	}
}
