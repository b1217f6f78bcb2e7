package reflog

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// The push that merges a split links to the last move of each side. That link outlasts the record of a server that is replaced.
// If the other side's server is down, the push has no such link, and skips a sequence. It may have gone to another ref, which a later
// push has merged.

// The batches of a search grow from firstSplitMoveCount moves. It ends after maxSplitMoveCount, since no move from a copy, or from
// before the addition of a second server, is mirrored.
const firstSplitMoveCount, maxSplitMoveCount = 4, 1024

// isOneSided reports whether only one server may have had next, and the other has lost its record since.
func isOneSided(next commitlog.Move, losses []commitlog.Loss) bool {
	return next.Kind == commitlog.MovePush && !next.IsMirrored &&
		slices.ContainsFunc(losses, func(loss commitlog.Loss) bool { return loss.HadIntactPeer && loss.Order > next.Order })
}

// hasMergedLostMove reports whether a move of found.next or later may have merged one that the record lacks. The search includes the
// first move that is not one-sided.
func (r Reader) hasMergedLostMove(ctx context.Context, found *estimate) (hasMerged bool, _ error) {
	ref, losses := found.record.Ref, r.session.GetSnapshot().Losses
	isInRecord := map[slice.Address]bool{found.current.Slice: true}
	err := found.member.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error {
		others := &otherMoves{member: m, found: found, losses: losses, isListed: map[slice.Address]bool{}}
		start, end := found.next.Sequence, found.next.Sequence+maxSplitMoveCount
		for count := int64(firstSplitMoveCount); start < end; start, count = start+count, min(4*count, end-start-count) {
			var roots []slice.Link
			var later commitlog.Move
			isLast := start+count > m.GetCachedRecord(ref).GetMove().Sequence
			for next, err := range m.IterateExpectedMoves(ctx, ref, start+count-1, count+1) {
				if err != nil {
					return err
				}
				hasMerged = hasMerged || later.Sequence > max(next.Sequence+1, found.next.Sequence) && later.Previous == slice.Abbreviate(next.Head)
				if later = next; next.Sequence < start {
					break
				} else if !isOneSided(next, losses) {
					roots, isLast, hasMerged = nil, true, false
				}
				roots, isInRecord[next.Slice] = append(roots, slice.Link{Address: next.Slice, Commit: slice.Abbreviate(next.Head)}), true
			}
			if hasMerged {
				return nil
			}
			var err error
			if hasMerged, err = r.linksToLostMove(ctx, m, ref, roots, isInRecord, others); err != nil || hasMerged || isLast {
				return err
			}
		}
		return nil
	})
	return hasMerged, err
}

// linksToLostMove reports whether one of roots, or an upload without a move or a slice of others that it reaches, is unreadable, or links
// to a move of ref that m lacks. isInRecord has the slices of some moves of that record.
func (r Reader) linksToLostMove(ctx context.Context, m *replica.Member, ref commitlog.RefID, roots []slice.Link, isInRecord map[slice.Address]bool,
	others *otherMoves,
) (bool, error) {
	var hasLostMove atomic.Bool
	closure, err := catchup.Walk{
		Visit: func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
			return catchup.FindWholeSlices(ctx, r.session, m, addresses, func(slice.Address) bool { return true })
		},
		SelectLinks: func(ctx context.Context, links []slice.Link) ([]slice.Link, error) {
			named := slices.DeleteFunc(slices.Clone(links), func(link slice.Link) bool {
				return link.Ref != ref.Digest || link.IsTag || isInRecord[link.Address]
			})
			err := replica.RunParallel(ctx, named, func(ctx context.Context, link slice.Link) error {
				own, err := m.FindMove(ctx, ref, link.Sequence)
				hasLostMove.CompareAndSwap(false, own.Slice != link.Address && slice.Abbreviate(own.Head) != link.Commit)
				return err
			})
			var merged []slice.Link
			if err == nil && !hasLostMove.Load() {
				merged, err = others.listSlices(ctx, links)
			}
			return append(slices.DeleteFunc(links, func(link slice.Link) bool { return link.IsPart() || !link.Ref.IsZero() }), merged...), err
		},
	}.Run(ctx, roots)
	return hasLostMove.Load() || len(closure.ListLost()) > 0, err
}

