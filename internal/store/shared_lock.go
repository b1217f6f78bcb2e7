package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cuvela/bkv/internal/vfs"
)

// A shared lock is a sequence of exclusive ones, of which each holder takes the first that is free. Callers
// serialize LockShared and IsLockedShared with another lock.

func (s *Files) getSharedLockPath(name string, index int) string {
	return s.getLockPath(fmt.Sprintf("%s.%d.shared", escapeName(name), index))
}

// LockShared makes IsLockedShared true for name, in every process, until unlock is called or this process exits.
func (s *Files) LockShared(name string) (unlock func(), err error) {
	for index := 0; ; index++ {
		if unlock, err = s.fsys.TryLock(s.getSharedLockPath(name, index)); !errors.Is(err, vfs.ErrLocked) {
			return unlock, err
		}
	}
}

// IsLockedShared reports whether name has a holder. It also returns true if it cannot tell.
func (s *Files) IsLockedShared(name string) bool {
	for index := 0; ; index++ {
		path := s.getSharedLockPath(name, index)
		if _, err := s.fsys.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return false
		}
		unlock, err := s.fsys.TryLock(path)
		if err != nil {
			return true
		}
		unlock()
	}
}
