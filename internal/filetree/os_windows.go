package filetree

import (
	"io/fs"
	"os"
)

const (
	readOpenFlags      = os.O_RDONLY
	syncOpenFlags      = os.O_WRONLY // FlushFileBuffers requires write access
	directoryOpenFlags = os.O_RDONLY
	createOpenFlags    = os.O_WRONLY | os.O_CREATE | os.O_EXCL
)

func copyOwner(*os.File, fs.FileInfo) (hasSameGroup bool) { return true }

func shareWithGroup(*os.File, fs.FileInfo) {}

func haveSameGroup(_, _ fs.FileInfo) bool { return true }

func getGroupID(fs.FileInfo) uint32 { return 0 }

func getInode(fs.FileInfo) uint64 { return 0 }

// IsUnlinked returns false, because no Windows shell passes a deleted file as input.
func IsUnlinked(fs.FileInfo) bool { return false }
