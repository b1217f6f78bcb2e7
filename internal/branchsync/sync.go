// Package branchsync is the loop of a sync: it pulls and pushes one branch until a push is not refused.
//
// The caller supplies the fetch and the local merge. The backend.BranchSync combines the commits of syncs that race.
package branchsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tracking"
)

// maxRefusalCount ends a sync whose pulls keep leaving its commit as it is. A pull changes a refused
// commit unless it had to do without the server that refused it.
const maxRefusalCount = 6

// No leader applies resolutions, so a faster client that keeps changing a resolved key would overtake every round. A sync with resolutions
// therefore reserves the branch after maxUnreservedRoundCount refused pushes. It ends after maxResolvedRoundCount, since no client has to wait.
const maxUnreservedRoundCount, maxResolvedRoundCount = 2, 8

// maxCancelCount bounds the rounds of a sync that has a conflict, and whose branch moves whenever it cancels its offers.
const maxCancelCount = 6

// Request is the argument of Run.
type Request struct {
	// Name is the full name of the local branch, and of the remote one.
	Name string
	// Rules are the merge rules of Merge. Nil selects the stored rules.
	Rules rules.Set
	// RequiresPull makes Run call Fetch and Merge even if a push shows that there is nothing to merge.
	RequiresPull bool
	// HasResolutions is set if Merge settles conflicts that a leader's merge reports.
	HasResolutions bool
	// MayRefusePull is set if Merge can fail without a conflict, so that no other client may merge the commit before it.
	MayRefusePull bool
	// Fetch fetches the remote branch.
	Fetch func(ctx context.Context) error
	// Merge merges the last fetched head into the local branch. It reports whether another client may merge the result.
	Merge func(ctx context.Context) (mayOffer bool, err error)
	// FastForwardToCommonHead follows a conflict of Merge. If the fetched heads of the servers have diverged, it tries to fast-forward the
	// local branch to the commit that has all of their common history.
	FastForwardToCommonHead func(ctx context.Context) (hasSucceeded bool)
}

// Result is the result of Run, which is also meaningful with an error.
type Result struct {
	// Status is that of the last push. It is empty if the first pull failed.
	Status backend.PushStatus
	// PushedWithoutPull is the pushed commit if the first push has made a pull unnecessary, and otherwise zero.
	PushedWithoutPull object.Hash
}

// syncRun is one call of Run.
type syncRun struct {
	Request
	tracker    *tracking.Session
	result     Result
	remote     backend.BranchSync
	hasOffered bool
	// hasSaved is set once a push has saved a commit, and isSavedBeforePull if that was the one of offerBeforePull.
	hasSaved, isSavedBeforePull bool
	// uncertainErr is the error of a refused push whose entry another client may have seen accepted.
	uncertainErr error
	// partialErr is the error of the last push that has saved its commit on one server.
	partialErr error
	// pushedAncestor is the last commit of a backlog that a server has accepted before the head, or zero.
	pushedAncestor object.Hash
}

// Run syncs a branch with the remote of tracker.
func Run(ctx context.Context, tracker *tracking.Session, request Request) (Result, error) {
	s := &syncRun{Request: request, tracker: tracker, remote: tracker.Remote.BeginSync(request.Name, request.Rules)}
	isDone, err := s.pushBeforePull(ctx)
	if !isDone && err == nil {
		err = s.offerBeforePull(ctx)
	}
	if !isDone && err == nil {
		err = s.runRounds(ctx)
		s.remote.ReleaseBranch(ctx)
	}
	if s.remote.Close(); s.hasSaved && s.result.Status == backend.UpToDate {
		s.result.Status = backend.Saved
	}
	err = s.reportEarlierPushes(tracker.PushCompleteAncestors(ctx, s.Name, err))
	return s.result, err
}

