//go:build !linux && !darwin && !windows

package vfs

// ReadSpace returns zeros, which mean that the free space is unknown.
func ReadSpace(string) (freeBytes, totalBytes int64) { return 0, 0 }
