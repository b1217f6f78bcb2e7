//go:build linux || darwin

package vfs

import "golang.org/x/sys/unix"

// ReadSpace returns the bytes that an ordinary user can still write to the file system of path, and its size. Both are 0 if unknown.
func ReadSpace(path string) (freeBytes, totalBytes int64) {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) != nil {
		return 0, 0
	}
	return int64(status.Bavail * uint64(status.Bsize)), int64(status.Blocks * uint64(status.Bsize))
}
