package cli

import (
	"context"
	"sync"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// startBackgroundTasks runs the agent, the remote's maintenance and the jobs of watch.toml concurrently with the syncs, until
// stop is called.
func (w *watcher) startBackgroundTasks(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { w.runAgent(ctx) })
	tasks.Go(func() { w.runMaintenance(ctx) })
	tasks.Go(func() { w.service.Run(ctx) })
	return func() {
		cancel()
		tasks.Wait()
	}
}

// runAgent tries again at each interval, so that it takes over from another agent that has ended. The
// watcher's own syncs reuse their connections in any case.
func (w *watcher) runAgent(ctx context.Context) {
	options := w.newAgentOptions()
	if err := w.repository.RunAgent(ctx, options); err != nil {
		w.logger.Info("agent not started", "error", err.Error())
	}
	for reliable.Sleep(ctx, w.interval) == nil {
		_ = w.repository.RunAgent(ctx, options) // The first error has been logged.
	}
}

// newAgentOptions returns options that also notify w.reconnections.
func (w *watcher) newAgentOptions() bkv.AgentOptions {
	options := newAgentOptions(w.logger)
	logConnection := options.OnConnection
	options.OnConnection = func(server string, err error) {
		if logConnection(server, err); err == nil {
			select {
			case w.reconnections <- struct{}{}:
			default:
			}
		}
	}
	return options
}

func (w *watcher) runMaintenance(ctx context.Context) {
	logFailure := func(err error) { w.logger.Warn("upkeep failed", "error", err.Error()) }
	options := bkv.MaintenanceOptions{Remote: w.options.Remote, Mode: bkv.MaintenanceLoop, OnFailure: logFailure}
	if _, err := w.repository.PerformMaintenance(ctx, options); err != nil {
		logFailure(err)
	}
}
