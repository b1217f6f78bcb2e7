// Package maintenance runs the work that keeps a remote fast and whole: checkpoints, the object index,
// rollbacks and self-healing.
//
// The work is divided into bounded steps, which any client can run and which are safe to cancel at any
// point. A lease on a server keeps clients from running the same step, and a Runner cancels a step that
// competes with a transfer for the link.
package maintenance

import (
	"context"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// RunComplete writes a checkpoint, completes the object index and rolls back abandoned pushes. It ignores
// the lease.
func RunComplete(ctx context.Context, session *mirror.Session) error {
	if err := session.BeginMaintenance(ctx); err != nil {
		return err
	}
	return session.Maintain(ctx, remote.MaintenanceScope{IsComplete: true, MayWait: true})
}

// runStep runs one step, and reports whether another should follow at once.
func (r *Runner) runStep(ctx context.Context, session *mirror.Session, scope remote.MaintenanceScope,
) (hasMore bool, err error) {
	if err := session.BeginMaintenance(ctx); err != nil {
		return false, err
	}
	releaseLease, hasLease := session.AcquireLease(ctx)
	defer releaseLease()

	// Every push reads the record after the checkpoint, so a checkpoint does not wait for the lease.
	scope.OnlyCheckpoint = !hasLease
	err = session.Maintain(ctx, scope)
	if session.IsReadOnly() {
		return false, nil
	}
	if !hasLease {
		return false, err
	}

	// Self-healing belongs here: under the lease, and whether or not the servers are in service.
	return false, err
}
