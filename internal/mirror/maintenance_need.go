package mirror

import (
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// MaintenanceNeed says whether the operations of a session call for a maintenance step.
type MaintenanceNeed struct {
	IsDue bool
	// MissedCount is the number of steps that were due earlier, for any client, and have not run.
	MissedCount int64
	// IsContended is set if other clients pushed at the same time.
	IsContended bool
}

// TakeMaintenanceNeed returns what the operations since the last call have found. A session that has only
// read starts no maintenance, so that clone, fetch and pull never write to a server.
func (s *Session) TakeMaintenanceNeed() MaintenanceNeed {
	need := s.maintenanceNeed
	s.maintenanceNeed = MaintenanceNeed{}
	need.IsDue = s.mayMaintain && (need.IsDue || s.HasRepairableLoss())
	return need
}

// AllowMaintenance lets the session start maintenance although it has not pushed. A sync needs that, as it
// ends before its push if both servers are stale.
func (s *Session) AllowMaintenance() { s.mayMaintain = true }

// hasAnswered reports whether m is usable, or fails only because it has lost data.
func (m *member) hasAnswered() bool {
	var loss *remote.LossError
	return m.getError() == nil || errors.As(m.getError(), &loss)
}

// HasRepairableLoss reports whether a server has lost data, and maintenance can restore it from the
// other. An empty directory may be an unmounted volume, so it needs an administrator.
func (s *Session) HasRepairableLoss() bool {
	isUnavailable := func(m *member) bool { return !m.hasAnswered() || remote.IsEmptyDirectory(m.getError()) }
	return len(s.members) == 2 && len(s.listUsable()) < 2 && !slices.ContainsFunc(s.members, isUnavailable)
}

// recordLag makes a step due if the servers differ on one of refs, and no push in progress explains that.
func (s *Session) recordLag(refs serverRefs) {
	if len(refs) < 2 {
		return
	}
	for m, ownRefs := range refs {
		peer := s.getPeer(m)
		for name, ref := range ownRefs {
			peerRef := refs[peer][name]
			if ref.Head == peerRef.Head {
				continue
			}
			isRecent, isSingleCopy := m.DescribePush(ref)
			isPeerRecent, _ := peer.DescribePush(peerRef)
			if isSingleCopy || (!isRecent && !isPeerRecent) {
				s.maintenanceNeed.IsDue = true
			}
		}
	}
}

// recordMaintenanceNeed adds what the push has found on m to the session's MaintenanceNeed.
func (p *pairPush) recordMaintenanceNeed(m *member) {
	current, need := p.attempts[m], &p.maintenanceNeed
	// A server that lagged on a pushed ref has probably missed the pushes of other clients too.
	hasLagged := current.Flags&remote.FlagCatchUp != 0 && p.isEveryServerUsable()
	// The first release does not use a server whose fence a killed repair has left incomplete.
	hasIncompleteFence := !m.GetSummary().Mark.IsZero()
	need.IsDue = need.IsDue || hasLagged || hasIncompleteFence || current.IsMaintenanceDue()
	need.MissedCount = max(need.MissedCount, current.CountMissedSteps())
	need.IsContended = need.IsContended || current.ForeignCommitCount > 0 || current.status == remote.Refused
}
