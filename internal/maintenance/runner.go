package maintenance

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/vfs"
)

const (
	// backgroundDuration and inlineDuration are about how long each part of a step may use the link.
	backgroundDuration = 20 * time.Second
	inlineDuration     = 3 * time.Second
	// maxSeriesDuration is the time after which RunSteps starts no further step.
	maxSeriesDuration = 10 * time.Minute

	// A step is cancelled once it has overlapped a transfer for minOverlap. Each cancellation in a series
	// doubles that, up to maxOverlap, so that frequent transfers do not starve maintenance.
	minOverlap           = 500 * time.Millisecond
	maxOverlap           = 8 * time.Second
	transferPollInterval = 100 * time.Millisecond
)

var errYielded = errors.New("maintenance has yielded the link to a transfer")

// Store is the part of the local repository that a Runner uses.
type Store interface {
	backend.Files
	TryLock(name string) (unlock func(), err error)
}

// Runner runs the steps for one remote of one repository. Across all processes, one step runs at a time.
type Runner struct {
	Store Store
	// TransferLock names the lock of Store that the remote's pushes and fetches hold.
	TransferLock string
	// RunSession calls run with a session that needs no lock.
	RunSession func(ctx context.Context, run func(context.Context, backend.Session) error) error
	// RunForegroundSession is RunSession on the connections of the transfers. Only RunReservedSteps needs it.
	RunForegroundSession func(ctx context.Context, run func(context.Context, backend.Session) error) error
	// ListTracked returns the heads that the repository has seen on the remote. It fails unless that still has urls.
	ListTracked func(urls []string) ([]backend.Head, error)

	// lease is guarded by the Runner's lock.
	lease backend.KeptLease
}

// getName returns the name of the Runner's lock and of its file.
func (r *Runner) getName() string { return "maintenance-" + r.TransferLock }

// ServeRequest is RunSteps for a request that RecordRequest has counted.
func (r *Runner) ServeRequest(ctx context.Context) error {
	defer r.recordServed(ctx)
	_, err := r.RunSteps(ctx)
	return err
}

// RunSteps runs a step, and further ones for up to maxSeriesDuration while work remains. It yields to
// transfers, and reports whether work still remains.
func (r *Runner) RunSteps(ctx context.Context) (hasMore bool, err error) {
	err = r.runExclusively(ctx, func(ctx context.Context, session backend.Session) error {
		defer r.lease.Release()
		step := backend.Step{Duration: backgroundDuration, MayWait: true, SeriesStart: time.Now(), KeptLease: &r.lease}
		hasMore, err = r.repeatStep(ctx, r.bindStep(ctx, session, step))
		return err
	})
	return hasMore, err
}

// RunReservedSteps is RunSteps for one of many long-running clients, which may all want a step at once. It opens no connection for
// the steps unless it is the one that may get the lease. It asks for that between two transfers, or else it would need a login too.
func (r *Runner) RunReservedSteps(ctx context.Context) (hasMore bool, err error) {
	if err := r.waitUntilIdle(ctx, time.Now().Add(maxSeriesDuration), maxSeriesDuration); err != nil {
		return false, err
	}
	isReserved := false
	if err := r.RunForegroundSession(ctx, func(ctx context.Context, session backend.Session) error {
		isReserved = session.ReserveStep(ctx)
		return nil
	}); err != nil || !isReserved {
		return false, err
	}
	return r.RunSteps(ctx)
}

// RunInline runs one short step, for a caller that waits for it.
func (r *Runner) RunInline(ctx context.Context) error {
	defer r.recordServed(ctx)
	return r.runExclusively(ctx, func(ctx context.Context, session backend.Session) error {
		_, err := r.runYielding(ctx, minOverlap, r.bindStep(ctx, session, backend.Step{Duration: inlineDuration}))
		return failure.Ignore(err, errYielded)
	})
}

// RunComplete does all the work in session, without a time limit.
func (r *Runner) RunComplete(ctx context.Context, session backend.Session) error {
	_, err := r.bindStep(ctx, session, backend.Step{Kind: backend.StepComplete, MayWait: true})(ctx)
	return err
}

// bindStep returns the function that runs step in session.
func (r *Runner) bindStep(leaseContext context.Context, session backend.Session, step backend.Step) stepFunc {
	step.LeaseContext = leaseContext
	step.ListTracked = func() ([]backend.Head, error) { return r.ListTracked(session.GetURLs()) }
	return func(ctx context.Context) (bool, error) { return session.RunStep(ctx, step) }
}

// runExclusively calls run with a new session, unless the Runner's lock is held.
func (r *Runner) runExclusively(ctx context.Context, run func(context.Context, backend.Session) error) error {
	unlock, err := r.Store.TryLock(r.getName())
	if errors.Is(err, vfs.ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	err = r.RunSession(ctx, run)
	return cmp.Or(context.Cause(ctx), err)
}

// A stepFunc runs one step, and reports whether another should follow at once.
type stepFunc func(context.Context) (hasMore bool, err error)

func (r *Runner) repeatStep(ctx context.Context, step stepFunc) (hasMore bool, err error) {
	deadline, overlap := time.Now().Add(maxSeriesDuration), minOverlap
	for {
		hasMore, err = r.runYielding(ctx, overlap, step)
		if errors.Is(err, errYielded) {
			hasMore, err = true, r.waitUntilIdle(ctx, deadline, maxOverlap-overlap)
			overlap = min(2*overlap, maxOverlap)
		}
		if !hasMore || ctx.Err() != nil || !time.Now().Before(deadline) {
			return hasMore, err
		}
	}
}

// runYielding runs step, and cancels it with errYielded once a transfer has run for overlap.
func (r *Runner) runYielding(ctx context.Context, overlap time.Duration, step stepFunc) (hasMore bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	monitor.Go(func() {
		for lastIdleTime := time.Now(); reliable.Sleep(ctx, transferPollInterval) == nil; {
			if !r.isTransferRunning() {
				lastIdleTime = time.Now()
			} else if time.Since(lastIdleTime) >= overlap {
				cancel(errYielded)
			}
		}
	})
	hasMore, err = step(ctx)
	if ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	return hasMore, err
}

// waitUntilIdle returns once no transfer is running, or at deadline. It releases the remote's lease after keptDuration: a transfer that
// outlasts maxOverlap cancels every step, so a client with an idle link does the work sooner.
func (r *Runner) waitUntilIdle(ctx context.Context, deadline time.Time, keptDuration time.Duration) error {
	for start := time.Now(); r.isTransferRunning() && time.Now().Before(deadline); {
		if time.Since(start) >= keptDuration {
			r.lease.Release()
		}
		if err := reliable.Sleep(ctx, transferPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (r *Runner) isTransferRunning() bool {
	unlock, err := r.Store.TryLock(r.TransferLock)
	if err == nil {
		unlock()
	}
	return errors.Is(err, vfs.ErrLocked)
}
