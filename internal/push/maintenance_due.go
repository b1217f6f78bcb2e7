package push

import (
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// maxStepDelay is the time after its push within which a selected client has normally written a checkpoint.
const maxStepDelay = 10 * time.Second

// isMaintenanceDue reports whether this client should run a maintenance step. A step is due for the push whose commit
// entry on the first server crosses a multiple of the checkpoint interval, which selects one client without
// coordination. Once the checkpoint lags by 1.25 intervals, it is also due for a merge leader, since the author of an
// offer is never selected, and for an uncontended push if the selected client seems to have died.
func (p *serverPush) isMaintenanceDue(isFirstServer bool) bool {
	s := p.server
	interval := s.GetSizes().CheckpointInterval
	if !p.hasCommitted {
		return false
	}
	isSelected, isOtherClientSelected := false, false
	previousEnd := s.GetBaseOffset()
	for _, record := range s.GetRecords() {
		if record.Kind != lengthlog.KindCommit {
			continue
		}
		if record.End/interval != previousEnd/interval {
			isSelected = isSelected || (isFirstServer && remote.IsSamePush(record.Push, p.id))
			isOtherClientSelected = p.isRecentEntryOfOtherClient(record.Entry)
		}
		previousEnd = record.End
	}
	actsForOthers := p.mode == Combined || (p.concurrentCommitCount == 0 && !isOtherClientSelected)
	return isSelected || s.HasUndecidedPushes() || (actsForOthers && s.GetTailLength() > interval+interval/4)
}

// isRecentEntryOfOtherClient returns false if a clock is wrong, which costs a redundant step.
func (p *serverPush) isRecentEntryOfOtherClient(entry *lengthlog.Entry) bool {
	isOwnSlice := func(slice lengthlog.Slice) bool { return slices.Contains(p.server.State.ListPackIDs(), slice.Pack) }
	age := p.server.GetClientTime().Sub(time.Unix(entry.Time, 0))
	return age.Abs() < maxStepDelay && !slices.ContainsFunc(entry.Slices, isOwnSlice)
}

// countMissedSteps returns the checkpoint's lag in checkpoint intervals. A burst of pushes skips steps by design, so
// under contention the lag counts only if the first commit entry after the checkpoint is old.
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
	if isBurst {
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
	need := mirror.MaintenanceNeed{
		IsDue:       hasLagged || hasIncompleteFence,
		IsContended: current.concurrentCommitCount > 0 || current.status == serverRefused,
	}
	if current.isMaintenanceDue(m == p.ListUsable()[0]) {
		need.IsDue, need.MissedCount = true, current.countMissedSteps()
	}
	p.AddMaintenanceNeed(need)
}
