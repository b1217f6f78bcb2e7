package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// storeSentCommits precedes the first entry. A later command must know which heads a server may have, and what to read back.
func (a *attempt) storeSentCommits(servers []*server) {
	sent, heads := &a.session.State.SentCommits, []backend.Head{}
	for _, r := range a.refs {
		if slices.ContainsFunc(servers, func(s *server) bool { return s.refs[r.index].relation == isBehind }) {
			heads, *sent = append(heads, r.Head), append(*sent, r.Commit)
		}
	}
	if len(heads) > 0 {
		*sent = sliceutil.RemoveDuplicates(*sent)
		a.storeDurably(heads)
		_ = a.session.SaveState(false) // the end of the operation warns of a failure
	}
}

// storeDurably only warns of a failure, since a clone whose disk fails must still be able to push.
func (a *attempt) storeDurably(heads []backend.Head) {
	var err error
	if a.uploader.UpdateState(func(*upload.State) { err = a.state.saveDurably(a.session.Config, heads) }); err != nil {
		a.session.Config.Environment.OnWarning("cannot store which commits are sent: " + err.Error())
	}
}

// copyPeerRefs returns the refs of the other one of servers, or nil. That server may go on alone while s is stalled.
func copyPeerRefs(s *server, servers []*server) []serverRef {
	if len(servers) < 2 {
		return nil
	}
	return slices.Clone(servers[1-slices.Index(servers, s)].refs)
}

// commitOn gives each ref on s an accepted entry of this client with its head, unless the ref has diverged meanwhile.
func (a *attempt) commitOn(ctx context.Context, s *server, peerRefs []serverRef) error {
	if peerRefs == nil {
		peerRefs = make([]serverRef, len(a.refs))
	}
	pending := slices.DeleteFunc(slices.Clone(a.refs), func(r *ref) bool {
		current, peer := s.refs[r.index], peerRefs[r.index]
		// The first server decides a tag, and only once the second has shown that it has no other value.
		isWithheld := current.relation == isBehind && backend.IsTag(r.Name) && (!r.mayCreate || s.index > 0 && !peer.isDone)
		return isWithheld || current.isDone || peer.relation == hasDiverged
	})
	if len(pending) != 1 {
		return replica.RunParallel(ctx, pending, func(ctx context.Context, r *ref) error { return a.moveRef(ctx, s, r, peerRefs[r.index]) })
	}
	probes, finish := a.newProbes(s)
	defer finish()
	return a.moveRef(ctx, s, pending[0], peerRefs[pending[0].index], probes...)
}

// moveRef appends entries for r on s until one is accepted together with its note, or the ref has diverged.
func (a *attempt) moveRef(ctx context.Context, s *server, r *ref, peer serverRef, probes ...*replica.Probe) (err error) {
	current := &s.refs[r.index]
	if a.early != nil && (!a.hasClock.Load() || s.HasImpreciseClock()) {
		// The append that was to show the server's clock has failed.
		if current.record, err = s.TakeBase(ctx, current.record.Ref, true); err != nil {
			return err
		}
	}
	if current.relation == isBehind && !peer.hasEntry && !backend.IsTag(r.Name) {
		s.SettleClocks(ctx, current.record.GetMove())
	}
	hasSentMove := false
	record, result, err := s.MoveRef(ctx, current.record, func(record replica.Record) (_ *commitlog.Update, err error) {
		move := record.GetMove()
		if current.relation, err = a.compareHead(ctx, s, r, move); err != nil || current.relation == hasDiverged {
			return nil, err
		}
		if current.relation == isBehind {
			if !a.sending.plan.HasRef(r.Name) {
				return nil, a.restart(nil) // a provisional entry with the head has vanished
			}
			move, hasSentMove = a.newMove(ctx, r, record, peer.record), true
		}
		isOnPeer := peer.hasEntry && peer.record.GetMove().Head == move.Head
		return &commitlog.Update{Name: r.Name, IsOnPeer: isOnPeer, IsRepeat: current.relation == containsHead, Moves: []commitlog.Move{move}}, nil
	}, probes...)
	if hasSentMove && result != replica.Void {
		a.updateOutcome(r, (*outcome).recordOwnMove)
	}
	if err == nil && current.relation != hasDiverged {
		*current = serverRef{record: record, relation: containsHead, isDone: true, hasEntry: true, hasNewMove: hasSentMove}
	}
	return err
}