// reportEarlierPushes returns err, unless its class means that nothing has changed, and a push of this sync contradicts that.
func (s *syncRun) reportEarlierPushes(err error) error {
	isInvalid, isConflict := errors.Is(err, failure.ErrInvalid), errors.Is(err, failure.ErrConflict)
	switch {
	case s.isSavedBeforePull && (isInvalid || isConflict):
		return fmt.Errorf("the commits are saved, but the pull that followed has failed, so sync again: %s", err.Error())
	case s.partialErr != nil && (isInvalid || isConflict) && !errors.Is(err, failure.ErrPartial):
		s.result.Status = backend.Partial
		if isConflict { // the caller can resolve it
			return fmt.Errorf("%w; in the merge that followed, %w", s.partialErr, err)
		}
		return fmt.Errorf("%w; in the merge that followed, %s", s.partialErr, err.Error())
	case !s.pushedAncestor.IsZero() && (isInvalid || isConflict) && !errors.Is(err, failure.ErrPartial):
		return fmt.Errorf("the commits up to %.12s have been pushed, but %s", s.pushedAncestor, err.Error())
	case s.uncertainErr != nil && isInvalid:
		return failure.Errorf(failure.ErrUnreachable, "%s; %s", err.Error(), s.uncertainErr.Error())
	case s.uncertainErr != nil && isConflict:
		s.result.Status = backend.Unknown
		return fmt.Errorf("%w; the commit may still be published, because another client may have read an unacknowledged entry of it", err)
	}
	return err
}

func (s *syncRun) runRounds(ctx context.Context) error {
	refusedRoundCount := 0
	for refusalCounts, cancelCount, hasRefetched := map[object.Hash]int{}, 0, false; ; {
		mayOffer, err := false, s.remote.Fetch(ctx, s.Fetch)
		ctx := s.tracker.Store.WithSession(ctx, s.tracker.Remote)
		if err == nil {
			mayOffer, err = s.Merge(ctx)
			// The fetched entry may have been provisional, and its upload collected since. Only another fetch tells that from a loss.
			if errors.Is(err, object.ErrMissing) && s.tracker.Store.IsLazy() && !hasRefetched {
				hasRefetched = true
				continue
			}
			// Both heads follow the merge that has saved this sync's commit, and neither is saved. Their conflict is that of the next sync.
			if s.isSavedBeforePull && errors.Is(err, failure.ErrConflict) && s.FastForwardToCommonHead(ctx) {
				mayOffer, err = false, nil
			}
		}
		if !s.isSavedBeforePull && (errors.Is(err, failure.ErrConflict) || (s.hasOffered && errors.Is(err, failure.ErrInvalid))) {
			cancellation := s.remote.CancelOffers(ctx)
			if cancelCount++; cancellation == backend.CancellationOvertaken && cancelCount < maxCancelCount {
				continue
			} else if cancellation != backend.CancellationConfirmed {
				s.result.Status = backend.Unknown
				err = fmt.Errorf("%w; another sync may still merge the commit that this clone has offered", err)
			}
		}
		if err != nil {
			return err
		}
		readErr := s.tracker.Remote.CheckReadComplete()
		commit, found, err := s.tracker.Store.Local.GetRef(s.Name)
		if err != nil || !found {
			s.result.Status = backend.UpToDate
			return cmp.Or(err, readErr)
		}
		if s.result.Status == "" && !s.hasLostObject() && s.remote.ConfirmSaved(ctx, commit) {
			s.result.Status = backend.UpToDate
			return readErr
		}
		wasRefused, err := s.publishCommit(ctx, commit, mayOffer)
		if err == nil && s.result.Status == backend.UpToDate {
			return readErr // a server that the pull did not read may be ahead
		}
		if s.result.Status == backend.Partial && ctx.Err() == nil && s.remote.HasServerReturned() {
			continue
		}
		if !wasRefused {
			return err
		}
		if refusedRoundCount++; s.HasResolutions && refusedRoundCount == maxResolvedRoundCount {
			return fmt.Errorf("the remote branch has moved during each of %d rounds, so sync again once the other writers of the resolved keys pause: %w", refusedRoundCount, err)
		} else if s.HasResolutions && refusedRoundCount >= maxUnreservedRoundCount {
			s.remote.ReserveBranch(ctx)
		}
		if refusalCounts[commit]++; refusalCounts[commit] == maxRefusalCount {
			return fmt.Errorf("the refusing server's head cannot be fetched, so check it with `bkv verify` on the remote: %w", err)
		}
	}
}

// pushBeforePull pushes a new commit if this clone seems to be its only writer. If every server that
// answers then has that commit as its head, a pull would change nothing, and the sync is done.
func (s *syncRun) pushBeforePull(ctx context.Context) (isDone bool, err error) {
	commit, found, err := s.tracker.Store.Local.GetRef(s.Name)
	if err != nil || !found || s.RequiresPull || !s.remote.IsOnlyWriter(commit) {
		return false, err
	}
	wasRefused, err := s.pushCommit(ctx, commit, false)
	if !wasRefused && (s.result.Status == backend.Unknown || s.result.Status == "") {
		return true, err
	}
	if wasRefused || !s.remote.HasMovedTo(commit) {
		s.result.Status = ""
		return false, context.Cause(ctx)
	}
	s.result.PushedWithoutPull = commit
	return true, err
}

