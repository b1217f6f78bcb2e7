//go:build !linux && !windows

package vfs

import "os"

func openFile(path string, flag int) (*os.File, error) {
	return os.OpenFile(path, flag, filePermissions)
}

func (osFile) StartWriteback(_, _ int64) {}

// revalidateAttributes does nothing: only opening a file revalidates them on this system.
func (osFile) revalidateAttributes() {}