// otherMoves finds the moves of other refs that may have merged a lost move of the ref of found. The order of each exceeds that of the
// last move before the split, since its author had seen a descendant of that.
type otherMoves struct {
	member *replica.Member
	found  *estimate
	losses []commitlog.Loss
	// forkOrder is nil until readForkOrder has run.
	forkOrder *int64
	// isListed has the slices of the moves that were read. It has at most maxSplitMoveCount.
	isListed map[slice.Address]bool
}

// listSlices returns the new slices of such moves that links name, and of those that precede them. One read of a record gives them all,
// where their own links would take a round trip for each. The refs are read concurrently, and share what remains of the limit.
func (o *otherMoves) listSlices(ctx context.Context, links []slice.Link) (listed []slice.Link, _ error) {
	sequences, remainingCount := map[commitlog.RefID]int64{}, maxSplitMoveCount-len(o.isListed)
	for _, link := range links {
		ref := commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag}
		if !link.Ref.IsZero() && ref != o.found.record.Ref && !o.isListed[link.Address] && (sequences[ref] > 0 || len(sequences) < remainingCount) {
			sequences[ref] = max(sequences[ref], link.Sequence)
		}
	}
	if len(sequences) == 0 {
		return nil, nil
	} else if err := o.readForkOrder(ctx); err != nil {
		return nil, err
	}
	refs := slices.SortedFunc(maps.Keys(sequences), commitlog.RefID.Compare)
	moves := make([][]commitlog.Move, len(refs))
	// lastSequences has the last move that was read of each ref, or 0 if no earlier one is needed.
	lastSequences := make([]int64, len(refs))
	isCandidate := func(next commitlog.Move) bool { return next.Order > *o.forkOrder && next.Kind == commitlog.MovePush }
	err := replica.RunParallel(ctx, refs, func(ctx context.Context, ref commitlog.RefID) error {
		index := slices.Index(refs, ref)
		for next, err := range o.member.IterateMoves(ctx, ref, sequences[ref]) {
			if lastSequences[index] = next.Sequence; next.Order <= *o.forkOrder {
				lastSequences[index] = 0
			}
			if err != nil || o.isListed[next.Slice] {
				return err
			} else if moves[index] = append(moves[index], next); !isCandidate(next) || len(moves[index]) >= remainingCount/len(refs) {
				break
			}
		}
		return nil
	})
	for _, next := range slices.Concat(moves...) {
		if !o.isListed[next.Slice] && isCandidate(next) {
			listed = append(listed, slice.Link{Address: next.Slice})
		}
		o.isListed[next.Slice] = true
	}
	if err != nil {
		return nil, err
	}
	// A link to an earlier move may be the only one that continues a previous read of that ref.
	earlier, err := o.listSlices(ctx, slices.DeleteFunc(slices.Clone(links), func(link slice.Link) bool {
		index := slices.Index(refs, commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag})
		return index < 0 || link.Sequence >= lastSequences[index]
	}))
	return append(listed, earlier...), err
}

// readForkOrder sets o.forkOrder to that of the last move up to found.current that is not one-sided, or of the oldest that it reads.
func (o *otherMoves) readForkOrder(ctx context.Context) error {
	if o.forkOrder != nil {
		return nil
	}
	o.forkOrder = new(int64)
	for next, err := range o.member.IterateMoves(ctx, o.found.record.Ref, o.found.current.Sequence) {
		if err != nil || !isOneSided(next, o.losses) || next.Sequence <= o.found.current.Sequence-maxSplitMoveCount {
			*o.forkOrder = next.Order
			return err
		}
	}
	return nil
}
