//go:build unix

package fileserver

import "syscall"

// getDescriptorLimit returns the number of files and sockets that this process may have open.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxDescriptorCount
	}
	return int(min(limit.Cur, maxDescriptorCount))
}
