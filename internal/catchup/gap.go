package catchup

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// The sequences of a record ascend, so it cannot take back an entry that damage has removed from its middle. A gap file has those moves
// instead. It only completes the reflog, and is no evidence of a closure.

// maxGapMoveCount bounds the moves of one gap file, and maxGapFileSize exceeds their encoding.
const maxGapMoveCount, maxGapFileSize = 4096, 2 << 20

// getGapPath returns the file with the moves that directly precede next in the record of ref.
func getGapPath(m *replica.Member, ref commitlog.RefID, next commitlog.Move) string {
	key := codec.AppendInt(codec.AppendInt(codec.AppendBool(slices.Concat(ref.Digest[:], next.Head[:]), ref.IsTag), next.Sequence), next.Order)
	return m.Files.GetPath(replica.BucketDirectory + "/gap-" + codec.ComputeDigest(key).String())
}

// ReadGap returns, oldest first, the moves after previousSequence and before next that the gap files of m have. next may be zero. It
// sends no request if the sequences are consecutive.
func ReadGap(ctx context.Context, m *replica.Member, ref commitlog.RefID, previousSequence int64, next commitlog.Move) (moves []commitlog.Move, _ error) {
	for next.Sequence > previousSequence+1 {
		data, err := m.Client.ReadReplaceable(ctx, getGapPath(m, ref, next), 0, maxGapFileSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if len(data) < codec.IDSize || codec.ID(data) != codec.ComputeDigest(data[codec.IDSize:]) {
			break
		}
		update, err := commitlog.DecodeUpdate(data[codec.IDSize:])
		if err != nil || update.GetLastMove().Sequence >= next.Sequence {
			break
		}
		moves, next = append(update.Moves, moves...), update.Moves[0]
	}
	return slices.DeleteFunc(moves, func(move commitlog.Move) bool { return move.Sequence <= previousSequence }), nil
}

// FillGap gives the target the source's moves between previous and next, which are adjacent in the target's record of ref. previous
// is zero before the first one. The source must have both, and must not have moved backwards between them. It is safe for concurrent use.
func (c *Copier) FillGap(ctx context.Context, ref commitlog.RefID, previous, next commitlog.Move) error {
	if c.source == nil || next.Sequence <= previous.Sequence+1 {
		return nil
	}
	stored, err := ReadGap(ctx, c.target, ref, previous.Sequence, next)
	if next = append(stored, next)[0]; err != nil || next.Sequence <= previous.Sequence+1 {
		return err
	}
	var moves []commitlog.Move
	var common commitlog.Move
	for move, err := range c.source.IterateExpectedMoves(ctx, ref, next.Sequence, next.Sequence-previous.Sequence+1) {
		if err != nil {
			return WrapSourceError(err)
		} else if len(moves) == 0 && (move.Sequence != next.Sequence || move.Head != next.Head) {
			return nil
		} else if len(moves) > 0 && (move.Generation > moves[len(moves)-1].Generation || move.Kind == commitlog.MoveRemoval) {
			return nil
		} else if move.Sequence <= previous.Sequence {
			common = move
			break
		}
		moves = append(moves, move)
	}
	if len(moves) < 2 || common.Sequence != previous.Sequence || common.Head != previous.Head {
		return nil
	}
	slices.Reverse(moves)
	return c.writeGap(ctx, ref, moves[:len(moves)-1], next)
}

// writeGap stores moves, which are oldest first, as those that directly precede next on the target.
func (c *Copier) writeGap(ctx context.Context, ref commitlog.RefID, moves []commitlog.Move, next commitlog.Move) error {
	for len(moves) > 0 {
		batch := moves[max(len(moves)-maxGapMoveCount, 0):]
		payload := commitlog.Update{Moves: batch}.Encode()
		digest := codec.ComputeDigest(payload)
		if err := c.target.Client.Replace(ctx, getGapPath(c.target, ref, next), append(digest[:], payload...)); errors.Is(err, transport.ErrNoSpace) {
			return nil // The next hash pass repeats it.
		} else if err != nil {
			return err
		}
		moves, next = moves[:len(moves)-len(batch)], batch[0]
	}
	return nil
}
