package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
)

// writeInRoot is runInRoot for an operation that modifies the directory.
func (t *Transport) writeInRoot(ctx context.Context, operation, name string, action func(*os.Root) error) error {
	return t.runInRoot(ctx, operation, name, func(root *openRoot) error {
		if name == "." {
			return failure.Errorf(transport.ErrRejected, "not permitted on the root directory")
		}
		if err := cmp.Or(root.fileSystemErr, t.syncer.getFailure()); err != nil {
			return err
		}
		return action(root.Root)
	})
}

// Append implements transport.Transport. After a failed fsync it still writes data, and then fails, so
// that the caller can leave a record of the failure for other processes.
func (t *Transport) Append(ctx context.Context, name string, data []byte) error {
	return t.appendDespiteFailure(ctx, name, bytes.NewReader(data))
}

func (t *Transport) appendDespiteFailure(ctx context.Context, name string, content io.WriterTo) error {
	return t.runInRoot(ctx, "append", name, func(root *openRoot) error {
		if root.fileSystemErr != nil {
			return root.fileSystemErr
		}
		return t.appendContent(root.Root, name, content)
	})
}

// AppendFrom appends each piece as content writes it, and holds no lock meanwhile. If content
// fails, the pieces written so far remain. After a failed fsync it writes only to a file named transport.SyncFailureName.
func (t *Transport) AppendFrom(ctx context.Context, name string, content io.WriterTo) error {
	if filepath.Base(name) == transport.SyncFailureName {
		return t.appendDespiteFailure(ctx, name, content)
	}
	return t.writeInRoot(ctx, "append", name, func(root *os.Root) error { return t.appendContent(root, name, content) })
}

func (t *Transport) appendContent(root *os.Root, name string, content io.WriterTo) error {
	file, info, err := openRegularFile(root, name, os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	entry := t.entries.getFileEntry(name, info)
	size, err := content.WriteTo(file)
	if err != nil {
		return err
	}
	if entry.isDurable.Load() {
		return t.syncer.syncFile(name, file, info, size)
	}
	// The two syncs are independent, and a journaling file system commits them together.
	entryResult := make(chan error, 1)
	go func() { entryResult <- t.syncEntry(root, name, entry) }()
	return errors.Join(t.syncer.syncFile(name, file, info, size), <-entryResult)
}

// Replace implements transport.Transport.
func (t *Transport) Replace(ctx context.Context, name string, data []byte) error {
	return t.ReplaceFrom(ctx, name, bytes.NewReader(data))
}

// ReplaceFrom atomically sets a file to what content writes. If content fails, nothing changes.
func (t *Transport) ReplaceFrom(ctx context.Context, name string, content io.WriterTo) error {
	return t.writeInRoot(ctx, "replace", name, func(root *os.Root) error {
		temporaryName := remotepath.NewTemporary(name)
		file, info, err := openRegularFile(root, temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		if err != nil {
			return err
		}
		size, err := content.WriteTo(file)
		if err == nil {
			err = t.syncer.syncFile(temporaryName, file, info, size)
		}
		if err = errors.Join(err, file.Close()); err == nil {
			err = root.Rename(temporaryName, name)
		}
		if err != nil {
			_ = root.Remove(temporaryName) // A remaining temporary file is omitted from listings.
			if errors.Is(err, fs.ErrExist) {
				return failure.Errorf(transport.ErrRejected, "not a regular file")
			}
			return err
		}
		return t.syncEntry(root, name, t.entries.getFileEntry(name, info))
	})
}

// Mkdir implements transport.Transport.
func (t *Transport) Mkdir(ctx context.Context, name string) error {
	if name == "." {
		return t.createRoot(ctx)
	}
	return t.writeInRoot(ctx, "mkdir", name, func(root *os.Root) error {
		if err := root.Mkdir(name, 0o777); err != nil {
			return err
		}
		t.entries.removeEntry(name)
		return t.syncEntry(root, name, t.entries.getDirectoryEntry(name))
	})
}

func (t *Transport) createRoot(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	defer t.onReceive(0)
	// A remote holds every value, so it is as private as a new repository.
	mkdirErr := classifyError("mkdir", ".", os.Mkdir(t.directory, 0o700))
	if mkdirErr != nil && !errors.Is(mkdirErr, fs.ErrExist) {
		return mkdirErr
	}
	// Whoever created an existing directory may not have synced its entry. The parent may be on another
	// file system, so a failure says nothing about the files in the root.
	parent, err := os.Open(filepath.Dir(t.directory))
	if err == nil && runtime.GOOS != "windows" {
		err = t.syncer.fsync(parent)
	}
	_ = parent.Close()
	// A parent that is unreadable or read-only has no recent entry of this account.
	if err = classifyError("mkdir", ".", err); err == nil || mkdirErr != nil && errors.Is(err, transport.ErrRejected) {
		return mkdirErr
	}
	return err
}

// Truncate implements transport.Transport.
func (t *Transport) Truncate(ctx context.Context, name string, size int64) error {
	if err := remotepath.ValidateRange(0, size); err != nil {
		return err
	}
	return t.writeInRoot(ctx, "truncate", name, func(root *os.Root) error {
		file, info, err := openRegularFile(root, name, os.O_WRONLY)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := file.Truncate(size); err != nil {
			return err
		}
		return t.syncer.syncFile(name, file, info, 0)
	})
}

// Delete implements transport.Transport.
func (t *Transport) Delete(ctx context.Context, name string) error {
	return t.writeInRoot(ctx, "delete", name, func(root *os.Root) error {
		err := root.Remove(name)
		if errors.Is(err, fs.ErrExist) && removeTemporaryFiles(root, name) {
			err = root.Remove(name)
		}
		if err != nil {
			return err
		}
		t.entries.removeEntry(name)
		return t.syncParent(root, name)
	})
}

// syncParent makes the deletion of name durable. If its directory has been deleted as well, the
// nearest remaining ancestor is synced.
func (t *Transport) syncParent(root *os.Root, name string) error {
	for {
		name = path.Dir(name)
		if err := t.syncer.syncDirectory(root, name); name == "." || !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}

// removeTemporaryFiles empties a directory that contains only temporary files, and reports whether it did.
func removeTemporaryFiles(root *os.Root, directoryName string) bool {
	infos, err := readDirectory(root, directoryName)
	if err != nil {
		return false
	}
	for _, info := range infos {
		if !remotepath.IsTemporary(info.Name()) {
			return false
		}
	}
	for _, info := range infos {
		_ = root.Remove(path.Join(directoryName, info.Name())) // The caller's rmdir reports a failure.
	}
	return true
}
