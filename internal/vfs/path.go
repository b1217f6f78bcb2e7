package vfs

import (
	"path/filepath"
	"strings"
	"syscall"
)

// MakeAbsolute is filepath.Abs, except that a leading ".." is the parent that the kernel takes for it. That is not
// the parent in $PWD if the working directory was entered through a symbolic link.
func MakeAbsolute(path string) (string, error) {
	if first, _, _ := strings.Cut(filepath.Clean(path), string(filepath.Separator)); first != ".." {
		return filepath.Abs(path)
	}
	workingDirectory, err := syscall.Getwd() // unlike os.Getwd, it returns no symbolic link
	return filepath.Join(workingDirectory, path), err
}
