package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// sourceEntry is an accepted entry of the other server, or a loss marker, which has no moves.
type sourceEntry struct {
	// author is the Author of its replayed entry.
	author string
	moves  []sourceMove
}

type sourceMove struct {
	remote.Head
	previous object.Hash
}

// replicateRecords copies to target the commits to which records move the selected refs, replays their entries, and
// advances cursor past records.
func (s *step) replicateRecords(ctx context.Context, target *replica, cursor *replicationCursor,
	records []lengthlog.Record, isSelected map[string]bool,
) error {
	source := target.peer
	var roots []reference
	var entries []sourceEntry
	delays, err := source.server.ReadDelays(ctx, records)
	if err != nil {
		return err
	}
	isCorrupt := false
	for index := range records {
		record := &records[index]
		isCorrupt = isCorrupt || record.After.DamageOffset != 0
		// A target that is in service has its own record of that time.
		if marker := remote.GetLossMarker(cursor.Source, record); marker != "" && target.server.IsStale() {
			entries = appendLossMarker(entries, marker)
		}
		cursor.Source = record.After
		if !source.tables.HasCommitted(record) {
			continue
		}
		moves := cursor.applyUpdates(record)
		for _, update := range record.Updates {
			if remote.IsLabel(update) || (isSelected[update.Name] && (len(moves) > 0 || isCorrupt)) {
				roots = append(roots, getReference(source, update))
			}
		}
		if len(moves) > 0 {
			entries = appendSourceEntry(entries, target, record, moves, delays[record.Nonce])
		}
	}
	copied, err := s.copyClosures(ctx, target, roots)
	if err != nil || isCorrupt { // the replay of a corrupt record may accept other entries than its server did
		return err
	}
	return replayEntries(ctx, target, entries, copied, isSelected)
}

// appendLossMarker appends marker to entries, unless it already follows their last move.
func appendLossMarker(entries []sourceEntry, marker string) []sourceEntry {
	for index := len(entries) - 1; index >= 0 && len(entries[index].moves) == 0; index-- {
		if entries[index].author == marker {
			return entries
		}
	}
	return append(entries, sourceEntry{author: marker})
}

// appendSourceEntry appends the accepted record, which makes moves, to the entries that target is to replay.
// maxDelay is from remote.Server.ReadDelays.
func appendSourceEntry(entries []sourceEntry, target *replica, record *lengthlog.Record, moves []sourceMove, maxDelay int64,
) []sourceEntry {
	switch {
	case record.Author == replacementAuthor && target.server.IsStale() && target.hasIntactPeer():
		return append(entries, sourceEntry{replacementAuthor, moves}) // as planDivergedHead would
	case record.Author == replacementAuthor || record.Author == lossAuthor:
		// Only these moves are no fast-forwards. The target does not get the heads that they discard.
		isMoved := map[string]bool{}
		for _, move := range moves {
			isMoved[move.Name] = true
		}
		return slices.DeleteFunc(entries, func(earlier sourceEntry) bool {
			return slices.ContainsFunc(earlier.moves, func(move sourceMove) bool { return isMoved[move.Name] })
		})
	}
	origin := remote.GetOrigin(record)
	origin.MaxDelay = max(origin.MaxDelay, maxDelay)
	if target.peer.wasStale && !origin.HasComparedServers() {
		origin.Flags |= remote.FlagCatchUp // the push may have followed the loss
	}
	return append(entries, sourceEntry{origin.FormatReplayAuthor(), moves})
}

// replayEntries repeats on target each of entries that it can apply as a whole, so that the refs of one push move
// together (promise 2). restoreHeads moves the refs of the others.
func replayEntries(ctx context.Context, target *replica, entries []sourceEntry, copied copyResult,
	isSelected map[string]bool,
) error {
	for range maxRaceCount {
		plan := newRefPlan(target, lengthlog.CopyAuthor)
		getClosureSlice := func(move sourceMove) *closureSlice { return copied.closureSlices[remote.GetCommitID(move.Commit)] }
		isApplied := func(move sourceMove) bool { return plan.getHead(move.Name) == move.Commit }
		isBlocked := func(move sourceMove) bool {
			return !isSelected[move.Name] || plan.getHead(move.Name) != move.previous || getClosureSlice(move) == nil
		}
		for _, entry := range entries {
			pending := slices.DeleteFunc(slices.Clone(entry.moves), isApplied)
			if slices.ContainsFunc(pending, isBlocked) || (len(pending) == 0 && len(entry.moves) > 0) {
				continue
			}
			plan.beginEntry(entry.author)
			for _, move := range pending {
				plan.moveRef(move.Head, getClosureSlice(move))
			}
		}
		if isDone, err := plan.commitUpdates(ctx); err != nil || isDone {
			return err
		}
	}
	return nil
}
