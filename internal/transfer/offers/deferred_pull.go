package offers

import (
	"context"
	"errors"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// In a crowd, a pull before the offer makes each sync read tree nodes and create a merge, which every other one must fetch. So a sync
// offers its commit as it is, and then fast-forwards to the leader's merge, which a receipt shows to be saved.

// PrepareOffer implements backend.BranchSync. Each server must continue a head that commit descends from, so the histories are related,
// and a leader reads only a few moves.
func (s *Sync) PrepareOffer(ctx context.Context, commit object.Hash) (bool, error) {
	// After a partial sync, an offer would make each clone upload to the server that has missed it. A pull leaves that to one catch-up.
	if len(s.session.State.SentCommits) > 0 {
		return false, nil
	}
	if (!s.previous.WasCrowded && !s.hasMissedCrowd.Load()) || s.session.State.SavedHeads[s.name] == commit ||
		len(replica.ListCorruptions(s.session.Config)) > 0 || s.hasCachedRecord(s.session.Members, func(record replica.Record) bool { return record.GetMove().Head == commit }) {
		return false, nil
	}
	var refs replica.Refs
	if err := s.Fetch(ctx, func(ctx context.Context) error {
		return s.session.RunOperation(ctx, func(ctx context.Context) (err error) {
			refs, err = s.session.ReadRefs(ctx, backend.Patterns{s.name})
			return err
		})
	}); errors.Is(err, failure.ErrUnreachable) {
		return false, err
	} else if err != nil {
		return false, context.Cause(ctx) // the fetch reports the error
	}
	// During an outage the merge is not saved, so each lazy clone that pulls it would download all its objects.
	if s.continuesFetch = !s.session.IsEveryServerUsable(); s.continuesFetch {
		return false, nil
	}
	for _, m := range s.session.Members {
		seen, move := m.ListSeenMoves()[s.name], refs[m][s.name].GetMove()
		isContinued := (move.Sequence > seen.Sequence && move.Sequence <= seen.Sequence+maxMoveCount) || move.Head == seen.Head
		if !m.IsEvidence(seen) || !isContinued || move.Kind == commitlog.MoveRemoval || seen.Head == commit {
			return false, nil
		} else if isRelated, _ := s.session.Config.Local.Graph.IsAncestor(ctx, seen.Head, commit); !isRelated {
			return false, nil
		}
		s.lacksHead = s.lacksHead || move.Head != seen.Head
	}
	s.isCrowded = true
	return true, nil
}

// findReceipt returns the receipt that makes a push of commit unnecessary, or nil. commit is the merged offer, or the head of the pull
// that has followed. A later leader may have pushed that head, and be about to send its receipt.
func (s *Sync) findReceipt(ctx context.Context, commit object.Hash, mayOffer bool) *commitlog.Item {
	switch {
	case s.merged == nil || (commit == s.upload.Head && !mayOffer):
		return s.merged
	case !s.hasCachedRecord(s.session.ListUsable(), func(record replica.Record) bool { return record.GetMove().Head == commit }):
		return nil
	case commit == s.merged.Head:
		return s.merged
	}
	q := s.sent[len(s.sent)-1].queue
	for deadline := time.Now().Add(getTakeoverDelay(q.member)); q.member.GetError() == nil && s.sendItem(ctx, q, nil) == nil; {
		if q.receiptsByHead[commit] != nil || !q.hasLeader() || time.Now().After(deadline) || reliable.Sleep(ctx, minPollInterval) != nil {
			break
		}
	}
	return q.receiptsByHead[commit]
}
