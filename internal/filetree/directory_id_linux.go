package filetree

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// stableInodeTypes are the file systems whose inode numbers survive a remount. Those of FAT and FUSE, for example, may not.
var stableInodeTypes = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.NFS_SUPER_MAGIC,
}

// GetDirectoryID returns the ID of the directory at path, or zero if it has none.
func GetDirectoryID(path string) (id DirectoryID) {
	var status unix.Statx_t
	var fileSystem unix.Statfs_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status) != nil || unix.Statfs(path, &fileSystem) != nil {
		return id
	}
	if status.Mask&unix.STATX_BTIME != 0 {
		id.BirthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	if slices.Contains(stableInodeTypes, uint32(fileSystem.Type)) {
		id.Inode = status.Ino
	}
	if uint32(fileSystem.Type) == unix.BTRFS_SUPER_MAGIC {
		id.Subvolume = uint64(uint32(fileSystem.Fsid.Val[0]))<<32 | uint64(uint32(fileSystem.Fsid.Val[1]))
	}
	return id
}
