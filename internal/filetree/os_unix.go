//go:build unix

package filetree

import (
	"io/fs"
	"os"
	"syscall"
)

// With these flags, an entry that became a pipe after it was listed does not block the import, and a
// file that became a symbolic link is not followed.
const (
	readOpenFlags      = os.O_RDONLY | syscall.O_NOFOLLOW | syscall.O_NONBLOCK
	syncOpenFlags      = readOpenFlags
	directoryOpenFlags = os.O_RDONLY | syscall.O_DIRECTORY
	// O_NONBLOCK has no effect on a new regular file, and saves package os four fcntl calls.
	createOpenFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL | syscall.O_NONBLOCK
)

// copyOwner gives file the group and the owner of info, as far as the process is permitted to.
func copyOwner(file *os.File, info fs.FileInfo) (hasSameGroup bool) {
	status := info.Sys().(*syscall.Stat_t)
	return file.Chown(int(status.Uid), int(status.Gid)) == nil || file.Chown(-1, int(status.Gid)) == nil
}

// shareWithGroup lets the group of the directory that info describes read file, if it can read that directory. With an
// inherited access control list, that mode would admit the list's users too.
func shareWithGroup(file *os.File, info fs.FileInfo) {
	if info.Mode()&0o050 == 0o050 && !HasAccessControlList(file.Name()) && file.Chown(-1, int(info.Sys().(*syscall.Stat_t).Gid)) == nil {
		_ = file.Chmod(ownerOnlyMode | 0o040) // fails on a file system without permissions
	}
}

func haveSameGroup(first, second fs.FileInfo) bool {
	firstStatus, isKnown := first.Sys().(*syscall.Stat_t) // a file of an fs.FS has no group
	return isKnown && firstStatus.Gid == getGroupID(second)
}

func getGroupID(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Gid }

// IsUnlinked reports whether the open file that info describes has no name left.
func IsUnlinked(info fs.FileInfo) bool {
	status, isKnown := info.Sys().(*syscall.Stat_t)
	return isKnown && status.Nlink == 0
}

func getInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
