package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// A truncate cannot be undone, and anybody with write access can compute the digests of a checkpoint. So each seal and
// final length is confirmed by a replay that uses no checkpoint. It starts from the pack's rollback copy, at the offset
// that the copy states, or else from offset 0. A pack that it does not confirm stays sealed and keeps its bytes.

// RequireReplayForTruncation makes the session's rollbacks replay from offset 0, whatever the length of the record.
// They then trust no lock either, which matters for a client that has more permissions than those that write locks.
func (s *Server) RequireReplayForTruncation() { s.replaysBeforeTruncation = true }

// mayReplayFrom reports whether the session may confirm a truncation by a replay from startOffset.
func (s *Server) mayReplayFrom(startOffset int64) bool {
	if s.replaysBeforeTruncation {
		return startOffset == 0
	}
	return s.GetDurableSummary().Position.Offset-startOffset <= s.GetSizes().RollbackReplay
}

// cancelUnconfirmedTruncations cancels the truncations of each pack in sealed that no permitted replay confirms.
func (s *Server) cancelUnconfirmedTruncations(ctx context.Context, sealed []*sealedPack) error {
	unconfirmed := slices.DeleteFunc(slices.Clone(sealed), func(pack *sealedPack) bool { return !pack.needsTruncation() })
	// The replay from a rollback copy misses a seal that precedes the lock.
	for _, usesCopies := range []bool{true, false} {
		starts := map[lengthlog.ID]RollbackCopy{}
		for _, pack := range unconfirmed {
			if usesCopies && pack.stored.RecordOffset > 0 && s.mayReplayFrom(pack.stored.RecordOffset) {
				starts[pack.ID] = pack.stored
			} else if !usesCopies && s.mayReplayFrom(0) {
				starts[pack.ID] = RollbackCopy{}
			}
		}
		finalLengths, err := s.replayFinalLengths(ctx, starts)
		if err != nil {
			return err
		}
		unconfirmed = slices.DeleteFunc(unconfirmed, func(pack *sealedPack) bool {
			replayed, isSealed := finalLengths[pack.ID]
			return isSealed && pack.final.Covers(replayed)
		})
	}
	for _, pack := range unconfirmed {
		if s.mayReplayFrom(0) { // otherwise the checkpoint may be right, which `bkv maintain` decides
			s.Warnf("%s is not truncated, because %q does not confirm the checkpoint; run `bkv repair`", GetDataPath(pack.ID), LengthsPath)
		}
		pack.truncations = nil
	}
	return nil
}

// replayFinalLengths applies the durable prefix, from the lowest RecordOffset in starts, to the lengths in starts, which
// must be of one epoch. It returns the lengths of the packs that are then sealed.
func (s *Server) replayFinalLengths(ctx context.Context, starts map[lengthlog.ID]RollbackCopy) (PackLengths, error) {
	endOffset, tables := s.GetDurableSummary().Position.Offset, lengthlog.NewTables()
	start := lengthlog.Position{Offset: endOffset}
	for id, stored := range starts {
		start = lengthlog.Position{Epoch: stored.Epoch, Offset: min(start.Offset, stored.RecordOffset)}
		if stored.Lengths != (lengthlog.Lengths{}) {
			tables.Packs[id] = lengthlog.Pack{Lengths: stored.Lengths, Epoch: stored.Epoch}
		}
	}
	replay := lengthlog.Replay{Base: lengthlog.Summary{Position: start}}
	for replay.GetLength() < endOffset {
		data, err := s.ReadLengths(ctx, replay.GetLength(), min(ReadWindow, endOffset-replay.GetLength()))
		if err != nil {
			return nil, err
		}
		if len(data) == 0 {
			return nil, s.Refresh(ctx) // which reports a record that has become shorter
		}
		replay.Feed(data)
		for index := range replay.Records {
			tables.Apply(&replay.Records[index])
		}
		replay.Discard(len(replay.Records))
	}
	finalLengths := PackLengths{}
	for id := range starts {
		if pack := tables.Packs[id]; pack.IsSealed(replay.GetSummary().Position) {
			finalLengths[id] = pack.Lengths
		}
	}
	return finalLengths, nil
}
