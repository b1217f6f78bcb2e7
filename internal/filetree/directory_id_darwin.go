package filetree

import (
	"syscall"
	"time"
)

// GetDirectoryID returns the ID of the directory at path, or zero if it has none.
func GetDirectoryID(path string) DirectoryID {
	var status syscall.Stat_t
	if syscall.Stat(path, &status) != nil {
		return DirectoryID{}
	}
	return DirectoryID{BirthTime: time.Unix(status.Birthtimespec.Unix()).UnixNano()}
}
