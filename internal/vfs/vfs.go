// Package vfs is the file system interface of the local repository. OS is the real file system.
// Memory is a model of one, with process kills, power loss and fault injection.
//
// Errors match fs.ErrNotExist and fs.ErrExist where those of package os would.
package vfs

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
)

// FS is a file system. Implementations are safe for concurrent use.
//
// File contents are durable only after File.Sync, and directory entries only after SyncDirectory.
type FS interface {
	// OpenFile opens a file. flag combines os.O_RDONLY or os.O_RDWR with os.O_CREATE, os.O_EXCL and
	// os.O_TRUNC.
	OpenFile(path string, flag int) (File, error)
	// Stat describes a file or directory. A network file system may answer from a cache.
	Stat(path string) (Info, error)
	// Mkdir creates one directory.
	Mkdir(path string) error
	// RestrictDirectory denies other users all access to a directory, if the file system has permissions.
	RestrictDirectory(path string)
	// ListDirectory returns the sorted names in a directory.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes the entries of a directory durable.
	SyncDirectory(path string) error
	// Rename atomically replaces newPath with oldPath, which is in the same directory.
	Rename(oldPath, newPath string) error
	// Remove deletes a file or an empty directory. Open files and mappings stay valid.
	Remove(path string) error
	// Lock waits for the exclusive lock on path, an empty file that it creates if necessary. The
	// lock excludes every other caller, in any process, until unlock is called or the process exits.
	Lock(ctx context.Context, path string) (unlock func(), err error)
	// TryLock is like Lock, but returns ErrLocked instead of waiting.
	TryLock(path string) (unlock func(), err error)
	// TryLockName takes a named lock on directory itself, which no deletion of a file can end, or returns ErrLocked.
	// The lock excludes only the callers on this host, and with OS only on Linux.
	TryLockName(directory, name string) (unlock func(), err error)
}

// ErrLocked is returned by TryLock when another caller holds the lock.
var ErrLocked = errors.New("file is locked")

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Stat describes the file, and makes a network file system revalidate its cached attributes.
	Stat() (Info, error)
	Truncate(size int64) error
	// Sync makes the contents and size durable. After a failed Sync, the bytes written before it may
	// never become durable, even if a later Sync succeeds.
	Sync() error
	// StartWriteback hints that a byte range will be synced, so the device can start writing it.
	StartWriteback(offset, length int64)
	// Map maps the first length bytes read-only, until unmap is called; closing the file does not
	// end the mapping. The range must exist, and must be neither modified nor truncated meanwhile.
	Map(length int64) (data []byte, unmap func(), err error)
}

// Info describes a file or directory.
type Info struct {
	Size        int64
	IsDirectory bool
	identity    any // fs.FileInfo or *inode
}

// IsSameFile reports whether both describe one file. The result is reliable only while one of the
// two files is open, because identities of deleted files are reused.
func (i Info) IsSameFile(other Info) bool {
	first, isOS := i.identity.(fs.FileInfo)
	if second, ok := other.identity.(fs.FileInfo); isOS && ok {
		return os.SameFile(first, second)
	}
	return i.identity == other.identity
}

// IsMediaError reports whether err means that the device or the file system cannot return stored bytes.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// OpenCurrent opens path for reading. The file and its Info reflect every write that another host has
// synced, or has followed by a close.
func OpenCurrent(fsys FS, path string) (File, Info, error) {
	file, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, Info{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, Info{}, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// ReadFile returns the contents of the file at path.
func ReadFile(fsys FS, path string) ([]byte, error) {
	file, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadAll(file)
}

// ReadAll returns the contents of file.
func ReadAll(file File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return ReadRange(file, 0, info.Size)
}

// ReadRange returns length bytes at offset, or fewer if the file ends earlier.
func ReadRange(file io.ReaderAt, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	count, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:count], nil
}

// MapFile maps the whole file at path, under the conditions of File.Map.
func MapFile(fsys FS, path string) (data []byte, unmap func(), err error) {
	file, info, err := OpenCurrent(fsys, path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	return file.Map(info.Size)
}

// AccessMapping calls read, which uses mapped bytes. A page that cannot be loaded, as from a bad sector,
// then gives an error instead of ending the process.
func AccessMapping(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = syscall.EIO
		default:
			panic(cause)
		}
	}()
	return read()
}

// CreateFile creates or truncates the file at path, calls write on it and, if sync is set, syncs
// its contents. On failure it removes the file.
func CreateFile(fsys FS, path string, sync bool, write func(File) error) error {
	file, err := fsys.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if err = write(file); err == nil && sync {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = fsys.Remove(path) // The write error is the one to report.
	}
	return err
}

// WriteFile creates or truncates the file at path, writes data and, if sync is set, syncs it. On failure it removes the file.
func WriteFile(fsys FS, path string, data []byte, sync bool) error {
	return CreateFile(fsys, path, sync, func(file File) error {
		_, err := file.WriteAt(data, 0)
		return err
	})
}

// ReplaceFile atomically replaces the contents of path with data, through the file path+".tmp".
// Callers must serialize calls for one path. Unless durable is set, a power loss may leave the
// file old, missing or torn.
func ReplaceFile(fsys FS, path string, data []byte, durable bool) error {
	temporaryPath := path + ".tmp"
	if err := WriteFile(fsys, temporaryPath, data, durable); err != nil {
		return err
	}
	if err := fsys.Rename(temporaryPath, path); err != nil || !durable {
		return err
	}
	return fsys.SyncDirectory(filepath.Dir(path))
}

// MkdirAll creates path and its missing parents. If durable is set, it syncs the entry of path and
// of each parent that it creates.
func MkdirAll(fsys FS, path string, durable bool) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	err := fsys.Mkdir(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = MkdirAll(fsys, parent, durable); err == nil {
			err = fsys.Mkdir(path)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if !durable {
		return nil
	}
	return fsys.SyncDirectory(parent)
}

// RemoveAll deletes path and everything below it. A symbolic link is deleted, not followed.
func RemoveAll(fsys FS, path string) error {
	err := fsys.Remove(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if !errors.Is(err, fs.ErrExist) && !errors.Is(err, errDirectoryNotEmpty) {
		return err
	}
	names, err := fsys.ListDirectory(path)
	for _, name := range names {
		err = errors.Join(err, RemoveAll(fsys, filepath.Join(path, name)))
	}
	if err != nil {
		return err
	}
	return fsys.Remove(path)
}
