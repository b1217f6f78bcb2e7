package filetree

import (
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getChangeTime returns the status change time, which a writer cannot set back.
func getChangeTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctimespec.Unix())
}

const exchangeFlag, noReplaceFlag = unix.RENAME_SWAP, unix.RENAME_EXCL

func renameAt(oldDirectory int, oldName string, newDirectory int, newName string, flags uint) error {
	return unix.RenameatxNp(oldDirectory, oldName, newDirectory, newName, uint32(flags))
}

func waitForWrites(*os.File) {}
