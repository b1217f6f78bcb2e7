//go:build unix

package bench

import (
	"os"
	"syscall"
)

var (
	pauseSignal  os.Signal = syscall.SIGSTOP
	resumeSignal os.Signal = syscall.SIGCONT
)

// SyncDisks writes back all dirty pages, so that a timed phase does not pay for earlier writes.
func SyncDisks() { syscall.Sync() } //nolint:errcheck // Sync returns an error only on some systems.
