package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
)

// The store's own locks. Those of Lock have a suffix, so the names cannot collide.
const (
	manifestLock   = "manifest" // held to change the manifest or the index directory
	mergeLock      = "merge"    // held to merge or drop index runs
	fileLock       = "files"    // held to change a side file
	packLockPrefix = "pack-"    // held to append to one pack
)

// Lock waits for the named lock, which excludes every other caller in any process until unlock is
// called or the process exits. It is not reentrant. The caller then sees every commit of the lock's
// earlier holders, on any host.
func (s *Store) Lock(ctx context.Context, name string) (unlock func(), err error) {
	return s.revalidateUnderLock(s.lockInternal(ctx, escapeName(name)+".lock"))
}

// TryLock is like Lock, but returns an error that matches vfs.ErrLocked instead of waiting.
func (s *Store) TryLock(name string) (unlock func(), err error) {
	return s.revalidateUnderLock(s.fsys.TryLock(s.getLockPath(escapeName(name) + ".lock")))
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

func (s *Store) lockInternal(ctx context.Context, fileName string) (unlock func(), err error) {
	return s.fsys.Lock(ctx, s.getLockPath(fileName))
}

func (s *Store) getLockPath(fileName string) string {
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
