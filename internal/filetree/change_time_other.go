//go:build !linux && !darwin

package filetree

import (
	"io/fs"
	"time"
)

// getChangeTime returns the modification time in place of the status change time.
func getChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }
