package catchup

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// This file reads the moves of a window from the source's records.

// maxReadAheadCount bounds the moves of one ref that are read to fill a range file.
const maxReadAheadCount = 256

// takeWindow reads more moves of the backlogs, and takes those that precede the first unread one. The links are idle between two
// windows, so it doubles the moves of the ref that limits this one until that is half full.
func (c *Copier) takeWindow(ctx context.Context) error {
	slices.SortFunc(c.backlogs, func(a, b *backlog) int { return a.ref.Compare(b.ref) })
	for isFull := false; !isFull; {
		if err := replica.RunShortRequests(ctx, c.source, c.backlogs, c.readMoves); err != nil {
			return err
		}
		horizon, takenCount := int64(math.MaxInt64), 0 // A wrong time only makes the walk follow more links.
		for _, b := range c.backlogs {
			if b.readSequence < b.last.Sequence {
				horizon = min(horizon, b.moves[len(b.moves)-1].EarliestTime)
			}
		}
		for _, b := range c.backlogs {
			b.takeMoves(horizon)
			b.readCount, takenCount = min(2*b.takenCount, c.WindowSize), takenCount+b.takenCount
		}
		hasCut, err := c.readAhead(ctx, horizon)
		if err != nil {
			return err
		}
		isFull = hasCut || horizon == math.MaxInt64 || 2*takenCount >= c.WindowSize
	}
	clear(c.isMirrored)
	isInService := c.target.GetError() == nil
	for _, b := range c.backlogs {
		for _, move := range b.moves {
			if move.IsMirrored && isInService { // a stale member may have lost what it acknowledged
				c.isMirrored[move.Slice] = true
			}
		}
		c.selectLeasedRef(b.ref.Digest, b.last.Sequence)
	}
	return nil
}

// takeMoves takes the moves of b up to the Unix time horizon.
func (b *backlog) takeMoves(horizon int64) {
	for b.takenCount = len(b.moves); b.takenCount > 0 && b.moves[b.takenCount-1].EarliestTime > horizon; {
		b.takenCount--
	}
}

// readAhead reads enough moves to fill a range file, for the refs with the oldest taken moves. Once those fill the window, it leaves the
// other refs to a later one, and reports that. Thousands of refs would otherwise get a file and an entry for every few moves.
func (c *Copier) readAhead(ctx context.Context, horizon int64) (hasCut bool, _ error) {
	var taken, extended []*backlog
	freeCount := 2 * c.WindowSize // Links to other refs can keep the moves of earlier calls in memory.
	for _, b := range c.backlogs {
		if freeCount -= len(b.moves); b.takenCount > 0 {
			taken = append(taken, b)
		}
	}
	if horizon == math.MaxInt64 || freeCount < c.WindowSize/2 {
		return false, nil
	}
	slices.SortStableFunc(taken, func(a, b *backlog) int { return cmp.Compare(a.moves[0].EarliestTime, b.moves[0].EarliestTime) })
	var weight int64
	selectedCount := 0
	for moveCount := 0; selectedCount < len(taken) && weight < c.getMaxWeight() && moveCount <= c.WindowSize/2; selectedCount++ {
		b := taken[selectedCount]
		length := max(b.moves[0].Slice.Length, 1)
		availableCount := int64(len(b.moves)) + min(b.last.Sequence-b.readSequence, maxReadAheadCount)
		count := int(min(availableCount, max(maxRunSize/length, 1), maxReadAheadCount, c.getMaxWeight()/(length+moveWeight)+1, int64(c.WindowSize)))
		// A ref that has most of a run already is not worth another request.
		if count > 2*len(b.moves) {
			b.readCount, extended = count, append(extended, b)
		} else {
			count = min(count, len(b.moves))
		}
		moveCount, weight = moveCount+count, weight+int64(count)*(length+moveWeight)
	}
	if hasCut = selectedCount < len(taken); hasCut {
		horizon = min(horizon, taken[selectedCount].moves[0].EarliestTime)
	}
	err := replica.RunShortRequests(ctx, c.source, extended, c.readMoves)
	for index, b := range taken {
		if b.takeMoves(horizon); index >= selectedCount {
			b.takenCount = 0
		}
	}
	return hasCut, err
}

func (c *Copier) readMoves(ctx context.Context, b *backlog) error {
	count := int64(max(b.readCount, c.WindowSize/len(c.backlogs), 4) - len(b.moves))
	if count < int64(len(b.moves)) && b.readCount <= len(b.moves) { // A small window takes a few moves of each ref.
		count = 0
	}
	for ; count > 0 && b.readSequence < b.last.Sequence; count *= 2 { // sequences can have gaps
		end := b.readSequence + count
		if b.last.Sequence-end <= count/2 { // A read that ends before the last move needs a search.
			end = b.last.Sequence
		}
		var read []commitlog.Move
		for move, err := range c.source.IterateExpectedMoves(ctx, b.ref, end, end-b.readSequence+1) {
			if err != nil {
				return err
			} else if move.Sequence <= b.readSequence {
				break
			}
			if read = append(read, move); move.Sequence == b.readSequence+1 {
				break
			}
		}
		for _, stored := range slices.Backward(read) {
			gap, err := ReadGap(ctx, c.source, b.ref, b.moveSequence, stored)
			if err != nil {
				return err
			}
			if c.target.GetError() == nil && (isRepairMove(stored) || slices.ContainsFunc(gap, isRepairMove)) {
				for _, move := range gap { // The source has omitted them, perhaps because they were dropped.
					b.isDropped[move.Sequence] = true
				}
			}
			for _, move := range append(gap, stored) {
				move.IsMirrored = move.IsMirrored && !c.IsForeign
				b.moves, b.moveSequence, b.readSequence = append(b.moves, move), move.Sequence, move.Sequence
			}
		}
		if b.readSequence = end; len(b.moves) > 0 {
			break
		}
	}
	return c.findDroppedMoves(ctx, b)
}
