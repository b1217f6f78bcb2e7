//go:build unix

package cli

import (
	"syscall"
	"time"
)

// hasUsedCPUTime reports whether this process has used at least duration of CPU time. It is true if that is unknown.
func hasUsedCPUTime(duration time.Duration) bool {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return err != nil || time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) >= duration
}
