package filetree

import (
	"io/fs"
	"syscall"
	"time"
)

// getChangeTime returns the status change time, which a writer cannot set back.
func getChangeTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctimespec.Unix())
}
