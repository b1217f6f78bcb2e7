package bkv

import (
	"context"
	"log/slog"
	"slices"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/maintenance"
	"github.com/cuvela/bkv/internal/tracking"
)

// MaintenanceMode selects how much PerformMaintenance does.
type MaintenanceMode int

const (
	// MaintenanceFull does all maintenance at once. It also merges the local object index, and rebuilds it if
	// it is corrupt.
	MaintenanceFull MaintenanceMode = iota
	// MaintenanceStep runs one bounded step, and further steps for up to ten minutes while a server lacks data.
	// It skips work that another client is doing, and yields the link to this repository's transfers. The next
	// transfer repeats its error as a warning.
	MaintenanceStep
	// MaintenanceLoop runs steps until the context is done: soon after the call, whenever a transfer makes one
	// due, and about hourly. A long-running program runs it in a goroutine. Meanwhile the repository's transfers
	// neither call RemoteOptions.StartUpkeep nor run a step themselves. A failed step does not end the loop.
	MaintenanceLoop
)

// MaintenanceOptions configures PerformMaintenance. The zero value does all maintenance on every remote.
type MaintenanceOptions struct {
	// Remote names the remote. If it is empty, MaintenanceFull covers every remote, and the other modes the default one.
	Remote string
	Mode   MaintenanceMode
	// OnFailure, if not nil, receives the error of each failed step of a MaintenanceLoop.
	OnFailure func(error)
}

// PerformMaintenance completes and merges a remote's object indexes, rolls back abandoned
// pushes, and copies to each server of a pair what it lacks or has lost. Transfers schedule bounded steps of this
// work by themselves, so calling it is optional. Only MaintenanceFull returns counters.
func (r *Repository) PerformMaintenance(ctx context.Context, options MaintenanceOptions) (TransferCounters, error) {
	switch options.Mode {
	case MaintenanceFull:
		return r.remotes.runFullMaintenance(ctx, options.Remote)
	case MaintenanceStep:
		return TransferCounters{}, r.remotes.runMaintenanceSteps(ctx, options.Remote)
	case MaintenanceLoop:
		return TransferCounters{}, r.remotes.runMaintenanceLoop(ctx, options.Remote, options.OnFailure)
	}
	return TransferCounters{}, failure.Errorf(ErrInvalid,
		"MaintenanceOptions.Mode is %d; expected MaintenanceFull, MaintenanceStep or MaintenanceLoop", options.Mode)
}

// Maintain does all maintenance at once.
//
// Deprecated: Use [Repository.PerformMaintenance].
func (r *Repository) Maintain(ctx context.Context, remoteName string) (TransferCounters, error) {
	return r.remotes.runFullMaintenance(ctx, remoteName)
}

// MaintainStep runs the maintenance steps that are due.
//
// Deprecated: Use [Repository.PerformMaintenance] with [MaintenanceStep].
func (r *Repository) MaintainStep(ctx context.Context, remoteName string) error {
	return r.remotes.runMaintenanceSteps(ctx, remoteName)
}

// RunMaintenance runs maintenance steps until ctx is done.
//
// Deprecated: Use [Repository.PerformMaintenance] with [MaintenanceLoop].
func (r *Repository) RunMaintenance(ctx context.Context, remoteName string, onFailure func(error)) error {
	return r.remotes.runMaintenanceLoop(ctx, remoteName, onFailure)
}

func (r *remoteAccess) newMaintenanceRunner(remoteName string) *maintenance.Runner {
	return &maintenance.Runner{
		Store:        r.store,
		TransferLock: tracking.GetLockName(remoteName),
		RunSession: func(ctx context.Context, run sessionFunc) error {
			return r.runSession(ctx, remoteName, agent.Background, func(ctx context.Context, session backend.Session) error {
				slog.Debug("maintenance started")
				defer func() { slog.Debug("maintenance ended", "counters", session.GetCounters()) }()
				return run(ctx, session)
			})
		},
		RunForegroundSession: func(ctx context.Context, run sessionFunc) error {
			return r.runSession(ctx, remoteName, agent.Foreground, run)
		},
		ListTracked: func(urls []string) ([]backend.Head, error) {
			heads, err := tracking.ListHeads(r.store, remoteName)
			if err != nil {
				return nil, err
			}
			// A step holds no transfer lock, and must not restore heads of the new URLs at the earlier ones.
			target, err := r.getRemote(remoteName)
			if err == nil && !slices.Equal(target.URLs, urls) {
				err = failure.Errorf(ErrUnreachable, "the URLs of %s have changed during its maintenance", remoteName)
			}
			return heads, err
		},
	}
}

// scheduleMaintenance follows each transfer, and arranges for a step if one is due. A failure is only a
// warning, as it loses nothing.
func (r *remoteAccess) scheduleMaintenance(ctx context.Context, remoteName string, need backend.MaintenanceNeed) {
	runner, options := r.newMaintenanceRunner(remoteName), r.options.Remote
	if message := runner.TakeFailure(); message != "" {
		options.warn("background maintenance has failed, and will be repeated: " + message)
	}
	if !need.IsDue || ctx.Err() != nil || r.scheduler.NotifyLoop(remoteName) {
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
		reportFailure(ctx, options.StartUpkeep(r.directory, remoteName, 0))
	default:
		r.scheduler.StartTask(func(ctx context.Context) { reportFailure(ctx, runner.ServeRequest(ctx)) })
	}
}

func (r *remoteAccess) runMaintenanceSteps(ctx context.Context, remoteName string) error {
	target, err := r.getRemote(remoteName)
	if err != nil {
		return err
	}
	runner := r.newMaintenanceRunner(target.Name)
	err = runner.ServeRequest(ctx)
	if err != nil && ctx.Err() == nil {
		runner.RecordFailure(err)
	}
	return err
}

func (r *remoteAccess) runMaintenanceLoop(ctx context.Context, remoteName string, onFailure func(error)) error {
	target, err := r.getRemote(remoteName)
	if err != nil {
		return err
	}
	runner := r.newMaintenanceRunner(target.Name)
	r.scheduler.RunLoop(ctx, target.Name, func() bool {
		hasMore, err := runner.RunReservedSteps(ctx)
		if err != nil && ctx.Err() == nil && onFailure != nil {
			onFailure(err)
		}
		return hasMore
	})
	return nil
}

func (r *remoteAccess) runFullMaintenance(ctx context.Context, remoteName string) (counters TransferCounters, err error) {
	remotes, err := r.listRemotes()
	if remoteName != "" {
		remotes = make([]Remote, 1)
		remotes[0], err = r.getRemote(remoteName)
	}
	if err != nil {
		return counters, err
	}
	if _, err := r.store.Maintain(ctx); err != nil {
		return counters, err
	}
	r.objects.IndexRefs(ctx)
	for _, target := range remotes {
		err := r.runSession(ctx, target.Name, agent.Background, func(ctx context.Context, session backend.Session) error {
			defer func() { counters.Add(TransferCounters(session.GetCounters())) }()
			return r.newMaintenanceRunner(target.Name).RunComplete(ctx, session)
		})
		if err != nil {
			return counters, err
		}
	}
	return counters, nil
}
