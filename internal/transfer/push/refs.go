package push

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// relation compares a ref on a server with the pushed head.
type relation int

const (
	// isBehind means that the ref is absent, or can move to the head.
	isBehind relation = iota
	containsHead
	hasDiverged
)

// serverRef is the state of one ref on one server.
type serverRef struct {
	record   replica.Record
	relation relation
	// isDone is set once the server durably has the head and its note. hasNewMove is set if this attempt has moved the ref.
	isDone, hasEntry, hasNewMove bool
	// isRead is set once relation is valid.
	isRead bool
}

// initializeRefs reads from the clone what the attempt needs of each head.
func (a *attempt) initializeRefs(ctx context.Context) error {
	if err := a.assignResentCommits(ctx); err != nil {
		return err
	}
	for _, r := range a.refs {
		// A lazy clone would download the commit of each saved tag.
		if index := slices.IndexFunc(a.servers, func(s *server) bool { return s.GetSeenMove(r.Name).Head == r.Commit }); index >= 0 {
			r.generation = a.servers[index].GetSeenMove(r.Name).Generation
			continue
		}
		commit, err := object.ReadCommit(ctx, a.local.Reader, r.Commit)
		if err != nil {
			return err
		}
		r.generation = commit.Generation
	}
	return nil
}

// beginOn is round trip 1 on s.
func (a *attempt) beginOn(ctx context.Context, s *server) error {
	group, groupContext := errgroup.WithContext(ctx)
	if !a.IsUploadOnly {
		group.Go(func() error {
			return replica.RunParallel(groupContext, a.refs, func(ctx context.Context, r *ref) error { return a.readRef(ctx, s, r) })
		})
	}
	group.Go(func() error { return a.findTracked(groupContext, s) })
	group.Go(func() error { return a.readLosses(groupContext, s) })
	if a.needsRoom {
		group.Go(func() error { return a.readRoom(groupContext, s) })
	}
	if a.FirstStep != nil {
		group.Go(func() error { return a.FirstStep(groupContext, s.Member) })
	}
	// After a change of the snapshot, the next attempt can usually link to the early upload.
	err := group.Wait()
	if a.early != nil && (err == nil || errors.Is(err, replica.ErrChanged)) {
		err = errors.Join(err, a.early.waitOn(ctx, s))
	}
	return err
}

// readRef reads the record of r on s. It takes a base, unless the ref probably needs no entry.
func (a *attempt) readRef(ctx context.Context, s *server, r *ref) (err error) {
	current := &s.refs[r.index]
	// A head in a record may be provisional, and may lack its note. Only a stored result, or the confirmation of a saved push,
	// replaces an own entry.
	savedHead := a.session.State.SavedHeads[r.Name]
	wasCompleted := savedHead == r.Commit || a.state.Partial[r.Name] == partialPush{r.Commit, s.index}
	if id := commitlog.GetRefID(r.Name); wasCompleted || s.GetSeenMove(r.Name).Head == r.Commit {
		current.record, err = s.ReadRecord(replica.WithEntryCheck(ctx, id), id)
	} else {
		current.record, err = s.TakeBase(ctx, id, a.early == nil)
	}
	if err == nil {
		current.relation, err = a.compareHead(ctx, s, r, current.record.GetMove())
	}
	wasCompleted = wasCompleted || current.record.IsConfirmed || savedHead == current.record.GetMove().Head
	if err == nil && current.relation == containsHead && wasCompleted {
		err = replica.CheckEntry(ctx, s.Member, current.record)
	}
	current.isRead, current.isDone = err == nil, err == nil && current.relation == containsHead && wasCompleted
	return err
}

// compareHead returns the relation of the ref whose last move on s is move.
func (a *attempt) compareHead(ctx context.Context, s *server, r *ref, move commitlog.Move) (_ relation, err error) {
	result, isRelated := hasDiverged, false
	// An excluded slice could not be copied from s to the other server, so its closure on s may be corrupt.
	switch needsMove := len(r.resent)+len(r.found) > 0 || a.isExcluded(move.Slice); {
	case move.Head.IsZero(), move.Kind == commitlog.MoveRemoval, move.Head == r.Commit && needsMove:
		return isBehind, nil
	case move.Head == r.Commit:
		return containsHead, nil
	case backend.IsTag(r.Name):
	case move.Generation < r.generation:
		result = isBehind
		isRelated, err = a.local.Graph.IsAncestor(ctx, move.Head, r.Commit)
	case a.PrecedesPull && !a.hasSentEntries.Load():
	case len(r.found) == 0: // no new move can name an ancestor, so checkResent reads r.resent back
		result = containsHead
		isRelated, err = catchup.IsAncestorOnRef(ctx, a.session, s.Member, commitlog.GetRefID(r.Name), r.Commit, r.generation, move)
	}
	if err != nil {
		return isBehind, err // s fails, and has refused nothing
	} else if !isRelated {
		return hasDiverged, nil
	}
	return result, nil
}

