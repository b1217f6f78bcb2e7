package filetree

import (
	"os"
	"path/filepath"
)

// listFilesOpenForWriting returns the paths of the files that a process has open for writing. Unless the
// caller is root, it sees only the processes of its own user.
func listFilesOpenForWriting() map[string]bool {
	paths := map[string]bool{}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is valid
	for _, link := range links {
		// Following a link could block on an unresponsive file server. Its own mode shows the access mode.
		if info, err := os.Lstat(link); err == nil && info.Mode()&0o200 != 0 {
			if target, err := os.Readlink(link); err == nil {
				paths[target] = true
			}
		}
	}
	return paths
}
