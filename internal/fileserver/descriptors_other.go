//go:build !unix

package fileserver

// getDescriptorLimit returns the number of files and sockets that this process may have open.
func getDescriptorLimit() int { return maxDescriptorCount }
