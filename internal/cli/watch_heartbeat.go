package cli

import (
	"cmp"
	"context"
	"strings"
	"time"
)

const (
	heartbeatInterval = time.Hour
	// heartbeatRetryFactor is the number of intervals after a failed heartbeat. A watcher without write access must not try after each sync.
	heartbeatRetryFactor = 10
	// heartbeatTimeout bounds the delay that a heartbeat adds to the next sync.
	heartbeatTimeout = 5 * time.Second
)

// heartbeat has the facts whose change is reported at once.
type heartbeat struct {
	branch   string
	exitCode int
	// jobFailure names the first unhealthy job and its state. It omits the details, which can differ in each run.
	jobFailure string
}

// sendHeartbeat follows a sync or a poll. It lets `remote status --branches` tell an idle lab from a stopped or failing one.
func (w *watcher) sendHeartbeat(ctx context.Context, branch string, syncErr error) {
	jobErr := w.service.GetJobError()
	next := heartbeat{branch: branch}
	if jobErr != nil {
		next.jobFailure, _, _ = strings.Cut(jobErr.Error(), ": ")
	}
	if syncErr != nil {
		next.exitCode = getExitCode(syncErr)
	}
	if w.isRejected || next.exitCode == exitUnreachable || (next == w.lastHeartbeat && time.Now().Before(w.nextHeartbeatTime)) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	delay := heartbeatInterval
	if err := w.repository.SendHeartbeat(ctx, w.options.Remote, branch, cmp.Or(syncErr, jobErr)); err != nil {
		w.logger.Debug("heartbeat failed", "error", err.Error())
		delay = min(heartbeatRetryFactor*w.interval, delay)
	}
	w.lastHeartbeat, w.nextHeartbeatTime = next, time.Now().Add(delay)
}
