package mirror

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// busyStepPeriod is the number of maintenance steps of which one runs while a burst of pushes lasts.
const busyStepPeriod = 16

// IsLeftToLaterPush reports whether some server's record grows so fast that this step is not needed.
func (s *Session) IsLeftToLaterPush(ctx context.Context) bool {
	var isLeft atomic.Bool
	s.clearErrors()
	s.runAll(ctx, func(ctx context.Context, m *member) error {
		isBusy, err := m.IsBusy(ctx)
		isLeft.CompareAndSwap(false, isBusy)
		return err
	})
	return isLeft.Load() && s.members[0].DrawDuration(busyStepPeriod) != 0
}

// BeginMaintenance reads the state of every server. It fails if none is usable, unless a repair is due.
func (s *Session) BeginMaintenance(ctx context.Context) error {
	if err := s.load(ctx, lengthlog.Selection{}); err != nil && !s.HasRepairableLoss() {
		return err
	}
	return context.Cause(ctx)
}

// AcquireLease is remote.Server.AcquireLease on the first server, stale or not, that BeginMaintenance reached.
func (s *Session) AcquireLease(ctx context.Context, releaseTimeout time.Duration) (release func(), isAcquired bool) {
	for index := range 2 {
		for _, m := range s.members {
			if m.hasAnswered() && !m.GetFormat().IsZero() && m.GetFormat().Index == index {
				return m.AcquireLease(ctx, releaseTimeout)
			}
		}
	}
	return func() {}, true
}

// Maintain is remote.Server.Maintain on the servers that the previous operation could use.
func (s *Session) Maintain(ctx context.Context, scope remote.MaintenanceScope) error {
	defer s.saveMemories()
	s.runAll(ctx, func(ctx context.Context, m *member) error { return m.Maintain(ctx, scope) })
	s.markLosses(ctx)
	// Every push and fetch reports an outage or a loss, so a step does not if it can do anything at all.
	isReported := func(m *member) bool {
		isExpected := m.hasAnswered() || errors.Is(m.getError(), failure.ErrUnreachable)
		return m.getError() != nil && (scope.IsComplete || !isExpected)
	}
	switch hasFailure := slices.ContainsFunc(s.members, isReported); {
	case len(s.listUsable()) == 0 && (hasFailure || !s.HasRepairableLoss()):
		return s.getFailure(ctx)
	case hasFailure:
		return failure.Errorf(failure.ErrPartial, "maintenance was done on one server only: %s", s.getFailure(ctx).Error())
	}
	return nil
}

// IsReadOnly reports whether a server has refused the last Maintain for lack of write access.
func (s *Session) IsReadOnly() bool {
	return slices.ContainsFunc(s.members, func(m *member) bool { return errors.Is(m.getError(), remote.ErrReadOnly) })
}
