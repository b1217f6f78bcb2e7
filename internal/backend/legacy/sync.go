package legacy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/mergequeue"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/rules"
)

// branchSync implements backend.BranchSync.
type branchSync struct {
	session *Session
	servers *mirror.Session
	name    string
	rules   rules.Set
	// queue and savedCheck are set by the first Fetch.
	queue      *mergequeue.Queue
	savedCheck *push.SavedCheck
	// offerMode is that of the next push with MayOffer.
	offerMode  push.Mode
	hasOffered bool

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

// BeginSync implements backend.Syncer.
func (s *Session) BeginSync(name string, mergeRules rules.Set) backend.BranchSync {
	s.Servers.AllowMaintenance()
	return &branchSync{session: s, servers: s.Servers, name: name, rules: mergeRules}
}

func (s *branchSync) IsOnlyWriter(commit object.Hash) bool {
	return push.PermitsEarlyCommit(s.servers, []backend.Head{{Name: s.name, Commit: commit}})
}

func (s *branchSync) HasMovedTo(commit object.Hash) bool {
	return push.HasPushedHead(s.servers, backend.Head{Name: s.name, Commit: commit})
}

func (s *branchSync) Fetch(ctx context.Context, fetchBranch func(context.Context) error) error {
	if s.queue == nil {
		s.savedCheck = push.StartSavedCheck(ctx, s.servers, s.name)
		s.queue = mergequeue.New(s.servers, s.name, s.rules)
	}
	return s.fetchAfterCatchUp(ctx, fetchBranch)
}

func (s *branchSync) PrepareOffer(ctx context.Context) {
	s.offerMode = push.Mergeable
	// A push that overtook the waiting syncs would make their leader start again.
	if s.queue.HasPendingOffers(ctx) && !s.hasOffered {
		s.offerMode = push.OfferOnly
	}
}

func (s *branchSync) ConfirmSaved(ctx context.Context, commit object.Hash) bool {
	return s.savedCheck.ConfirmSaved(ctx, commit)
}

func (s *branchSync) Push(ctx context.Context, request backend.PushRequest) (backend.PushResult, error) {
	// A server that has returned since the fetch may lag, and only the next fetch acquires the catch-up lease.
	converted := push.Request{Heads: request.Heads, Tracked: request.Tracked, SkipsUnreachable: s.hasOtherWriters()}
	if request.MayOffer {
		converted.Mode = s.offerMode
	}
	if converted.SkipsUnreachable {
		s.startProbe(ctx)
	}
	result, err := s.session.runPush(ctx, converted)
	s.hasOffered = s.hasOffered || (request.MayOffer && result.WasRefused)
	return result, err
}

func (s *branchSync) WaitForMerge(ctx context.Context, commit object.Hash) (isMerged bool, err error) {
	defer s.queue.EndTakeover()
	if isMerged, err = s.queue.WaitForMerge(ctx, commit); isMerged || err != nil {
		return isMerged, err
	}
	if err := s.session.store.EnsureHistory(ctx, commit); err != nil {
		return false, err
	}
	return s.queue.Combine(ctx, commit)
}

func (s *branchSync) CancelOffers(ctx context.Context, commits []object.Hash) backend.Cancellation {
	if len(commits) == 0 {
		return backend.CancellationConfirmed
	}
	return map[mergequeue.Cancellation]backend.Cancellation{
		mergequeue.HeadMoved: backend.CancellationOvertaken, mergequeue.Confirmed: backend.CancellationConfirmed,
	}[s.queue.Cancel(ctx, commits)]
}

func (s *branchSync) HasServerReturned() bool { return s.hasServerReturned.Swap(false) }

func (s *branchSync) Close() {
	s.probe.Stop()
	if s.savedCheck != nil {
		s.savedCheck.Stop()
	}
	if s.releaseLease != nil {
		s.releaseLease()
	}
}
