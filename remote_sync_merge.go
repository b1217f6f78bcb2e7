package bkv

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/store"
)

// syncMerger makes the local merges of one call of Sync.
type syncMerger struct {
	*transfer
	branch  string
	options MergeOptions
	result  *SyncResult
	// listing is the result of the last fetch.
	listing RemoteListing
	// The merges since the last commit of another writer have moved the local branch from unmergedHead
	// to mergedHead.
	unmergedHead, mergedHead Hash
	// hasKeptMerge is set if a round was refused, and the merges of the earlier ones could not be undone.
	hasKeptMerge bool
}

// fetchBranch is branchsync.Request.Fetch.
func (s *syncMerger) fetchBranch(ctx context.Context) (err error) {
	s.result.RoundCount++
	s.listing, _, err = s.fetch(ctx, backend.Patterns{branchNamespace + s.branch})
	return err
}

// mergeBranch is branchsync.Request.Merge.
func (s *syncMerger) mergeBranch(ctx context.Context) (mayOffer bool, err error) {
	s.isMerging = true
	err = s.mergeOrRestore(ctx, s.listing)
	// A leader creates a merge commit, also of unrelated histories. The caller must permit that. It needs no resolutions:
	// the offered commit has applied them, and an offer with a new conflict is left to its author.
	allowsUnrelated := s.options.AllowUnrelated || s.remote.IsCloned
	return !s.options.FastForwardOnly && (len(s.listing.Branches) > 0 || allowsUnrelated), err
}

// fastForwardToCommonHead is branchsync.Request.FastForwardToCommonHead.
func (s *syncMerger) fastForwardToCommonHead(ctx context.Context) bool {
	if len(s.listing.Branches) != 1 || s.listing.Branches[0].SplitCommit.IsZero() {
		return false
	}
	branch := s.listing.Branches[0]
	bases, err := s.repository.graph.FindMergeBases(ctx, branch.Commit, branch.SplitCommit)
	if err != nil || len(bases) != 1 {
		return false
	}
	merged, err := s.repository.local.mergeIntoBranch(ctx, s.branch, []Ref{{Name: s.remote.Name + "/" + branch.Name, Commit: bases[0]}}, MergeOptions{FastForwardOnly: true})
	if err != nil || merged.Commit != bases[0] {
		return false
	}
	s.result.Merge = merged
	s.repository.options.Remote.warn(fmt.Sprintf("two later pushes to %s have reached one server each, and conflict; the next sync reports that", branch.Name))
	return true
}

// mergeOrRestore merges the fetched branch. If that is refused, it undoes the merges of the earlier
// rounds and merges again, so that the error describes the branch as the sync leaves it.
//
// The branch cannot instead move after the last round: a merge that reaches only one server must be
// in a local branch even if this process is killed.
func (s *syncMerger) mergeOrRestore(ctx context.Context, listing RemoteListing) error {
	err := s.mergeListing(ctx, listing)
	isRefused := errors.Is(err, ErrConflict) || errors.Is(err, ErrInvalid)
	if !isRefused || s.unmergedHead == s.mergedHead {
		return err
	}
	if restoreErr := s.restoreBranch(ctx); restoreErr != nil {
		s.hasKeptMerge = true
		return fmt.Errorf("branch %s keeps commit %.12s of an earlier round (%s); in the last round %w",
			s.branch, s.mergedHead, restoreErr.Error(), err)
	}
	s.mergedHead, s.result.Merge = s.unmergedHead, MergeResult{}
	return s.mergeListing(ctx, listing)
}

func (s *syncMerger) mergeListing(ctx context.Context, listing RemoteListing) error {
	heads, options, err := s.selectHeads(ctx, listing, backend.Patterns{branchNamespace + s.branch}, s.options)
	if err != nil {
		return err
	}
	merged, err := s.repository.local.mergeIntoBranch(ctx, s.branch, heads, options)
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
func (s *syncMerger) restoreBranch(ctx context.Context) error {
	head, unlock, err := s.repository.core.LockHead(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if head.Branch != s.branch {
		return s.repository.store.UpdateRefs([]store.RefUpdate{{Name: branchNamespace + s.branch, Old: &s.mergedHead, New: s.unmergedHead}})
	}
	if head.Commit != s.mergedHead {
		return errors.New("another command has since committed")
	}
	return s.repository.core.MoveHead(ctx, head, s.branch, s.unmergedHead)
}