// offerBeforePull lets a leader merge a new commit if a crowd is likely. The pull that follows is then a fast-forward, which reads no
// tree and adds no merge commit. If the leader finds a conflict, that pull reports it.
func (s *syncRun) offerBeforePull(ctx context.Context) error {
	commit, found, err := s.tracker.Store.Local.GetRef(s.Name)
	if err != nil || !found || s.RequiresPull || s.MayRefusePull {
		return err
	}
	ctx = s.tracker.Store.WithSession(ctx, s.tracker.Remote)
	if isCrowded, err := s.remote.PrepareOffer(ctx, commit); !isCrowded {
		return err
	}
	if wasRefused, err := s.publishCommit(ctx, commit, true); !wasRefused && !s.result.Status.IsAccepted() {
		return err
	}
	s.isSavedBeforePull = s.result.Status == backend.Saved
	return nil
}

// publishCommit is pushCommit, followed by the wait for a leader if that has made an offer.
func (s *syncRun) publishCommit(ctx context.Context, commit object.Hash, mayOffer bool) (wasRefused bool, err error) {
	if wasRefused, err = s.pushCommit(ctx, commit, mayOffer); !wasRefused || !mayOffer {
		return wasRefused, err
	}
	s.hasOffered = true
	if isMerged, mergeErr := s.remote.WaitForMerge(ctx, commit); mergeErr != nil {
		s.result.Status = backend.Unknown // the offer may still be merged
		return false, mergeErr
	} else if isMerged {
		// This push moves no ref, and proves that the merge is durable on each server.
		return s.pushCommit(ctx, commit, false)
	}
	return true, err
}

func (s *syncRun) pushCommit(ctx context.Context, commit object.Hash, mayOffer bool) (wasRefused bool, err error) {
	pushed, err := s.pushBacklog(ctx, commit, mayOffer)
	if s.result.Status = pushed.Status; pushed.Status == backend.UpToDate && s.hasOffered {
		s.result.Status = backend.Saved
	}
	s.hasSaved = s.hasSaved || s.result.Status == backend.Saved
	if pushed.WasRefused && pushed.Status == backend.Unknown {
		s.uncertainErr = err
	}
	if pushed.Status == backend.Partial {
		s.partialErr = err
	}
	if pushed.Status == backend.Refused && ctx.Err() != nil {
		s.result.Status = backend.Unknown // another sync may still merge an offer
		return false, context.Cause(ctx)
	}
	return pushed.WasRefused && ctx.Err() == nil, err
}

// pushBacklog pushes commit. While the unsent commits exceed the remote's limit on the size of a push, it first pushes an ancestor.
func (s *syncRun) pushBacklog(ctx context.Context, commit object.Hash, mayOffer bool) (backend.PushResult, error) {
	request := backend.PushRequest{Heads: []backend.Head{{Name: s.Name, Commit: commit}}, MayOffer: mayOffer, LimitsEachCommit: true, MaySplit: true}
	for isPushed := map[object.Hash]bool{}; ; {
		pushed, err := s.tracker.PushThrough(ctx, s.remote, request)
		backlog, isBacklog := errors.AsType[*backend.BacklogError](err)
		if !isBacklog {
			return pushed, err
		}
		pushed, err = s.tracker.Push(ctx, backend.PushRequest{Heads: []backend.Head{{Name: s.Name, Commit: backlog.Ancestor}}, LimitsEachCommit: true})
		if pushed.Status.IsAccepted() {
			s.pushedAncestor = backlog.Ancestor
		} else if !pushed.WasRefused {
			return pushed, err
		}
		// After a refusal the branch needs a merge first, and no ancestor of that merge is a fast-forward.
		request.MaySplit, isPushed[backlog.Ancestor] = !pushed.WasRefused && !isPushed[backlog.Ancestor], true
	}
}

// hasLostObject reports whether the clone has an object whose loss has been accepted, which a push may restore without a new commit.
func (s *syncRun) hasLostObject() bool {
	return slices.ContainsFunc(s.tracker.Store.Graph.GetLosses().ListLostObjects(), func(hash object.Hash) bool {
		found, _ := s.tracker.Store.Has(hash) // The push reports an error of the store.
		return found
	})
}
