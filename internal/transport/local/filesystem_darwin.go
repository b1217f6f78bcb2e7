package local

import "golang.org/x/sys/unix"

// getNetworkFileSystemType returns "" for a local file system.
func getNetworkFileSystemType(directory string) (string, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil || status.Flags&unix.MNT_LOCAL != 0 {
		return "", err
	}
	return unix.ByteSliceToString(status.Fstypename[:]), nil
}
