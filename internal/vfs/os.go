package vfs

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/edsrzf/mmap-go"
	"github.com/gofrs/flock"
)

// OS is the operating system's file system.
var OS FS = osFS{}

// The process umask restricts these permissions.
const (
	filePermissions      = 0o666
	directoryPermissions = 0o777
)

// maxDescriptorCount is more file descriptors than bkv has a use for.
const maxDescriptorCount = 1 << 16

type osFS struct{}

func (osFS) OpenFile(path string, flag int) (File, error) {
	file, err := openFile(path, flag)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFS) Stat(path string) (Info, error)       { return convertInfo(statPath(path)) }
func (osFS) Mkdir(path string) error              { return os.Mkdir(path, directoryPermissions) }
func (osFS) SyncDirectory(path string) error      { return syncDirectory(path) }
func (osFS) Rename(oldPath, newPath string) error { return renameFile(oldPath, newPath) }
func (osFS) Remove(path string) error             { return os.Remove(path) }

func (osFS) RestrictDirectory(path string) {
	if info, err := os.Stat(path); err == nil {
		_ = os.Chmod(path, info.Mode()&^0o077) // fails on FAT, for example
	}
}

func (osFS) ListDirectory(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// acquireLock takes the lock on path, or returns ErrLocked if it is held and wait is not set.
func acquireLock(path string, wait bool) (unlock func(), err error) {
	lock := flock.New(path, flock.SetPermissions(filePermissions))
	if wait {
		err = lock.Lock()
	} else {
		_, err = lock.TryLock()
	}
	if err != nil {
		return nil, err
	}
	if !lock.Locked() {
		return nil, ErrLocked
	}
	return func() { _ = lock.Unlock() }, nil
}

func (osFS) TryLock(path string) (func(), error) { return acquireLock(path, false) }

func (osFS) Lock(ctx context.Context, path string) (func(), error) {
	if ctx.Done() == nil {
		return acquireLock(path, true)
	}
	if unlock, err := acquireLock(path, false); err == nil {
		return unlock, nil
	}
	// The system call cannot be interrupted, so after a cancellation it stays queued and releases
	// the lock as soon as it gets it.
	var unlock func()
	acquired := make(chan error)
	go func() {
		var err error
		unlock, err = acquireLock(path, true)
		select {
		case acquired <- err:
		case <-ctx.Done():
			if err == nil {
				unlock()
			}
		}
	}()
	select {
	case err := <-acquired:
		return unlock, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func convertInfo(info fs.FileInfo, err error) (Info, error) {
	if err != nil {
		return Info{}, err
	}
	return Info{Size: info.Size(), IsDirectory: info.IsDir(), identity: info}, nil
}

type osFile struct{ *os.File }

func (f osFile) Stat() (Info, error) {
	f.revalidateAttributes()
	return convertInfo(f.File.Stat())
}

func (f osFile) Map(length int64) ([]byte, func(), error) {
	if length == 0 {
		return nil, func() {}, nil
	}
	if length > math.MaxInt {
		return nil, nil, fmt.Errorf("map %s: %d bytes exceed the address space; use a 64-bit build", f.Name(), length)
	}
	region, err := mmap.MapRegion(f.File, int(length), mmap.RDONLY, 0, 0)
	if err != nil {
		return nil, nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	return region, func() { _ = region.Unmap() }, nil
}
