package mirror

import (
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/remote"
)

// MaintenanceNeed says whether the operations of a session call for a maintenance step.
type MaintenanceNeed = backend.MaintenanceNeed

// AddMaintenanceNeed adds what an operation has found to the next result of TakeMaintenanceNeed.
func (s *Session) AddMaintenanceNeed(added MaintenanceNeed) {
	need := s.maintenanceNeed
	need.IsDue = need.IsDue || added.IsDue
	need.MissedCount = max(need.MissedCount, added.MissedCount)
	need.IsContended = need.IsContended || added.IsContended
}

// TakeMaintenanceNeed returns and resets the need that has accumulated since the last call. IsDue is false unless
// AllowMaintenance has been called, as every push does, so a session that has only read starts no maintenance.
func (s *Session) TakeMaintenanceNeed() MaintenanceNeed {
	need := *s.maintenanceNeed
	*s.maintenanceNeed = MaintenanceNeed{}
	need.IsDue = s.mayMaintain && (need.IsDue || s.HasRepairableLoss())
	return need
}

// AllowMaintenance lets the session start maintenance although it has not pushed. A sync needs that, as it
// ends before its push if both servers are stale.
func (s *Session) AllowMaintenance() { s.mayMaintain = true }

// HasAnswered reports whether m is usable, or fails only because it has lost data.
func (m *Member) HasAnswered() bool {
	var loss *remote.LossError
	return m.GetError() == nil || errors.As(m.GetError(), &loss)
}

// HasRepairableLoss reports whether a server has lost data, and maintenance can restore it from the
// other. An empty directory may be an unmounted volume, so it needs an administrator.
func (s *Session) HasRepairableLoss() bool {
	isUnavailable := func(m *Member) bool { return !m.HasAnswered() || remote.IsEmptyDirectory(m.GetError()) }
	return len(s.Members) == 2 && len(s.ListUsable()) < 2 && !slices.ContainsFunc(s.Members, isUnavailable)
}
