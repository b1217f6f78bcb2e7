package remote

import "github.com/cuvela/bkv/internal/lengthlog"

// DistrustLateSlices makes the graph treat as incomplete the slices that may have been committed between
// a restore and the next epoch, so that a repair copies them and links nothing to them. A seal that the
// restore lost may have permitted a truncate or delete of their packs, which can still land. The slices
// remain readable as a source. The result depends only on the two length records, so a resumed repair
// obtains it too. peer may be nil.
func (a *Audit) DistrustLateSlices(peer *Audit) {
	if peer == nil {
		return
	}
	var epochs []int64
	for index := range a.records {
		if record := &a.records[index]; record.Kind == lengthlog.KindEpoch && !record.Void {
			epochs = append(epochs, record.Epoch)
		}
	}
	a.graph.trustedOffsets, a.graph.isCurrent = map[int64]int64{}, false
	for index := 0; index+1 < len(epochs); index++ {
		if offset, hasMismatch := a.findTrustedOffset(peer, epochs[index], epochs[index+1]); hasMismatch {
			a.graph.trustedOffsets[epochs[index]] = offset
		}
	}
}

// findTrustedOffset compares the positions in [epoch, nextEpoch) that peer's entries quote with this
// server's record. It returns the highest matching offset that is quoted before the first mismatch.
func (a *Audit) findTrustedOffset(peer *Audit, epoch, nextEpoch int64) (offset int64, hasMismatch bool) {
	replay := &a.view.replay
	for index := range peer.records {
		quoted := peer.records[index].Peer
		if quoted.Offset == 0 || quoted.Epoch < epoch || quoted.Epoch >= nextEpoch {
			continue
		}
		if replay.GetSummaryAfter(replay.CountRecordsBefore(quoted.Offset)).Position.Hash != quoted.Hash {
			return offset, true
		}
		offset = max(offset, quoted.Offset)
	}
	return offset, false
}

// isSuspect reports whether record may have been appended between a restore and the next epoch.
func (g *sliceGraph) isSuspect(record *lengthlog.Record) bool {
	offset, found := g.trustedOffsets[record.Epoch]
	return found && record.End > offset
}
