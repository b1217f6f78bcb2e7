//go:build !linux

package bench

import "time"

// startSSHDAccounting returns a function that gives 0, because this system has no /proc.
func startSSHDAccounting() (getCPUTime func() time.Duration, err error) {
	return func() time.Duration { return 0 }, nil
}

// KillDescendants does nothing on systems other than Linux.
func KillDescendants() {}
