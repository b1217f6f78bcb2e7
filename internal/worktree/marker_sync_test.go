package worktree_test

import (
	"syscall"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/vfs"
)

// markerSyncFailure fails each sync of directory once that has another marker than previous.
type markerSyncFailure struct {
	vfs.FS
	directory string
	previous  filetree.Marker
}

func (f markerSyncFailure) SyncDirectory(path string) error {
	if state, _ := filetree.ReadDirectoryState(path); path == f.directory && state.Marker != f.previous {
		return syscall.EIO
	}
	return f.FS.SyncDirectory(path)
}

// The test must not be parallel, since it replaces vfs.OS.
func TestMarkerWhoseSyncHasFailedStaysValid(t *testing.T) {
	w, original := newWorkingDirectory(t), vfs.OS
	state, _ := filetree.ReadDirectoryState(w.path)
	w.writeFile("notes", "first")
	defer func() { vfs.OS = original }()
	vfs.OS = markerSyncFailure{original, mustReturn(filetree.ResolveDirectory(w.path)), state.Marker}
	w.importFiles(ImportOptions{})
	vfs.OS = original
	w.commitStaged()
	w.writeFile("notes", "second")
	w.importFiles(ImportOptions{})
	w.expectValue("notes", "second")
}
