// Package branchsync is the loop of a sync: it pulls and pushes one branch until a push is not refused.
//
// The caller supplies the fetch and the local merge. Syncs that race meet in package mergequeue.
package branchsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mergequeue"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tracking"
)

// maxRefusalCount ends a sync whose pulls keep leaving its commit as it is. A pull changes a refused
// commit unless it had to do without the server that refused it.
const maxRefusalCount = 6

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
	// Fetch fetches the remote branch.
	Fetch func(ctx context.Context) error
	// Merge merges the last fetched head into the local branch. It reports whether another client may merge the result.
	Merge func(ctx context.Context) (mayOffer bool, err error)
}

// Result is the result of Run, which is also meaningful with an error.
type Result struct {
	// Status is that of the last push. It is empty if the first pull failed.
	Status push.Status
	// PushedWithoutPull is the pushed commit if the first push has made a pull unnecessary, and otherwise zero.
	PushedWithoutPull object.Hash
}

// syncRun is one call of Run.
type syncRun struct {
	Request
	tracker *tracking.Session
	result  Result
	queue   *mergequeue.Queue
	offered []object.Hash
	// uncertainErr is the error of a refused push whose entry another client may have seen accepted.
	uncertainErr error
	// partialErr is the error of the last push that has saved its commit on one server.
	partialErr error

	// releaseLease is set once this sync holds the catch-up lease.
	releaseLease func()
	// holderCount is the number of other holders of that lease that this sync has waited for.
	holderCount     int
	catchUpDeadline time.Time

	// probe retries a server that the pushes skip.
	probe             remote.Task
	hasProbed         bool
	hasServerReturned atomic.Bool
}

// Run syncs a branch with the remote of tracker.
func Run(ctx context.Context, tracker *tracking.Session, request Request) (Result, error) {
	tracker.Servers.AllowMaintenance()
	s := &syncRun{Request: request, tracker: tracker}
	isDone, err := s.pushBeforePull(ctx)
	if !isDone && err == nil {
		err = s.runRounds(ctx)
	}
	if s.releaseLease != nil {
		s.releaseLease()
	}
	err = s.reportEarlierPushes(err)
	return s.result, err
}

// reportEarlierPushes returns err, unless its class means that nothing has changed, and a push of this sync contradicts that.
func (s *syncRun) reportEarlierPushes(err error) error {
	isInvalid, isConflict := errors.Is(err, failure.ErrInvalid), errors.Is(err, failure.ErrConflict)
	switch {
	case s.partialErr != nil && (isInvalid || isConflict) && !errors.Is(err, failure.ErrPartial):
		s.result.Status = push.Partial
		if isConflict { // the caller can resolve it
			return fmt.Errorf("%w; in the merge that followed, %w", s.partialErr, err)
		}
		return fmt.Errorf("%w; in the merge that followed, %s", s.partialErr, err.Error())
	case s.uncertainErr != nil && isInvalid:
		return failure.Errorf(failure.ErrUnreachable, "%s; %s", err.Error(), s.uncertainErr.Error())
	case s.uncertainErr != nil && isConflict:
		s.result.Status = push.Unknown
		return fmt.Errorf("%w; the commit may still be published, because another client may have read an unacknowledged entry of it", err)
	}
	return err
}

