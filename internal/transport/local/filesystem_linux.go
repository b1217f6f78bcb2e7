package local

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// getNetworkFileSystemType returns "" for a local file system.
func getNetworkFileSystemType(directory string) (string, error) {
	var status syscall.Statfs_t
	if err := syscall.Statfs(directory, &status); err != nil {
		return "", err
	}
	return getNetworkTypeName(uint32(status.Type)), nil
}

func getNetworkTypeName(magicNumber uint32) string {
	switch magicNumber {
	case unix.NFS_SUPER_MAGIC:
		return "NFS"
	case unix.SMB_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC:
		return "SMB"
	case unix.AFS_SUPER_MAGIC, unix.AFS_FS_MAGIC:
		return "AFS"
	case unix.CEPH_SUPER_MAGIC:
		return "CephFS"
	}
	return ""
}
