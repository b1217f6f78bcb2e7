//go:build !linux && !windows

package filetree

import "os"

// queryWriter has no answer, because this system has neither leases nor share modes.
func queryWriter(*os.File) (hasWriter, isKnown bool) { return false, false }
