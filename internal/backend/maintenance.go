package backend

import (
	"context"
	"time"
)

// Maintainer does the work that keeps a remote fast and whole: indexes, rollbacks, healing and scrubbing. The caller decides
// when, and runs one step at a time for each clone. A step is safe beside any operation of any client, and may be cancelled at
// any point.
type Maintainer interface {
	// FinishTransfer follows the last operation of an exclusive session. It deletes the stored evidence of losses that have been
	// repaired, and reports whether the operations call for a step. Only a session that has pushed or synced does that.
	FinishTransfer(ctx context.Context) MaintenanceNeed
	// ReserveStep reports whether this client may open a session for a StepBounded, which it then must do at once. It is for a session on
	// the connections of the transfers. Of the clients that call it while nobody has the lease, one succeeds.
	ReserveStep(ctx context.Context) bool
	// RunStep reports whether another step should follow at once. Without write access it does nothing, and succeeds.
	RunStep(ctx context.Context, step Step) (hasMore bool, err error)
}

// MaintenanceNeed says whether the operations of a session call for a maintenance step.
type MaintenanceNeed struct {
	IsDue bool
	// MissedCount is the number of steps that were due earlier, for any client, and have not run.
	MissedCount int64
}

// StepKind selects the work of a step.
type StepKind int

// The kinds of steps.
const (
	// StepBounded does some of all the work, unless another client holds the remote's lease. It does not fail because one
	// server of a pair is unreachable, since every transfer reports that.
	StepBounded StepKind = iota
	// StepHealing only copies what a server lacks. It ignores the lease.
	StepHealing
	// StepComplete does all the work without a time limit, and ignores the lease. It fails with failure.ErrPartial unless it has
	// used every server.
	StepComplete
)

// Step is the argument of Maintainer.RunStep.
type Step struct {
	Kind StepKind
	// Duration is about how long each part of a StepBounded or StepHealing may use the link.
	Duration time.Duration
	// MayWait is set if no user waits for the step, which may then wait for the lock timeout.
	MayWait bool
	// SeriesStart is the time, on the monotonic clock, at which the series of this step began. It is zero outside a series.
	SeriesStart time.Time
	// LeaseContext is that of the lease's requests. Unlike the step's context, it does not end when the step yields to a transfer.
	LeaseContext context.Context
	// KeptLease, if not nil, gets the lease from a step that has more to copy, or has yielded while it copied. The caller passes it to the
	// next step of the session, or releases it.
	KeptLease *KeptLease
	// ListTracked returns RepairRequest.Tracked.
	ListTracked func() ([]Head, error)
}

// KeptLease is the lease of a series of steps. The zero value has none.
type KeptLease struct {
	// URL is that of the server with the lease.
	URL     string
	release func()
}

// Keep stores the lease on the server at url, which release ends.
func (l *KeptLease) Keep(url string, release func()) { l.URL, l.release = url, release }

// Release ends the lease, if there is one.
func (l *KeptLease) Release() {
	if l.release != nil {
		l.release()
	}
	*l = KeptLease{}
}
