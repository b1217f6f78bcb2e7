package legacy

import (
	"cmp"
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/repair"
)

// FinishTransfer implements backend.Maintainer.
func (s *Session) FinishTransfer(ctx context.Context) backend.MaintenanceNeed {
	s.recordReplacedHeads(ctx)
	fetch.RecheckFindings(ctx, s.Servers)
	return s.Servers.TakeMaintenanceNeed()
}

// RunStep implements backend.Maintainer.
func (s *Session) RunStep(ctx context.Context, step backend.Step) (hasMore bool, err error) {
	if step.Kind == backend.StepComplete {
		return false, runCompleteStep(ctx, s.Servers, step)
	}
	if err := LoadServers(ctx, s.Servers); err != nil {
		return false, err
	}
	switch step.Kind {
	case backend.StepUrgent:
		return false, MaintainServers(ctx, s.Servers, Scope{OnlyCheckpoint: true})
	case backend.StepHealing:
		return runRepairStep(ctx, s.Servers, step)
	}
	return runBoundedStep(ctx, s.Servers, step)
}

func runRepairStep(ctx context.Context, session *mirror.Session, step backend.Step) (hasMore bool, err error) {
	tracked, err := step.ListTracked()
	if err != nil {
		return false, err
	}
	return repair.RunStep(ctx, session, tracked, step.Duration)
}

// runCompleteStep writes a checkpoint, completes the object index, rolls back abandoned pushes, and runs the
// repair step without a time limit. It ignores the lease.
func runCompleteStep(ctx context.Context, session *mirror.Session, step backend.Step) error {
	session.RequireReplayForTruncation()
	maintainServers := func() error {
		if err := LoadServers(ctx, session); err != nil {
			return err
		}
		return MaintainServers(ctx, session, Scope{IsComplete: true, MayWait: true})
	}
	err := maintainServers()
	if (err != nil && !session.HasRepairableLoss()) || isReadOnly(session) {
		return err
	}
	if _, repairErr := runRepairStep(ctx, session, step); repairErr != nil {
		return repairErr
	}
	if m := session.Members[0]; err == nil && len(session.Members) < m.GetFormat().Count {
		return session.NewPartialError(m, "maintenance was done on %s only: the URL of the other server was not given", m.URL)
	} else if err == nil {
		return nil
	}
	return maintainServers() // this includes a server that has returned to service
}

func runBoundedStep(ctx context.Context, session *mirror.Session, step backend.Step) (hasMore bool, err error) {
	scope := Scope{Duration: step.Duration, MayWait: step.MayWait}
	releaseLease, hasLease := acquireLease(step.LeaseContext, session, scope.Duration)
	defer releaseLease()
	if !hasLease && scope.MayWait {
		return false, nil
	}

	// No StepUrgent precedes an inline step, so that renews an overdue checkpoint even without the lease.
	scope.OnlyCheckpoint = !hasLease
	err = MaintainServers(ctx, session, scope)
	if isReadOnly(session) {
		return false, nil
	}
	if !hasLease || errors.Is(err, failure.ErrUnreachable) {
		return false, err
	}

	hasMore, repairErr := runRepairStep(ctx, session, step)
	return hasMore, cmp.Or(err, repairErr)
}
