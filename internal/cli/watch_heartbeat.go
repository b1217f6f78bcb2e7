package cli

import (
	"context"
	"time"
)

const (
	heartbeatInterval = time.Hour
	// heartbeatTimeout bounds the delay that a heartbeat adds to the next sync.
	heartbeatTimeout = 5 * time.Second
)

// heartbeat has the facts whose change is reported at once.
type heartbeat struct {
	branch   string
	exitCode int
}

// sendHeartbeat follows a sync. It lets `remote status --branches` tell an idle lab from a stopped or failing one.
func (w *watcher) sendHeartbeat(ctx context.Context, branch string, syncErr error) {
	next := heartbeat{branch: branch}
	if syncErr != nil {
		next.exitCode = getExitCode(syncErr)
	}
	if w.isRejected || next.exitCode == exitUnreachable || (next == w.lastHeartbeat && time.Since(w.heartbeatTime) < heartbeatInterval) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	// A watcher without write access must not try again after each sync.
	if err := w.repository.SendHeartbeat(ctx, w.options.Remote, branch, syncErr); err != nil {
		w.logger.Debug("heartbeat failed", "error", err.Error())
	}
	w.lastHeartbeat, w.heartbeatTime = next, time.Now()
}
