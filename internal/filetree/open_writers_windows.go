package filetree

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

var reOpenFile = windows.NewLazySystemDLL("kernel32.dll").NewProc("ReOpenFile")

// queryWriter opens file again without FILE_SHARE_WRITE, which fails while any process has it open for writing. Until that
// handle is closed, the open of a writer fails in turn.
func queryWriter(file *os.File) (hasWriter, isKnown bool) {
	handle, _, err := reOpenFile.Call(file.Fd(), windows.GENERIC_READ, windows.FILE_SHARE_READ|windows.FILE_SHARE_DELETE, 0)
	if windows.Handle(handle) != windows.InvalidHandle {
		_ = windows.CloseHandle(windows.Handle(handle)) // Read-only.
		return false, true
	}
	hasWriter = errors.Is(err, windows.ERROR_SHARING_VIOLATION)
	return hasWriter, hasWriter
}

// listWriters finds no writer, because Windows has no list beside the share modes.
func listWriters() writerList { return func(*os.File, fs.FileInfo, string) bool { return false } }
