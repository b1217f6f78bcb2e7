package legacy

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lease"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
)

// LoadServers reads the state of every server. It fails if none is usable, unless a repair is due.
func LoadServers(ctx context.Context, session *mirror.Session) error {
	if err := session.Load(ctx, lengthlog.Selection{}); err != nil && !session.HasRepairableLoss() {
		return err
	}
	return context.Cause(ctx)
}

// maxRenewalDuration is many times the duration of a step, so only a stalled step lets its claim expire.
const maxRenewalDuration = 10 * time.Minute

// acquireLease acquires the maintenance lease on the first server, stale or not, that LoadServers reached.
func acquireLease(
	ctx context.Context, session *mirror.Session, releaseTimeout time.Duration,
) (release func(), isAcquired bool) {
	for index := range 2 {
		for _, m := range session.Members {
			if m.HasAnswered() && !m.GetFormat().IsZero() && m.GetFormat().Index == index {
				stepLease := lease.Lease{
					Session: session, Server: m, Name: "lease", Timeout: m.GetLockTimeout(), MaxRenewalDuration: maxRenewalDuration,
				}
				return stepLease.Acquire(ctx, releaseTimeout)
			}
		}
	}
	return func() {}, true
}

// MaintainServers is maintainServer on the servers that the previous operation could use.
func MaintainServers(ctx context.Context, session *mirror.Session, scope Scope) error {
	defer session.SaveStates()
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error { return maintainServer(ctx, m.Server, scope) })
	session.FlagLosses(ctx)
	// Every push and fetch reports an outage or a loss, so a step does not if it can do anything at all.
	isReported := func(m *mirror.Member) bool {
		isExpected := m.HasAnswered() || errors.Is(m.GetError(), failure.ErrUnreachable)
		return m.GetError() != nil && (scope.IsComplete || !isExpected)
	}
	switch hasFailure := slices.ContainsFunc(session.Members, isReported); {
	case len(session.ListUsable()) == 0 && (hasFailure || !session.HasRepairableLoss()):
		return session.GetFailure(ctx)
	case hasFailure:
		return failure.Errorf(failure.ErrPartial, "maintenance was done on one server only: %s", session.GetFailure(ctx).Error())
	}
	return nil
}

// isReadOnly reports whether a server has refused the last MaintainServers for lack of write access.
func isReadOnly(session *mirror.Session) bool {
	return slices.ContainsFunc(session.Members, func(m *mirror.Member) bool { return errors.Is(m.GetError(), errReadOnly) })
}
