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
