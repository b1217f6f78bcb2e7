package filetree

import (
	"os"
	"syscall"
)

// GetDirectoryID returns the ID of the directory at path, or zero if it has none.
func GetDirectoryID(path string) DirectoryID {
	info, err := os.Stat(path)
	if err != nil {
		return DirectoryID{}
	}
	return DirectoryID{BirthTime: info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()}
}
