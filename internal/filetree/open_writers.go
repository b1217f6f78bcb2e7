package filetree

import "sync"

// newWriterTest returns a function that reports whether a process is known to have a file under resolvedDirectory
// open for writing. It lists the open files once, at its first call.
func newWriterTest(resolvedDirectory string) func(relativePath string) bool {
	getOpenFiles := sync.OnceValue(func() map[string]bool { return listFilesOpenForWriting(resolvedDirectory) })
	return func(relativePath string) bool { return getOpenFiles()[relativePath] }
}

// NewWriterTest is newWriterTest for the files of d.
func (d *Destination) NewWriterTest() func(relativePath string) bool {
	return newWriterTest(d.directory)
}
