// Package local implements the transport operations on a directory of the local file system.
// bkv-fileserver serves a directory through it.
//
// No path leaves the directory, not even through a symbolic link. Several processes may use the
// same directory. System calls are not interruptible, so a context is only checked on entry.
package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
	"github.com/cuvela/bkv/internal/vfs"
)

// Transport is a local directory. It is safe for concurrent use.
type Transport struct {
	directory string
	onReceive func(byteCount int)
	syncer    syncer
	entries   entryCache
	root      atomic.Pointer[openRoot]
}

// openRoot is the root directory, with what identifies it.
type openRoot struct {
	*os.Root
	info fs.FileInfo
	// fileSystemErr is why the directory must not be written, if it must not.
	fileSystemErr error
}

var _ transport.Transport = (*Transport)(nil)

// New returns a transport for directory, which need not exist yet: Mkdir(".") creates it.
func New(directory string, options transport.Options) *Transport {
	t := &Transport{directory: filepath.Clean(directory), onReceive: options.OnReceive}
	t.syncer.fsync, t.syncer.semaphore, t.syncer.queues = (*os.File).Sync, make(chan struct{}, maxConcurrentSyncs), map[string][]*syncQueue{}
	t.syncer.bulkSemaphore = make(chan struct{}, maxBulkSyncs)
	if t.onReceive == nil {
		t.onReceive = func(int) {}
	}
	return t
}

// getRoot reopens the root if its path names another directory now, as after a restore or a mount.
// Operations may still be using the old one, so its finalizer closes it.
func (t *Transport) getRoot() (*openRoot, error) {
	if current := t.root.Load(); current != nil {
		if info, err := os.Stat(t.directory); err == nil && os.SameFile(info, current.info) {
			return current, nil
		}
	}
	root, err := os.OpenRoot(t.directory)
	if err != nil {
		return nil, err
	}
	opened := &openRoot{Root: root, fileSystemErr: CheckFileSystem(t.directory)}
	if opened.info, err = root.Stat("."); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	t.root.Store(opened)
	return opened, nil
}

// runInRoot validates name, runs action on the root directory and classifies its error.
func (t *Transport) runInRoot(ctx context.Context, operation, name string, action func(*openRoot) error) error {
	if err := errors.Join(ctx.Err(), remotepath.Validate(name)); err != nil {
		return err
	}
	defer t.onReceive(0)
	root, err := t.getRoot()
	if err == nil {
		err = action(root)
	}
	return classifyError(operation, name, err)
}

// classifyError maps a file system error to the error classes of package transport.
func classifyError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	var errno syscall.Errno
	var pathError *fs.PathError
	var class error
	switch {
	case errors.Is(err, ErrSyncFailed), errors.Is(err, fs.ErrClosed):
	case isDiskFull(err):
		class, err = transport.ErrNoSpace, fmt.Errorf("%w; free space on the server, or raise the quota", err)
	case operation == "read" && vfs.IsMediaError(err):
		class = transport.ErrUnreadable
	case errors.Is(err, syscall.ENOTDIR):
		class = fs.ErrNotExist
	case errors.Is(err, fs.ErrPermission):
		class = transport.ErrRejected
	case errors.As(err, &errno):
		switch errno {
		case syscall.EISDIR, syscall.EINVAL, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EROFS, syscall.EFBIG, syscall.ENXIO:
			class = transport.ErrRejected
		}
	case errors.As(err, &pathError):
		// os.Root reports a path that leaves the root with an unexported error.
		class = transport.ErrRejected
	}
	if class == nil {
		return fmt.Errorf("%s %q: %w", operation, name, err)
	}
	return failure.Errorf(class, "%s %q: %w", operation, name, err)
}

// openRegularFile opens name, and fails unless it is a regular file.
func openRegularFile(root *os.Root, name string, flags int) (*os.File, fs.FileInfo, error) {
	file, err := root.OpenFile(name, flags|nonblockingFlag, 0o666)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = failure.Errorf(transport.ErrRejected, "not a regular file")
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, info, nil
}

func readDirectory(root *os.Root, name string) ([]fs.FileInfo, error) {
	directory, err := root.OpenFile(name, os.O_RDONLY|nonblockingFlag, 0)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdir(-1)
}

func convertFileInfo(info fs.FileInfo) transport.FileInfo {
	converted := transport.FileInfo{Name: info.Name(), ModTime: info.ModTime(), IsDir: info.IsDir()}
	if !info.IsDir() {
		converted.Size = info.Size()
	}
	return converted
}

// List implements transport.Transport.
func (t *Transport) List(ctx context.Context, name string) ([]transport.FileInfo, error) {
	var entries []transport.FileInfo
	err := t.runInRoot(ctx, "list", name, func(root *openRoot) error {
		infos, err := readDirectory(root.Root, name)
		if err != nil {
			return err
		}
		entries = make([]transport.FileInfo, 0, len(infos))
		for _, info := range infos {
			if !remotepath.IsTemporary(info.Name()) || remotepath.ShowsTemporaryFiles(ctx) {
				entries = append(entries, convertFileInfo(info))
			}
		}
		return nil
	})
	return entries, err
}

// Stat implements transport.Transport.
func (t *Transport) Stat(ctx context.Context, name string) (transport.FileInfo, error) {
	var entry transport.FileInfo
	err := t.runInRoot(ctx, "stat", name, func(root *openRoot) error {
		info, err := root.Stat(name)
		if err == nil {
			entry = convertFileInfo(info)
		}
		return err
	})
	return entry, err
}

// Range is an open byte range of a file. The caller closes it.
type Range struct {
	*io.SectionReader
	io.Closer
}

// OpenRange opens the part of the range [offset, offset+length) that the file has now.
func (t *Transport) OpenRange(ctx context.Context, name string, offset, length int64) (Range, error) {
	if err := remotepath.ValidateRange(offset, length); err != nil {
		return Range{}, err
	}
	var opened Range
	err := t.runInRoot(ctx, "read", name, func(root *openRoot) error {
		file, info, err := openRegularFile(root.Root, name, os.O_RDONLY)
		if err == nil {
			opened = Range{io.NewSectionReader(file, offset, max(0, min(length, info.Size()-offset))), file}
		}
		return err
	})
	return opened, err
}

// Read implements transport.Transport.
func (t *Transport) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	opened, err := t.OpenRange(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	data := make([]byte, opened.Size())
	byteCount, err := opened.ReadAt(data, 0)
	t.onReceive(byteCount)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:byteCount], classifyError("read", name, err)
}

// Close implements transport.Transport. Operations in progress may fail.
func (t *Transport) Close() error {
	if root := t.root.Swap(nil); root != nil {
		return root.Close()
	}
	return nil
}
