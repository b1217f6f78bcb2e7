//go:build unix

package vfs

import (
	"os"
	"syscall"
)

// findForeignOwner returns the owner of path, and whether that is another user while this process runs as root.
func findForeignOwner(path string) (ownerID uint32, isForeign bool) {
	if os.Geteuid() != 0 {
		return 0, false
	}
	info, err := os.Stat(path)
	if err != nil {
		return 0, false
	}
	ownerID = info.Sys().(*syscall.Stat_t).Uid
	return ownerID, ownerID != 0
}
