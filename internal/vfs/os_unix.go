//go:build !windows

package vfs

import (
	"io/fs"
	"os"
	"syscall"
)

func statPath(path string) (fs.FileInfo, error) { return os.Stat(path) }

func renameFile(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// GetDescriptorLimit returns the number of files and sockets that this process can have open, up to
// maxDescriptorCount.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxDescriptorCount
	}
	return int(min(limit.Cur, maxDescriptorCount))
}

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
