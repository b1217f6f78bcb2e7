package vfs

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
)

// isGroupDirectory reports whether directory is setgid and group-writable.
func isGroupDirectory(directory string) bool {
	const sharedMode = fs.ModeSetgid | 0o020
	info, err := os.Stat(directory)
	return err == nil && info.Mode()&sharedMode == sharedMode
}

// groupFS gives the group the owner's access to each entry that it creates while directory is shared. One user's umask would
// otherwise deny the other users of a shared clone to write.
type groupFS struct {
	FS
	directory string
}

func (g groupFS) OpenFile(path string, flag int) (File, error) {
	if flag&os.O_CREATE != 0 {
		defer g.addGroupAccess(path)
	}
	return g.FS.OpenFile(path, flag)
}

func (g groupFS) Mkdir(path string) error {
	defer g.addGroupAccess(path)
	return g.FS.Mkdir(path)
}

func (g groupFS) Lock(ctx context.Context, path string) (func(), error) {
	defer g.addGroupAccess(path)
	return g.FS.Lock(ctx, path)
}

func (g groupFS) TryLock(path string) (func(), error) {
	defer g.addGroupAccess(path)
	return g.FS.TryLock(path)
}

func (g groupFS) addGroupAccess(path string) {
	if !isGroupDirectory(g.directory) {
		return
	}
	parent, err := os.OpenRoot(filepath.Dir(path)) // no symbolic link leads out of it
	if err != nil {
		return
	}
	defer parent.Close()
	if info, err := parent.Lstat(filepath.Base(path)); err == nil {
		if mode := info.Mode() | info.Mode()&0o700>>3; mode != info.Mode() {
			_ = parent.Chmod(info.Name(), mode) // fails if another user has created it
		}
	}
}