// compareTags follows round trip 1, and sets ref.mayCreate. A second server that cannot write must still show that it has no other value.
func (a *attempt) compareTags(ctx context.Context) {
	isCompared := a.session.IsEveryServerCompared()
	_ = replica.RunParallel(ctx, a.refs, func(ctx context.Context, r *ref) error {
		if r.mayCreate = isCompared; !backend.IsTag(r.Name) {
			return nil
		} else if isCompared {
			r.mayCreate = !a.isTakenOnStaleServer(ctx, r)
			return nil
		} else if len(a.servers) < 2 {
			return nil
		}
		index := slices.IndexFunc(a.servers, func(s *server) bool { return s.index == 1 })
		second := a.servers[index]
		if current := second.refs[r.index]; current.isRead {
			r.mayCreate = current.relation != hasDiverged
		} else if err := second.GetError(); err != nil && !errors.Is(err, failure.ErrUnreachable) {
			record, err := second.ReadRecord(ctx, commitlog.GetRefID(r.Name))
			relation, _ := a.compareHead(ctx, second, r, record.GetMove()) // a tag needs no history
			r.mayCreate = err == nil && relation != hasDiverged
		}
		return nil
	})
}

// isTakenOnStaleServer reports whether the second member is out of service, and has another value of the tag r, or does not
// show its record. That value may be saved, and lost by the first.
func (a *attempt) isTakenOnStaleServer(ctx context.Context, r *ref) bool {
	return slices.ContainsFunc(a.session.ListReachable(), func(m *replica.Member) bool {
		if m.GetIndex() != 1 || m.GetError() == nil {
			return false
		}
		var move commitlog.Move
		err := m.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error {
			record, err := m.ReadRecord(ctx, commitlog.GetRefID(r.Name))
			move = record.GetMove()
			return failure.Ignore(err, failure.ErrCorrupt) // a stale member may have lost the record
		})
		return err != nil || !move.Head.IsZero() && move.Kind != commitlog.MoveRemoval && move.Head != r.Commit
	})
}

// findTracked finds the slices of the tracked heads, if the clone has lost what it had seen of s.
func (a *attempt) findTracked(ctx context.Context, s *server) error {
	if !a.lacksSeenMoves(s) {
		return nil
	}
	return replica.RunParallel(ctx, a.Tracked, func(ctx context.Context, head backend.Head) error {
		id := commitlog.GetRefID(head.Name)
		record, err := s.ReadRecord(ctx, id)
		move := record.GetMove()
		if err != nil || move.Head.IsZero() {
			return err
		}
		// A tracked head only shortens the upload.
		commit, err := object.ReadCommit(ctx, a.local.Store, head.Commit)
		if err != nil {
			return nil
		}
		if isIncluded, _ := catchup.IsAncestorOnRef(ctx, a.session, s.Member, id, head.Commit, commit.Generation, move); isIncluded {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.found = append(a.found, upload.Source{Head: head.Commit, Link: catchup.NewLink(id, move)})
		}
		return nil
	})
}

func (a *attempt) lacksSeenMoves(s *server) bool {
	hasSeen := func(head backend.Head) bool { return !s.GetSeenMove(head.Name).Head.IsZero() }
	return len(a.Tracked) > 0 && !slices.ContainsFunc(a.Tracked, hasSeen)
}

// checkRefusals reports whether one of servers refuses a head, so that no ref may move.
func (a *attempt) checkRefusals(servers []*server) (isRefused bool) {
	for _, s := range selectUsable(servers) {
		isRefused = isRefused || slices.ContainsFunc(s.refs, func(current serverRef) bool { return current.relation == hasDiverged })
	}
	a.isVetoed = a.isVetoed || !isRefused && a.MayCommit != nil && !a.MayCommit()
	return isRefused || a.isVetoed
}

// listLagging returns, for each of servers, the branches on which it has missed more than a move to the pushed head.
func (a *attempt) listLagging(servers []*server) map[*server][]*ref {
	lagging := map[*server][]*ref{}
	if servers = selectUsable(servers); len(servers) < 2 {
		return nil
	}
	for index, s := range servers {
		for _, r := range a.refs {
			own, other := s.refs[r.index].record.GetMove(), servers[1-index].refs[r.index].record.GetMove()
			isNext := other.Head == r.Commit && other.Previous == slice.Abbreviate(own.Head)
			if !backend.IsTag(r.Name) && s.refs[r.index].relation == isBehind && other.Generation > own.Generation && !isNext {
				lagging[s] = append(lagging[s], r)
			}
		}
	}
	return lagging
}

// catchUp copies to s the moves of refs that it has missed, so that its records stay whole.
func (a *attempt) catchUp(ctx context.Context, s *server, refs []*ref) error {
	if len(refs) == 0 {
		return nil
	}
	ids := make([]commitlog.RefID, len(refs))
	for index, r := range refs {
		ids[index] = commitlog.GetRefID(r.Name)
	}
	// The clone may still be able to send what the other server cannot supply.
	copier := catchup.New(a.session, s.GetPeer(), s.Member)
	copier.HasReadRecords = true
	copier.MaxBytesWithoutLease = 256 << 10 // The three round trips of a lease take longer.
	if err := a.runCopy(ctx, s, copier, func(ctx context.Context) error { return copier.CatchUp(ctx, ids) }); errors.Is(err, catchup.ErrSourceFailed) {
		s.GetPeer().SetError(err)
	} else if err != nil && !errors.Is(err, catchup.ErrNoCopy) {
		return err
	}
	return replica.RunParallel(ctx, refs, func(ctx context.Context, r *ref) error {
		err := a.readRef(ctx, s, r)
		if s.refs[r.index].relation == containsHead {
			a.updateOutcome(r, func(o *outcome) { o.hasMoved = true })
		}
		return err
	})
}