// repeatRefusedHeads repeats the last move of each branch that contains a head which the other server refuses, unless that move is known
// to be durable with its note. The push is then partial, and not of unknown outcome. An entry of an earlier epoch may lack its closure.
func (a *attempt) repeatRefusedHeads(ctx context.Context) error {
	for _, s := range a.servers {
		for _, r := range a.refs {
			current := &s.refs[r.index]
			if current.isDone || s.GetError() != nil || !a.holdsRefusedHead(s, r) {
				continue
			}
			a.updateOutcome(r, (*outcome).recordOwnMove)
			if err := a.runRound(ctx, []*server{s}, func(ctx context.Context, s *server) error {
				held, isRepeated := current.record.GetMove(), false
				record, _, err := s.MoveRef(ctx, current.record, func(record replica.Record) (*commitlog.Update, error) {
					if isRepeated = record.GetMove().Head == held.Head && record.Epoch == s.GetMembership().Epoch; !isRepeated {
						return nil, nil
					}
					return &commitlog.Update{Name: r.Name, IsRepeat: true, Moves: []commitlog.Move{record.GetMove()}}, nil
				})
				if err == nil && isRepeated {
					current.record, current.isDone = record, true
				}
				return err
			}, waitsForPeer); err != nil {
				return err
			}
		}
	}
	return nil
}

// newMove returns the move of r that follows record. That is the other server's, if it has one with the same head and slice.
func (a *attempt) newMove(ctx context.Context, r *ref, record, peerRecord replica.Record) commitlog.Move {
	address, move := a.sending.plan.GetSource(r.Name).Link.Address, peerRecord.GetMove()
	if move.Head == r.Commit && move.Slice == address && move.Sequence > record.GetMove().Sequence {
		if move.LatestTime == 0 {
			move.LatestTime = max(a.session.GetArrivalTime(move, true), move.EarliestTime)
		}
		return move
	}
	move = a.session.NewMove(r.Head, r.generation, record, peerRecord)
	move.Previous, move.Slice = slice.Abbreviate(record.GetMove().Head), address
	if move.Sequence == record.GetMove().Sequence+1 && a.mergesUnusableSide(ctx, r, record.GetMove()) {
		move.SkipSequence()
	}
	if a.IsRecovery {
		move.Kind = commitlog.MoveHealing
	}
	var own *upload.Upload
	a.uploader.UpdateState(func(state *upload.State) { own = state.FindUpload(address) })
	move.IsMirrored = own != nil && a.uploader.IsAcknowledged(0, own) && a.uploader.IsAcknowledged(1, own)
	return move
}

// mergesUnusableSide reports whether r merges last with the head that the clone has seen on a server which is not usable now. The upload
// cannot link to that move, so only a skipped sequence shows the split. A failed query counts as false.
func (a *attempt) mergesUnusableSide(ctx context.Context, r *ref, last commitlog.Move) bool {
	return slices.ContainsFunc(a.session.Members, func(m *replica.Member) bool {
		seen := m.GetSeenMove(r.Name)
		if m.GetError() == nil || seen.Head.IsZero() || seen.Head == r.Commit || last.Head.IsZero() {
			return false
		} else if isLocal, _ := a.local.Store.Has(seen.Head); !isLocal {
			return false
		} else if isInRecord, err := a.local.Graph.IsAncestor(ctx, seen.Head, last.Head); isInRecord || err != nil {
			return false
		}
		isMerged, _ := a.local.Graph.IsAncestor(ctx, seen.Head, r.Commit)
		return isMerged
	})
}

// sendReceipts bounds the time of each new move that the other server of a pair has not repeated. A failure only widens its date.
func (a *attempt) sendReceipts(ctx context.Context) {
	// The other server has usually just timed out, and this one may have been silent for as long.
	ctx, cancel := context.WithTimeout(ctx, a.session.Config.Environment.RetryTimeout/4)
	defer cancel()
	usable := selectUsable(a.servers)
	for _, s := range usable {
		refs := slices.DeleteFunc(slices.Clone(a.refs), func(r *ref) bool {
			current := s.refs[r.index]
			isOnBoth := len(usable) == 2 && s.index == 0 && usable[1].refs[r.index].hasNewMove
			return !current.hasNewMove || isOnBoth || current.record.ArrivalTime != 0 || current.record.GetMove().LatestTime != 0
		})
		_ = replica.RunParallel(ctx, refs, func(ctx context.Context, r *ref) error {
			_, err := s.AppendReceipt(ctx, s.refs[r.index].record)
			return err
		})
	}
}
