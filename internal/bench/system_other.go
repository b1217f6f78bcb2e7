//go:build !unix

package bench

import (
	"os"
	"os/exec"
)

// Sending a nil signal fails, which is the required result on systems that cannot pause a process.
var pauseSignal, resumeSignal os.Signal

// SetOwnSession does nothing on this system.
func SetOwnSession(command *exec.Cmd) *exec.Cmd { return command }

// SyncDisks does nothing on this system.
func SyncDisks() {}
