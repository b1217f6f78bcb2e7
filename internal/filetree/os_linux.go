package filetree

import (
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getChangeTime returns the status change time, which a writer cannot set back.
func getChangeTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
}

// syncableTypes are the file systems on which syncfs is as durable as an fsync of each file. On FUSE
// and SMB, for example, it does not reach the server's disk.
var syncableTypes = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.TMPFS_MAGIC,
}

// fileSystemSyncer syncs all files of one file system with one call. The zero value covers no file.
type fileSystemSyncer struct {
	// directory is opened before any write, because syncfs reports only the errors since then.
	directory *os.File
	status    syscall.Stat_t
}

func openFileSystemSyncer(path string) fileSystemSyncer {
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil || !slices.Contains(syncableTypes, uint32(fileSystem.Type)) {
		return fileSystemSyncer{}
	}
	var syncer fileSystemSyncer
	if syscall.Stat(path, &syncer.status) == nil {
		syncer.directory, _ = os.Open(path) // without it, each file is synced by itself
	}
	return syncer
}

// covers reports whether syncAll syncs the file that info describes.
func (s *fileSystemSyncer) covers(info fs.FileInfo) bool {
	return s.directory != nil && info.Sys().(*syscall.Stat_t).Dev == s.status.Dev
}

func (s *fileSystemSyncer) syncAll() error {
	if s.directory == nil {
		return nil
	}
	return os.NewSyscallError("syncfs", unix.Syncfs(int(s.directory.Fd())))
}

func (s *fileSystemSyncer) close() {
	if s.directory != nil {
		s.directory.Close()
	}
}
