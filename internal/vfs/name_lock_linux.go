package vfs

import (
	"hash/fnv"
	"os"

	"golang.org/x/sys/unix"
)

// TryLockName locks one byte of the directory. A directory cannot be opened for writing, which an exclusive record lock
// needs, so each caller takes a shared lock and then tests for another. Two simultaneous callers may both fail.
func (osFS) TryLockName(directory, name string) (func(), error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(name)) // never fails
	runLockCommand := func(command int, lockType int16) (resultType int16, err error) {
		lock := unix.Flock_t{Type: lockType, Start: int64(digest.Sum64() >> 2), Len: 1}
		err = unix.FcntlFlock(file.Fd(), command, &lock)
		return lock.Type, os.NewSyscallError("lock "+directory, err)
	}
	unlock := func() {
		_, _ = runLockCommand(unix.F_OFD_SETLK, unix.F_UNLCK) // A child process shares the descriptor until its exec.
		_ = file.Close()
	}
	var otherType int16
	if _, err = runLockCommand(unix.F_OFD_SETLK, unix.F_RDLCK); err == nil {
		otherType, err = runLockCommand(unix.F_OFD_GETLK, unix.F_WRLCK)
	}
	if err == nil && otherType != unix.F_UNLCK {
		err = ErrLocked
	}
	if err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}
