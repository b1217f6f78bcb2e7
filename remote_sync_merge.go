package bkv

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/push"
)

// completeOffer waits until the offered commit is merged, by this machine if it becomes a leader.
// After false, only a pull can make progress.
func (s *syncRun) completeOffer(ctx context.Context, commit Hash) (isMerged bool, err error) {
	if isMerged, err = s.queue.WaitForMerge(ctx, commit); isMerged || err != nil {
		return isMerged, err
	}
	if err := s.repository.objects.EnsureHistory(ctx, commit); err != nil {
		return false, err
	}
	return s.queue.Combine(ctx, commit)
}

// pull merges the remote branch, and returns the mode of the push that follows.
func (s *syncRun) pull(ctx context.Context) (push.Mode, error) {
	s.result.RoundCount++
	listing, _, err := s.fetch(ctx, fetch.Patterns{branchNamespace + s.branch})
	if err != nil {
		return push.Plain, err
	}
	err = s.mergeOrRestore(s.repository.objects.WithSession(ctx, s.Session, s.remote.URLs), listing)
	// A leader creates a merge commit without resolutions, also of unrelated histories. The caller must permit that.
	hasOwnOptions := len(s.options.Resolutions) > 0 || s.options.FastForwardOnly
	allowsUnrelated := s.options.AllowUnrelated || s.remote.IsCloned
	if err != nil || hasOwnOptions || (len(listing.Branches) == 0 && !allowsUnrelated) {
		return push.Plain, err
	}
	// A push that overtook the waiting syncs would make their leader start again.
	if s.queue.HasPendingOffers(ctx) && len(s.offered) == 0 {
		return push.OfferOnly, nil
	}
	return push.Mergeable, nil
}

// mergeOrRestore merges the fetched branch. If that is refused, it undoes the merges of the earlier
// rounds and merges again, so that the error describes the branch as the sync leaves it.
//
// The branch cannot instead move after the last round: a merge that reaches only one server must be
// in a local branch even if this process is killed.
func (s *syncRun) mergeOrRestore(ctx context.Context, listing RemoteListing) error {
	err := s.mergeListing(ctx, listing)
	isRefused := errors.Is(err, ErrConflict) || errors.Is(err, ErrInvalid)
	if !isRefused || s.unmergedHead == s.mergedHead {
		return err
	}
	if restoreErr := s.restoreBranch(ctx); restoreErr != nil {
		return fmt.Errorf("branch %s keeps commit %.12s of an earlier round (%s); in the last round %w",
			s.branch, s.mergedHead, restoreErr.Error(), err)
	}
	s.mergedHead, s.result.Merge = s.unmergedHead, MergeResult{}
	return s.mergeListing(ctx, listing)
}

func (s *syncRun) mergeListing(ctx context.Context, listing RemoteListing) error {
	heads, options, err := s.selectHeads(ctx, listing, s.branch, s.options)
	if err != nil {
		return err
	}
	merged, err := s.repository.mergeIntoBranch(ctx, s.branch, heads, options)
	if merged.Status != MergeUpToDate || s.result.Merge.Status == "" {
		s.result.Merge = merged
	}
	if err != nil {
		return err
	}
	if merged.Previous != s.mergedHead {
		s.unmergedHead = merged.Previous
	}
	s.mergedHead, s.result.Merge.Previous = merged.Commit, s.unmergedHead
	return nil
}

// restoreBranch moves the local branch from mergedHead back to unmergedHead.
func (s *syncRun) restoreBranch(ctx context.Context) error {
	head, unlock, err := s.repository.lockHead(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if head.Branch != s.branch || head.Commit != s.mergedHead {
		return errors.New("another command has since committed or switched branches")
	}
	return s.repository.moveHead(ctx, head, s.branch, s.unmergedHead)
}
