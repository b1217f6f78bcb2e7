package catchup

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
)

// A repair can move a head backwards, which a member in service must never do. So such a target gets no move whose commit a later one
// has dropped. It gets all others, since they are the history of the ref, and keeps the omitted ones in a gap file.

func isRepairMove(move commitlog.Move) bool {
	return move.Kind == commitlog.MoveHealing || move.Kind == commitlog.MoveRemoval
}

// findDroppedMoves fills b.isDropped once b.moves has a repair's move. A foreign target cannot settle a divergence, so for it that
// precedes the first window. If a repair has dropped the target's head, only the last move remains, and only if it descends from that.
func (c *Copier) findDroppedMoves(ctx context.Context, b *backlog) error {
	isUnread := c.IsForeign && b.readSequence < b.last.Sequence
	if c.target.GetError() != nil || b.isScanned || len(b.moves) == 0 || (!isUnread && !slices.ContainsFunc(b.moves, isRepairMove)) {
		return nil
	}
	// kept is the oldest move that remains. Unless mayDrop is set, it descends from the move before it.
	kept, mayDrop := b.last, isRepairMove(b.last)
	isAncestor := func(move commitlog.Move) (bool, error) {
		if !mayDrop || move.Generation == 0 {
			return true, nil
		}
		found, err := IsAncestor(ctx, c.session, c.source, move.Head, move.Generation, kept)
		if errors.Is(err, ErrNoCopy) {
			return false, nil
		}
		return found, err
	}
	if count := b.last.Sequence - b.moves[0].Sequence; count > 0 {
		for move, err := range c.source.IterateExpectedMoves(ctx, b.ref, b.last.Sequence-1, count+1) {
			if err != nil {
				return err
			} else if move.Sequence < b.moves[0].Sequence {
				break
			} else if move.Kind == commitlog.MoveRemoval || b.ref.IsTag {
				b.isDropped[move.Sequence], mayDrop = true, true
			} else if isKept, err := isAncestor(move); err != nil {
				return err
			} else if isKept {
				kept, mayDrop = move, isRepairMove(move)
			} else {
				b.isDropped[move.Sequence] = true
			}
		}
	}
	head := commitlog.Move{Head: b.head, Generation: b.generation}
	isBehind, err := isAncestor(head)
	if err == nil && !isBehind && kept != b.last {
		kept, b.moves, b.readSequence = b.last, []commitlog.Move{b.last}, b.last.Sequence
		isBehind, err = isAncestor(head)
	}
	if b.isScanned = err == nil; b.isScanned && !isBehind {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		b.moves, b.readSequence, c.Diverged = nil, b.last.Sequence, append(c.Diverged, b.ref)
	}
	return err
}

// selectMoves returns those of taken, the next moves of b, that the target gets. It writes the others to gap files, for the reflog.
func (c *Copier) selectMoves(ctx context.Context, b *backlog, taken []commitlog.Move, closure Closure) (moves []commitlog.Move, _ error) {
	omitted := b.omitted
	for _, move := range taken {
		isListed := move.Sequence != b.last.Sequence && c.Absent.HasSlice(move.Slice)
		if move.Kind == commitlog.MoveRemoval && b.isDropped[move.Sequence] {
			omitted = nil // The ref has not existed since, which a gap file cannot state.
		} else if b.isDropped[move.Sequence] || isListed || !closure.IsComplete(move.Slice) {
			omitted = append(omitted, move)
		} else if err := c.writeGap(ctx, b.ref, omitted, move); err != nil {
			return nil, err
		} else {
			moves, omitted = append(moves, move), nil
		}
	}
	b.omitted = omitted[max(len(omitted)-maxGapMoveCount, 0):]
	return moves, nil
}
