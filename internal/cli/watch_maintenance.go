package cli

import (
	"context"
	"sync"
)

// startMaintenance runs the remote's maintenance concurrently with the syncs, until stop is called.
func (w *watcher) startMaintenance(ctx context.Context) (stop func()) {
	logFailure := func(err error) { w.logger.Warn("upkeep failed", "error", err.Error()) }
	ctx, cancel := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		if err := w.repository.RunMaintenance(ctx, w.options.Remote, logFailure); err != nil {
			logFailure(err)
		}
	})
	return func() {
		cancel()
		loop.Wait()
	}
}
