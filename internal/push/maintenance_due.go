package push

import (
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// isMaintenanceDue reports whether this client should run a maintenance step. It is due for the push
// whose commit entry is the first to pass a multiple of the checkpoint interval, so under contention a
// few clients are chosen without any agreement. An uncontended push also replaces a chosen client that died,
// and a leader acts for the authors of offers, who are never chosen.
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

// countMissedSteps returns the number of earlier steps that have evidently not run, if a step is due. A
// burst of pushes skips steps on purpose, so under contention they count only if the checkpoint is old.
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
	// The first release does not use a server whose fence a killed repair has left incomplete.
	hasIncompleteFence := m.GetSummary().HasFormat1FenceMark() || m.IsStale()
	p.AddMaintenanceNeed(mirror.MaintenanceNeed{
		IsDue:       hasLagged || hasIncompleteFence || current.isMaintenanceDue(),
		MissedCount: current.countMissedSteps(),
		IsContended: current.concurrentCommitCount > 0 || current.status == serverRefused,
	})
}
