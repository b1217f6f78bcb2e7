package bkv

import (
	"context"

	"github.com/cuvela/bkv/internal/maintenance"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/tracking"
)

func (r *Repository) newMaintenanceRunner(remoteName string) *maintenance.Runner {
	return &maintenance.Runner{
		Store:        r.store,
		TransferLock: tracking.GetLockName(remoteName),
		OpenSession:  func() (*mirror.Session, error) { return r.openBackgroundSession(remoteName) },
		ListTracked: func() ([]remote.Head, error) {
			target, err := r.GetRemote(remoteName)
			if err != nil {
				return nil, err
			}
			return tracking.ListHeads(r.store, target.Name)
		},
	}
}

// scheduleMaintenance follows each transfer, and arranges for a step if one is due. A failure is only a
// warning, as it loses nothing.
func (r *Repository) scheduleMaintenance(ctx context.Context, remoteName string, need mirror.MaintenanceNeed) {
	runner, options := r.newMaintenanceRunner(remoteName), r.options.Remote
	if message := runner.TakeFailure(); message != "" {
		options.warn("background maintenance has failed, and will be repeated: " + message)
	}
	if !need.IsDue || ctx.Err() != nil {
		return
	}
	delay := maintenance.GetDelay(need)
	if r.scheduler.NotifyLoop(remoteName, delay) {
		return
	}
	reportFailure := func(ctx context.Context, err error) {
		if err != nil && ctx.Err() == nil {
			options.warn("maintenance is left to a later push: " + err.Error())
		}
	}
	switch {
	case runner.RecordRequest(need.MissedCount):
		// A container, a oneshot unit or Close ends a background step together with its command.
		reportFailure(ctx, runner.RunInline(ctx))
	case options.StartUpkeep != nil:
		reportFailure(ctx, options.StartUpkeep(r.directory, remoteName, delay))
	default:
		r.scheduler.StartTask(delay, func(ctx context.Context) {
			_, err := runner.RunSteps(ctx)
			reportFailure(ctx, err)
		})
	}
}

// MaintainStep runs a bounded step of a remote's maintenance, and further steps for up to ten minutes
// while a server lacks data. It leaves out what another client is doing, and yields the link to this
// repository's transfers, which arrange for it by themselves. The next transfer also warns of its error.
func (r *Repository) MaintainStep(ctx context.Context, remoteName string) error {
	target, err := r.GetRemote(remoteName)
	if err != nil {
		return err
	}
	runner := r.newMaintenanceRunner(target.Name)
	_, err = runner.RunSteps(ctx)
	if err != nil && ctx.Err() == nil {
		runner.RecordFailure(err)
	}
	return err
}

// RunMaintenance runs a remote's maintenance steps until ctx is done: when a transfer of r makes one due,
// soon after the call, and then about hourly. A long-running program calls it in a goroutine. Meanwhile
// the transfers of r neither call StartUpkeep nor run a step themselves. onFailure, if not nil, receives
// the error of each failed step. RunMaintenance itself fails only if the remote is unknown.
func (r *Repository) RunMaintenance(ctx context.Context, remoteName string, onFailure func(error)) error {
	target, err := r.GetRemote(remoteName)
	if err != nil {
		return err
	}
	runner := r.newMaintenanceRunner(target.Name)
	r.scheduler.RunLoop(ctx, target.Name, func() bool {
		hasMore, err := runner.RunSteps(ctx)
		if err != nil && ctx.Err() == nil && onFailure != nil {
			onFailure(err)
		}
		return hasMore
	})
	return nil
}

// Maintain does all maintenance at once. Locally it merges the object index, and rebuilds it if it is
// damaged. On the named remote, or on every remote if remoteName is empty, it writes a checkpoint,
// completes and merges the object index, rolls back abandoned pushes, and gives each server of a pair what
// it lacks or has lost.
func (r *Repository) Maintain(ctx context.Context, remoteName string) (counters TransferCounters, err error) {
	remotes, err := r.ListRemotes()
	if remoteName != "" {
		remotes = make([]Remote, 1)
		remotes[0], err = r.GetRemote(remoteName)
	}
	if err != nil {
		return counters, err
	}
	if _, err := r.store.Maintain(ctx); err != nil {
		return counters, err
	}
	r.objects.IndexRefs(ctx)
	for _, target := range remotes {
		session, err := r.openBackgroundSession(target.Name)
		if err != nil {
			return counters, err
		}
		err = r.newMaintenanceRunner(target.Name).RunComplete(ctx, session)
		counters.Add(session.GetCounters())
		if session.Close(); err != nil {
			return counters, err
		}
	}
	return counters, nil
}
