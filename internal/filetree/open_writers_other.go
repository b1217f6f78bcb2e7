//go:build !linux && !windows

package filetree

import (
	"os"
	"runtime"
)

// queryWriter has no answer, because this system has neither leases nor share modes.
func queryWriter(*os.File) (hasWriter, isKnown bool) { return false, false }

func listWriters() writerList {
	if runtime.GOOS == "darwin" {
		return openFileLister{[]string{"/usr/sbin/lsof", "-nPw", "-F", "fai"}, lsofWriterPattern}.listWriters()
	}
	return openFileLister{[]string{"/usr/bin/fstat"}, fstatWriterPattern}.listWriters()
}
