//go:build !linux

package filetree

import "io/fs"

// fileSystemSyncer covers no file, because only Linux has syncfs. Each file is synced by itself.
type fileSystemSyncer struct{}

func openFileSystemSyncer(string) fileSystemSyncer { return fileSystemSyncer{} }

func (*fileSystemSyncer) covers(fs.FileInfo) bool { return false }
func (*fileSystemSyncer) syncAll() error          { return nil }
func (*fileSystemSyncer) close()                  {}
