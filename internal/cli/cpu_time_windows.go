package cli

import "time"

// hasUsedCPUTime is always true, as the CPU time is not measured on Windows.
func hasUsedCPUTime(time.Duration) bool { return true }
