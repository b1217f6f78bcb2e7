package vfs

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// openFile avoids access time updates, each of which is a file system journal transaction.
// O_NONBLOCK saves package os four fcntl calls.
func openFile(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, flag|unix.O_NOATIME|unix.O_NONBLOCK, filePermissions)
	// O_NOATIME requires ownership of the file, and O_NONBLOCK fails while another process has a lease on it.
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EWOULDBLOCK) {
		return os.OpenFile(path, flag, filePermissions)
	}
	return file, err
}

func (f osFile) Sync() error {
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}

func (f osFile) StartWriteback(offset, length int64) {
	// A write error is reported by the next Sync.
	_ = unix.SyncFileRange(int(f.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}

// revalidateAttributes makes a network file system ask its server. FUSE, and NFS with the nocto option,
// do not do that when a file is opened.
func (f osFile) revalidateAttributes() {
	const flags = unix.AT_EMPTY_PATH | unix.AT_STATX_FORCE_SYNC
	// A kernel before 4.11 lacks the call. The caller's fstat reports any other error.
	_ = unix.Statx(int(f.Fd()), "", flags, unix.STATX_BASIC_STATS, new(unix.Statx_t))
}
