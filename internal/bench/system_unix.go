//go:build unix

package bench

import (
	"os"
	"os/exec"
	"syscall"
)

var (
	pauseSignal  os.Signal = syscall.SIGSTOP
	resumeSignal os.Signal = syscall.SIGCONT
)

// SetOwnSession makes command start a session, as each login of sshd does. Linux may share the processors equally
// among sessions, and one session for hundreds of labs would then starve some of them for a second.
func SetOwnSession(command *exec.Cmd) *exec.Cmd {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return command
}

// SyncDisks writes back all dirty pages, so that a timed phase does not pay for earlier writes.
func SyncDisks() { syscall.Sync() } //nolint:errcheck // Sync returns an error only on some systems.
