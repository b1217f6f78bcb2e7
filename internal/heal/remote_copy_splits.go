package heal

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// A copy has one record for both servers of its source, and takes each move from one of them. The other may have had a newer or a
// diverged head meanwhile. Such a move is copied with a gap before it, so that the copy refuses the dates since the previous one.

// gapMarker finds those moves of source.
type gapMarker struct {
	session *replica.Session
	source  *replica.Member
	// hasPeerFailed spares the later refs the timeout of the other server.
	hasPeerFailed atomic.Bool
}

// markGaps edits moves, which ascend. It is safe for concurrent use, and its error is that of source.
func (g *gapMarker) markGaps(ctx context.Context, ref commitlog.RefID, moves []commitlog.Move) (err error) {
	members, peer := g.session.GetSnapshot().Members, g.source.GetPeer()
	isUsable := peer != nil && peer.GetError() == nil
	// The source's own dates ignore a server that has lost data.
	if ref.IsTag || len(moves) == 0 || len(members) < 2 || members[1-g.source.GetIndex()].StaleReasons != 0 || !isUsable && g.session.IsEveryServerCompared() {
		return nil
	}
	var around []commitlog.Move
	isAmbiguous := map[object.Hash]bool{}
	if isUsable && !g.hasPeerFailed.Load() && peer.RunMonitored(ctx, func(ctx context.Context, peer *replica.Member) (err error) {
		around, _, err = readMovesAround(ctx, peer, ref, moves)
		return err
	}) == nil {
		// A move is ambiguous if source lacks one of its two neighbors in the other record.
		for _, move := range moves {
			isAmbiguous[move.Head] = false
		}
		for _, other := range around {
			if _, isDecided := isAmbiguous[other.Head]; !isDecided {
				own, err := g.source.FindMove(ctx, ref, other.Sequence)
				if isAmbiguous[other.Head] = own.Head != other.Head; err != nil {
					return err
				}
			}
		}
	} else {
		// Without the other record, a move is ambiguous unless both servers have accepted it and its predecessor.
		g.hasPeerFailed.Store(true)
		var isOnBoth map[object.Hash]bool
		if around, isOnBoth, err = readMovesAround(ctx, g.source, ref, moves); err != nil {
			return err
		}
		for _, own := range around {
			isAmbiguous[own.Head] = !isOnBoth[own.Head]
		}
	}
	for index, move := range moves {
		next, _ := slices.BinarySearchFunc(around, move.Sequence, func(other commitlog.Move, sequence int64) int { return cmp.Compare(other.Sequence, sequence) })
		if slices.ContainsFunc(around[max(next-1, 0):min(next+1, len(around))], func(other commitlog.Move) bool { return isAmbiguous[other.Head] }) {
			moves[index].Previous = slice.Abbreviate(move.Head) // zero would state that the ref was absent
		}
	}
	return nil
}

// readMovesAround returns the moves of ref on m in the range of the sequences of moves, with the one before and the one after that.
// isOnBoth has the heads that an entry shows on both servers.
func readMovesAround(ctx context.Context, m *replica.Member, ref commitlog.RefID, moves []commitlog.Move,
) (around []commitlog.Move, isOnBoth map[object.Hash]bool, _ error) {
	record, err := m.ReadRecord(ctx, ref)
	if err != nil {
		return nil, nil, err
	}
	first, last := moves[0].Sequence, moves[len(moves)-1].Sequence
	newest, next, err := m.Files.SearchEntries(ctx, ref, record.Entry, func(entry replica.Entry) int64 { return entry.Moves[0].Sequence }, last)
	if err != nil {
		return nil, nil, err
	} else if next.Name != "" {
		newest = next
	}
	isOnBoth = map[object.Hash]bool{}
	for entry, err := range m.Files.IterateEntries(ctx, ref, newest) {
		if err != nil {
			return nil, nil, err
		}
		isOnBoth[entry.GetMove().Head] = isOnBoth[entry.GetMove().Head] || entry.IsOnPeer || entry.IsConfirmed
		for _, move := range slices.Backward(entry.Moves) {
			if move.Sequence > last {
				around = around[:0]
			}
			if around = append(around, move); move.Sequence < first {
				slices.Reverse(around)
				return around, isOnBoth, nil
			}
		}
	}
	slices.Reverse(around)
	return around, isOnBoth, nil
}
