package push

import (
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// isMaintenanceDue reports whether this client should run a maintenance step. A step is due for the push whose commit
// entry first crosses a multiple of the checkpoint interval, which selects a few clients without coordination. Once the
// checkpoint lags by 1.25 intervals, it is also due for an uncontended push, since the selected client may have died,
// and for a merge leader, since the author of an offer is never selected.
func (p *serverPush) isMaintenanceDue() bool {
	s := p.server
	interval := s.GetSizes().CheckpointInterval
	if !p.hasCommitted {
		return false
	}
	actsForOthers := p.concurrentCommitCount == 0 || p.mode == Combined
	if s.HasUndecidedPushes() || (actsForOthers && s.GetTailLength() > interval+interval/4) {
		return true
	}
	previousEnd := s.GetBaseOffset()
	for _, record := range s.GetRecords() {
		if record.Kind != lengthlog.KindCommit {
			continue
		}
		if remote.IsSamePush(record.Push, p.id) && record.End/interval != previousEnd/interval {
			return true
		}
		previousEnd = record.End
	}
	return false
}

// countMissedSteps returns the checkpoint's lag in checkpoint intervals, or 0 if no step is due. A burst of pushes
// skips steps by design, so under contention the lag counts only if the first commit entry after the checkpoint is old.
func (p *serverPush) countMissedSteps() int64 {
	s := p.server
	records := s.GetRecords()
	tailLength := s.GetTailLength()
	for _, record := range records {
		// No step is due for the entries that save the progress of a long upload.
		if record.Kind == lengthlog.KindCommit && len(record.Updates) == 0 {
			tailLength -= record.After.Position.Offset - record.Start
		}
	}
	first := slices.IndexFunc(records, func(record lengthlog.Record) bool { return record.Kind == lengthlog.KindCommit })
	isBurst := p.concurrentCommitCount > 0 && (first < 0 || !s.IsOldEntry(&records[first]))
	if isBurst || !p.isMaintenanceDue() {
		return 0
	}
	return tailLength / s.GetSizes().CheckpointInterval
}

// recordMaintenanceNeed adds what the push has found on m to the session's mirror.MaintenanceNeed.
func (p *pairPush) recordMaintenanceNeed(m *mirror.Member) {
	current := p.attempts[m]
	// A server that lagged on a pushed ref has probably missed the pushes of other clients too.
	hasLagged := current.flags&remote.FlagCatchUp != 0 && p.IsEveryServerUsable()
	// Release 0.1 does not use a server on which a killed repair has left an incomplete fence.
	hasIncompleteFence := m.GetSummary().HasFormat1FenceMark() || m.IsStale()
	p.AddMaintenanceNeed(mirror.MaintenanceNeed{
		IsDue:       hasLagged || hasIncompleteFence || current.isMaintenanceDue(),
		MissedCount: current.countMissedSteps(),
		IsContended: current.concurrentCommitCount > 0 || current.status == serverRefused,
	})
}
