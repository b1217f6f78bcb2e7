//go:build !linux

package vfs

// TryLockName excludes nobody on this system. Windows does not need it, since it refuses to delete a held lock file.
func (osFS) TryLockName(_, _ string) (func(), error) { return func() {}, nil }
