package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/vfs"
)

// The store's own locks. Those of Lock have a suffix, so the names cannot collide.
const (
	manifestLock   = "manifest" // held to change the manifest or the index directory
	mergeLock      = "merge"    // held to merge or drop index runs
	fileLock       = "files"    // held to change a side file
	packLockPrefix = "pack-"    // held to append to one pack
)

// nameLockPollInterval paces the wait for a holder whose lock file has been deleted.
const nameLockPollInterval = 20 * time.Millisecond

// Lock waits for the named lock, which excludes every other caller in any process until unlock is
// called or the process exits. It is not reentrant. The caller then sees every commit of the lock's
// earlier holders, on any host.
func (s *Store) Lock(ctx context.Context, name string) (unlock func(), err error) {
	return s.revalidateUnderLock(s.Files.fsys.Lock(ctx, s.Files.GetNamedLockPath(name)))
}

// TryLock is like Lock, but returns an error that matches vfs.ErrLocked instead of waiting.
func (s *Store) TryLock(name string) (unlock func(), err error) {
	return s.revalidateUnderLock(s.Files.fsys.TryLock(s.Files.GetNamedLockPath(name)))
}

// revalidateUnderLock takes the result of acquiring a lock, and releases the lock after an error.
func (s *Store) revalidateUnderLock(unlock func(), lockError error) (func(), error) {
	if lockError != nil {
		return nil, lockError
	}
	if _, err := s.revalidateManifest(); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

// lockInternal waits for one of the store's own locks. It fails with failure.ErrUnreachable if the holder is paused.
func (s *Store) lockInternal(ctx context.Context, name string) (unlock func(), err error) {
	if unlock, err = s.tryLockInternal(name); !errors.Is(err, vfs.ErrLocked) {
		return unlock, err
	}
	unlock, err = s.waitUnlessPaused(ctx, name, s.waitOptions, func(ctx context.Context) (func(), error) {
		for {
			unlockFile, err := s.Files.fsys.Lock(ctx, s.Files.getLockPath(name))
			if err != nil {
				return nil, err
			}
			if unlock, err := s.Files.addNameLock(name, unlockFile); !errors.Is(err, vfs.ErrLocked) {
				return unlock, err
			}
			select {
			case <-time.After(nameLockPollInterval):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	})
	if errors.Is(err, failure.ErrUnreachable) && ctx.Err() == nil {
		_ = s.writeOwnFile(name+heartbeatSuffix, []byte(pausedHeartbeat)) // A torn heartbeat only restarts a wait.
	}
	if err != nil {
		return nil, err
	}
	return s.startHeartbeat(name, unlock), nil
}

// tryLockInternal is like lockInternal, but returns an error that matches vfs.ErrLocked instead of waiting.
func (s *Store) tryLockInternal(name string) (unlock func(), err error) {
	if unlock, err = s.Files.tryLockWithoutHeartbeat(name); err != nil {
		return nil, err
	}
	return s.startHeartbeat(name, unlock), nil
}

func (s *Files) tryLockWithoutHeartbeat(name string) (unlock func(), err error) {
	unlockFile, err := s.fsys.TryLock(s.getLockPath(name))
	if err != nil {
		return nil, err
	}
	return s.addNameLock(name, unlockFile)
}

// addNameLock completes one of the store's own locks, whose file is locked, and calls unlockFile after an error. The file
// excludes other hosts and earlier releases. The name lock excludes a holder whose file has been deleted.
func (s *Files) addNameLock(name string, unlockFile func()) (unlock func(), err error) {
	unlockName, err := s.fsys.TryLockName(s.directory, name)
	if err != nil {
		unlockFile()
		return nil, err
	}
	return func() {
		unlockName()
		unlockFile()
	}, nil
}

func (s *Files) getLockPath(fileName string) string {
	return filepath.Join(s.directory, lockDirectory, fileName)
}

// escapeName maps distinct names to file names that are distinct on case-insensitive file systems
// too, and that cannot leave their directory.
func escapeName(name string) string {
	const maxLength = 160
	escaped := make([]byte, 0, len(name))
	for _, character := range []byte(name) {
		if 'a' <= character && character <= 'z' || '0' <= character && character <= '9' || character == '-' {
			escaped = append(escaped, character)
		} else {
			escaped = fmt.Appendf(escaped, "_%02x", character)
		}
	}
	if len(escaped) > maxLength {
		escaped = fmt.Appendf(escaped[:maxLength], "-%x", sha256.Sum256([]byte(name)))
	}
	return string(escaped)
}
