package repair

import (
	"cmp"
	"context"
	"fmt"
	"sort"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// A restore from a backup can remove a seal whose truncate or delete is still in transit. Entries that
// follow the restore may then commit slices in that pack, which the late request removes. So a repair
// copies all slices that were committed between the restore and its own epoch.

// findRestorePoint reports whether the peer positions on the other server show that r was restored from a backup. If
// so, offset is the last of those positions that r's length record still contains, so the restore lost nothing before
// it. A refilled server has no such position, so the pushes that it has replayed count too.
func findRestorePoint(ctx context.Context, r *replica) (offset int64, wasRestored bool, err error) {
	if r.peer == nil {
		return 0, false, nil
	}
	cursor, err := readReplicationCursor(ctx, r)
	if err != nil {
		return 0, false, err
	}
	cursor = cmp.Or(cursor, &replicationCursor{})
	offset = cursor.Target.Offset
	// Ignore positions before minEpoch, the latest earlier epoch with commits. The repair that started it has checked
	// them.
	var minEpoch int64
	for _, pack := range r.tables.Packs {
		if pack.Epoch < r.summary.Position.Epoch {
			minEpoch = max(minEpoch, pack.Epoch)
		}
	}
	for from := cursor.Source; ; {
		records, err := r.peer.server.ReadRecordWindow(ctx, from, r.peer.summary.Position.Offset, closure.MaxWindowSize)
		if err != nil || len(records) == 0 {
			return 0, false, err
		}
		positions := listIncreasingPeerPositions(records, minEpoch, offset)
		keptCount := sort.Search(len(positions), func(index int) bool {
			isKept, readErr := r.server.HasPosition(ctx, positions[index])
			err = cmp.Or(err, readErr)
			return !isKept
		})
		if keptCount > 0 {
			offset = positions[keptCount-1].Offset
		}
		if err != nil {
			return 0, false, err
		}
		if keptCount < len(positions) {
			replayedEnd, err := findLastReplayedPush(ctx, r, from.Position, minEpoch)
			return max(offset, replayedEnd), true, err
		}
		from = records[len(records)-1].After
	}
}

// findLastReplayedPush returns the end of the last entry of r that the other server has replayed, after from, together
// with a position that r has lost. That replay preceded the restore. It ignores positions before minEpoch.
func findLastReplayedPush(ctx context.Context, r *replica, from lengthlog.Position, minEpoch int64) (offset int64, err error) {
	isReplayed, isKept := map[lengthlog.ID]bool{}, map[lengthlog.Position]bool{}
	err = r.peer.server.ScanRecords(ctx, from, r.peer.summary.Position.Offset, func(record *lengthlog.Record) (err error) {
		if !remote.GetOrigin(record).IsReplayed || record.Peer.Epoch < max(minEpoch, 1) {
			return nil
		}
		if _, isChecked := isKept[record.Peer]; !isChecked {
			isKept[record.Peer], err = r.server.HasPosition(ctx, record.Peer)
		}
		if !isKept[record.Peer] {
			isReplayed[getPushID(record)] = true
		}
		return err
	})
	if err != nil || len(isReplayed) == 0 {
		return 0, err
	}
	err = r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, func(record *lengthlog.Record) error {
		// A repair may have replayed the push since the restore, and a later copy of its entry may have been delayed.
		if id := getPushID(record); isReplayed[id] && !record.After.IsStale() {
			offset, isReplayed[id] = record.End, false
		}
		return nil
	})
	return offset, err
}

// getPushID returns an ID that a commit entry shares with its replayed entries.
func getPushID(record *lengthlog.Record) lengthlog.ID {
	origin := remote.GetOrigin(record)
	encoded := fmt.Appendf(nil, "%d %q", origin.Time, origin.Author)
	for _, update := range record.Updates {
		encoded = fmt.Appendf(encoded, " %q %s", update.Name, update.Head)
	}
	return lengthlog.ComputeDigest(encoded)
}

// listIncreasingPeerPositions returns the peer positions in records whose offsets are strictly increasing and above offset. It
// skips those of epochs before minEpoch.
func listIncreasingPeerPositions(records []lengthlog.Record, minEpoch, offset int64) (positions []lengthlog.Position) {
	for _, record := range records {
		if record.Peer.Epoch >= minEpoch && record.Peer.Offset > offset {
			positions = append(positions, record.Peer)
			offset = record.Peer.Offset
		}
	}
	return positions
}
