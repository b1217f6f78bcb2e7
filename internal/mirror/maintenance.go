package mirror

import (
	"context"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// busyUpkeepPeriod is the number of steps of upkeep of which one runs while a burst of pushes lasts.
const busyUpkeepPeriod = 16

// Maintain does the upkeep of every reachable server: a bounded step, or all of it if isComplete.
func (s *Session) Maintain(ctx context.Context, isComplete bool) error {
	if !isComplete && s.isLeftToLaterPush(ctx) {
		return context.Cause(ctx)
	}
	if err := s.load(ctx, lengthlog.Selection{}); err != nil {
		return err
	}
	return s.MaintainLoaded(ctx, isComplete)
}

// isLeftToLaterPush reports whether some server's record grows so fast that this step is not needed.
func (s *Session) isLeftToLaterPush(ctx context.Context) bool {
	var isLeft atomic.Bool
	s.clearErrors()
	s.runAll(ctx, func(ctx context.Context, m *member) error {
		isBusy, err := m.IsBusy(ctx)
		isLeft.CompareAndSwap(false, isBusy)
		return err
	})
	return isLeft.Load() && s.members[0].DrawDuration(busyUpkeepPeriod) != 0
}

// MaintainLoaded is Maintain on the servers that the previous operation could use.
func (s *Session) MaintainLoaded(ctx context.Context, isComplete bool) error {
	defer s.saveMemories()
	s.runAll(ctx, func(ctx context.Context, m *member) error { return m.Maintain(ctx, isComplete) })
	s.markLosses(ctx)
	switch count := len(s.listUsable()); {
	case count == 0:
		return s.getFailure(ctx)
	case count == len(s.members) || !isComplete:
		return nil
	}
	return failure.Errorf(failure.ErrPartial, "upkeep was done on one server only: %s", s.getFailure(ctx).Error())
}
