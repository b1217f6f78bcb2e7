package local

import (
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// CheckFileSystem returns transport.ErrRejected if directory is on a network file system. Such a
// client emulates O_APPEND, so appends from two machines can overwrite each other.
func CheckFileSystem(directory string) error {
	typeName, err := getNetworkFileSystemType(directory)
	if err != nil {
		return fmt.Errorf("identify the file system of %q: %w", directory, err)
	}
	if typeName != "" {
		return failure.Errorf(transport.ErrRejected, "%q is on a network file system (%s), where concurrent appends "+
			"can overwrite each other; use sftp:// or bkv-fileserver on the machine that has the disk", directory, typeName)
	}
	return nil
}
