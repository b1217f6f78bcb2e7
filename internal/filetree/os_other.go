//go:build !linux

package filetree

import (
	"io/fs"
	"os"
)

// fileSystemSyncer covers no file, because only Linux has syncfs. Each file is synced by itself.
type fileSystemSyncer struct{}

func openFileSystemSyncer(string) fileSystemSyncer { return fileSystemSyncer{} }

func (*fileSystemSyncer) covers(fs.FileInfo) bool { return false }
func (*fileSystemSyncer) syncAll() error          { return nil }
func (*fileSystemSyncer) close()                  {}

// copyAccessControlList does nothing, because only Linux stores POSIX ACLs as extended attributes.
func copyAccessControlList(*os.File, string) error { return nil }

// listFilesOpenForWriting returns no path, because only Linux has /proc/PID/fd.
func listFilesOpenForWriting(string) map[string]bool { return nil }
