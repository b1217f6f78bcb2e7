// Package maintenance runs the work that keeps a remote fast and whole: checkpoints, the object index,
// rollbacks and self-healing.
//
// The work is divided into bounded steps, which any client can run and which are safe to cancel at any
// point. A lease on a server keeps clients from running the same step, and a Runner cancels a step that
// competes with a transfer for the link.
package maintenance

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/repair"
)

// RunComplete writes a checkpoint, completes the object index, rolls back abandoned pushes, and runs the
// repair step without a time limit. It ignores the lease.
func (r *Runner) RunComplete(ctx context.Context, session *mirror.Session) error {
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
	if _, repairErr := r.runRepairStep(ctx, session, 0); repairErr != nil {
		return repairErr
	}
	if m := session.Members[0]; err == nil && len(session.Members) < m.GetFormat().Count {
		return session.NewPartialError(m, "maintenance was done on %s only: the URL of the other server was not given", m.URL)
	} else if err == nil {
		return nil
	}
	return maintainServers() // this includes a server that has returned to service
}

func (r *Runner) runRepairStep(ctx context.Context, session *mirror.Session, duration time.Duration,
) (hasMore bool, err error) {
	tracked, err := r.ListTracked()
	if err != nil {
		return false, err
	}
	return repair.RunStep(ctx, session, tracked, duration)
}

// runStep runs one step, and reports whether another should follow at once. Unlike ctx, leaseContext does not
// end when the step yields to a transfer.
func (r *Runner) runStep(ctx, leaseContext context.Context, session *mirror.Session, scope Scope,
) (hasMore bool, err error) {
	if err := LoadServers(ctx, session); err != nil {
		return false, err
	}
	releaseLease, hasLease := acquireLease(leaseContext, session, scope.Duration)
	defer releaseLease()
	if !hasLease && scope.MayWait {
		return false, nil
	}

	// No AdmitRequest precedes an inline step, so that renews an overdue checkpoint even without the lease.
	scope.OnlyCheckpoint = !hasLease
	err = MaintainServers(ctx, session, scope)
	if isReadOnly(session) {
		return false, nil
	}
	if !hasLease || errors.Is(err, failure.ErrUnreachable) {
		return false, err
	}

	hasMore, repairErr := r.runRepairStep(ctx, session, scope.Duration)
	return hasMore, cmp.Or(err, repairErr)
}
