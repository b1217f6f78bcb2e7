//go:build !windows

package vfs

import (
	"io/fs"
	"os"
)

func statPath(path string) (fs.FileInfo, error) { return os.Stat(path) }

func renameFile(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
