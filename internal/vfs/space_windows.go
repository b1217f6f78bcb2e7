package vfs

import "golang.org/x/sys/windows"

// ReadSpace returns the bytes that this user can still write to the volume of the directory path, and its size. Both are 0 if unknown.
func ReadSpace(path string) (freeBytes, totalBytes int64) {
	var free, total uint64
	name, err := windows.UTF16PtrFromString(path)
	if err != nil || windows.GetDiskFreeSpaceEx(name, &free, &total, nil) != nil {
		return 0, 0
	}
	return int64(free), int64(total)
}
