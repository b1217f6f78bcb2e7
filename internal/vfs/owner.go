package vfs

import (
	"context"
	"fmt"
	"io/fs"
	"os"
)

// ProtectOwner returns fsys for use in directory. The result refuses each change with fs.ErrPermission if this process is
// root and another user owns directory, because that user could not write to the files that root creates.
// If a group shares directory, the result keeps new files writable by that group.
func ProtectOwner(fsys FS, directory string) FS {
	if ownerID, isForeign := findForeignOwner(directory); isForeign && fsys == OS {
		return readOnlyFS{fsys, fmt.Errorf("root does not write to another user's repository, %s; run the command as its owner, "+
			"as with `sudo -u '#%d' bkv ...`: %w", directory, ownerID, fs.ErrPermission)}
	}
	if fsys == OS {
		return groupFS{fsys, directory}
	}
	return fsys
}

// readOnlyFS returns err from each method that could change FS.
type readOnlyFS struct {
	FS
	err error
}

func (r readOnlyFS) OpenFile(path string, flag int) (File, error) {
	if flag != os.O_RDONLY {
		return nil, r.err
	}
	return r.FS.OpenFile(path, flag)
}

func (r readOnlyFS) Mkdir(string) error                           { return r.err }
func (readOnlyFS) RestrictDirectory(string)                       {}
func (r readOnlyFS) Rename(_, _ string) error                     { return r.err }
func (r readOnlyFS) Remove(string) error                          { return r.err }
func (r readOnlyFS) Lock(context.Context, string) (func(), error) { return nil, r.err }
func (r readOnlyFS) TryLock(string) (func(), error)               { return nil, r.err }
