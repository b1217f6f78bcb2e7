package filetree

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/cuvela/bkv/internal/pipeline"
)

// listFilesOpenForWriting returns the relative paths of the files under directory that a process has open for
// writing. directory contains no symbolic link. Unless the caller is root, it sees only its user's processes.
func listFilesOpenForWriting(directory string) map[string]bool {
	prefix := strings.TrimSuffix(directory, "/") + "/"
	listProcessFiles := func(_ context.Context, process string) ([]string, error) {
		return listWritableDescriptors(process+"/fd", prefix), nil
	}
	processes, _ := filepath.Glob("/proc/[0-9]*") // the pattern is valid
	paths := map[string]bool{}
	processFiles := pipeline.Map(context.Background(), pipeline.IterateSlice(processes), listProcessFiles)
	for path := range pipeline.Flatten(processFiles) { //nolint:errcheck // listProcessFiles returns no error.
		paths[path] = true
	}
	return paths
}

// listWritableDescriptors returns, without prefix, the targets of the links in descriptorDirectory that start
// with it and are open for writing. It follows no link, which could block on an unresponsive file server.
func listWritableDescriptors(descriptorDirectory, prefix string) (paths []string) {
	directory, err := os.OpenFile(descriptorDirectory, directoryOpenFlags, 0)
	if err != nil {
		return nil // another user's process, or one that has ended
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // it fails only if the process has ended
	var target [unix.PathMax]byte
	for _, name := range names {
		length, err := unix.Readlinkat(int(directory.Fd()), name, target[:])
		if err != nil || !bytes.HasPrefix(target[:length], []byte(prefix)) {
			continue
		}
		// The mode of the link itself is the descriptor's access mode.
		if info, err := os.Lstat(filepath.Join(descriptorDirectory, name)); err == nil && info.Mode()&0o200 != 0 {
			paths = append(paths, string(target[len(prefix):length]))
		}
	}
	return paths
}
