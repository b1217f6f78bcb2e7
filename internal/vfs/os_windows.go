package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
)

// Files are opened and renamed through os.Root, which uses FILE_SHARE_DELETE and POSIX rename
// semantics. Without them, a file that another process has open could not be replaced.

func openFile(path string, flag int) (*os.File, error) {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(filepath.Base(path), flag, filePermissions)
}

func renameFile(oldPath, newPath string) error {
	root, err := os.OpenRoot(filepath.Dir(newPath))
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Rename(filepath.Base(oldPath), filepath.Base(newPath))
}

// statPath reads the file identity immediately. os.Stat defers that until os.SameFile is called,
// when path may name another file.
func statPath(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	if err == nil {
		os.SameFile(info, info)
	}
	return info, err
}

// syncDirectory does nothing: NTFS journals directory changes in order, and commits the journal
// when any file is synced.
func syncDirectory(string) error { return nil }

func (osFile) StartWriteback(_, _ int64) {}

// revalidateAttributes does nothing: only opening a file revalidates them on this system.
func (osFile) revalidateAttributes() {}

// GetDescriptorLimit returns maxDescriptorCount, as Windows allows millions of handles.
func GetDescriptorLimit() int { return maxDescriptorCount }

// findForeignOwner finds none, because Windows has no root user.
func findForeignOwner(string) (ownerID uint32, isForeign bool) { return 0, false }
