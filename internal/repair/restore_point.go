package repair

import (
	"cmp"
	"context"
	"sort"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// A restore from a backup can remove a seal whose truncate or delete is still in transit. Entries that
// follow the restore may then commit slices in that pack, which the late request removes. So a repair
// copies all slices that were committed between the restore and its own epoch.

// findRestorePoint reports whether the peer positions on the other server show that r was restored from a backup. If
// so, offset is the last of those positions that r's length record still contains, so the restore lost nothing before
// it.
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
		if err != nil || keptCount < len(positions) {
			return offset, true, err
		}
		from = records[len(records)-1].After
	}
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
