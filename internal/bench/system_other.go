//go:build !unix

package bench

import "os"

// Sending a nil signal fails, which is the required result on systems that cannot pause a process.
var pauseSignal, resumeSignal os.Signal

// SyncDisks does nothing on this system.
func SyncDisks() {}