func (s *syncRun) runRounds(ctx context.Context) error {
	savedCheck := push.StartSavedCheck(ctx, s.tracker.Servers, s.Name)
	defer savedCheck.Stop()
	defer s.probe.Stop()
	s.queue = mergequeue.New(s.tracker.Servers, s.Name, s.Rules)
	for refusalCounts, cancelCount := map[object.Hash]int{}, 0; ; {
		mode, err := push.Plain, s.fetchAfterCatchUp(ctx)
		ctx := s.tracker.Store.WithSession(ctx, s.tracker.Servers)
		if err == nil {
			mode, err = s.mergeFetched(ctx)
		}
		if len(s.offered) > 0 && (errors.Is(err, failure.ErrConflict) || errors.Is(err, failure.ErrInvalid)) {
			cancellation := s.queue.Cancel(ctx, s.offered)
			if cancelCount++; cancellation == mergequeue.HeadMoved && cancelCount < maxCancelCount {
				continue
			} else if cancellation != mergequeue.Confirmed {
				s.result.Status = push.Unknown
				err = fmt.Errorf("%w; another sync may still merge the commit that this one has offered", err)
			}
		}
		if err != nil {
			return err
		}
		readErr := s.tracker.Servers.CheckReadComplete()
		commit, found, err := s.tracker.Store.GetRef(s.Name)
		if err != nil || !found {
			s.result.Status = push.UpToDate
			return cmp.Or(err, readErr)
		}
		if s.result.Status == "" && savedCheck.ConfirmSaved(ctx, commit) {
			s.result.Status = push.UpToDate
			return readErr
		}
		head := remote.Head{Name: s.Name, Commit: commit}
		wasRefused, err := s.pushHead(ctx, head, mode)
		if wasRefused && mode != push.Plain {
			s.offered = append(s.offered, commit)
			if isMerged, mergeErr := s.completeOffer(ctx, commit); mergeErr != nil {
				s.result.Status = push.Unknown // the offer may still be merged
				return mergeErr
			} else if isMerged {
				// This push moves no ref, and proves that the merge is durable on each server (I4, I8).
				wasRefused, err = s.pushHead(ctx, head, push.Plain)
			}
		}
		if err == nil && s.result.Status == push.UpToDate {
			return readErr // a server that the pull did not read may be ahead
		}
		if s.result.Status == push.Partial && ctx.Err() == nil && s.hasServerReturned.Swap(false) {
			continue
		}
		if !wasRefused {
			return err
		}
		if refusalCounts[commit]++; refusalCounts[commit] == maxRefusalCount {
			return fmt.Errorf("the refusing server's head cannot be fetched, so check it with `bkv verify` on the remote: %w", err)
		}
	}
}

// mergeFetched merges the remote branch, and returns the mode of the push that follows.
func (s *syncRun) mergeFetched(ctx context.Context) (push.Mode, error) {
	if mayOffer, err := s.Merge(ctx); err != nil || !mayOffer {
		return push.Plain, err
	}
	// A push that overtook the waiting syncs would make their leader start again.
	if s.queue.HasPendingOffers(ctx) && len(s.offered) == 0 {
		return push.OfferOnly, nil
	}
	return push.Mergeable, nil
}

// pushBeforePull pushes a new commit if this clone seems to be its only writer. If every server that
// answers then has that commit as its head, a pull would change nothing, and the sync is done.
func (s *syncRun) pushBeforePull(ctx context.Context) (isDone bool, err error) {
	commit, found, err := s.tracker.Store.GetRef(s.Name)
	head := remote.Head{Name: s.Name, Commit: commit}
	if err != nil || !found || s.RequiresPull || !push.PermitsEarlyCommit(s.tracker.Servers, []remote.Head{head}) {
		return false, err
	}
	wasRefused, err := s.pushHead(ctx, head, push.Plain)
	if !wasRefused && (s.result.Status == push.Unknown || s.result.Status == "") {
		return true, err
	}
	if wasRefused || !push.HasPushedHead(s.tracker.Servers, head) {
		s.result.Status = ""
		return false, context.Cause(ctx)
	}
	s.result.PushedWithoutPull = commit
	return true, err
}

func (s *syncRun) pushHead(ctx context.Context, head remote.Head, mode push.Mode) (wasRefused bool, err error) {
	// A server that has returned since the fetch may lag, and only the next fetch acquires the catch-up lease.
	request := push.Request{Heads: []remote.Head{head}, Mode: mode, SkipsUnreachable: s.hasOtherWriters()}
	if request.SkipsUnreachable {
		s.startProbe(ctx)
	}
	pushed, err := s.tracker.Push(ctx, request)
	if s.result.Status = pushed.Status; pushed.Status == push.UpToDate && len(s.offered) > 0 {
		s.result.Status = push.Saved
	}
	if pushed.WasRefused && pushed.Status == push.Unknown {
		s.uncertainErr = err
	}
	if pushed.Status == push.Partial {
		s.partialErr = err
	}
	if pushed.Status == push.Refused && ctx.Err() != nil {
		s.result.Status = push.Unknown // another sync may still merge an offer
		return false, context.Cause(ctx)
	}
	return pushed.WasRefused && ctx.Err() == nil, err
}

// completeOffer waits until the offered commit is merged, by this machine if it becomes a leader.
// After false, only a pull can make progress.
func (s *syncRun) completeOffer(ctx context.Context, commit object.Hash) (isMerged bool, err error) {
	defer s.queue.EndTakeover()
	if isMerged, err = s.queue.WaitForMerge(ctx, commit); isMerged || err != nil {
		return isMerged, err
	}
	if err := s.tracker.Store.EnsureHistory(ctx, commit); err != nil {
		return false, err
	}
	return s.queue.Combine(ctx, commit)
}
