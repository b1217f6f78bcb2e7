package filetree

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// An open call that has resolved the path of a file can get write access after the last check of that displaced file. So the file
// is moved to a retention directory instead of being deleted, and a later export checks it again.

const (
	// maxRetainedSize bounds the bytes that one export retains, so that replacing or deleting many files frees their space.
	maxRetainedSize = 64 << 20
	// minRetainedSize is what a smaller file counts as, which bounds the number of files to 1,024.
	minRetainedSize = 64 << 10
)

// RetainDisplaced makes d move the files that it replaces or deletes to directory, if that is on their file system. It first
// deletes the unmodified files that earlier exports have left there, and adds the others to ListPreserved.
func (d *Destination) RetainDisplaced(directory string) error {
	d.retentionDirectory = directory
	parent, err := os.OpenRoot(directory)
	if err != nil {
		return nil // no export has retained a file that this user can read
	}
	defer parent.Close()
	for entry, err := range listDirectory(directory) {
		if err == nil && isOwnName(entry.Name()) {
			err = d.releaseDisplaced(parent, entry.Name())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a concurrent export has released the file
			return err
		}
	}
	return nil
}

// retireDisplaced retains the disposable file displaced, or else deletes it.
func (d *Destination) retireDisplaced(parent *os.Root, displaced temporaryFile, size int64) error {
	if d.retentionDirectory == "" || size > maxRetainedSize || d.retainedSize.Add(max(size, minRetainedSize)) > maxRetainedSize {
		return d.removeTemporary(parent, displaced)
	}
	_ = os.Mkdir(d.retentionDirectory, 0o700) // it may exist, and the rename reports any other failure
	if os.Rename(filepath.Join(parent.Name(), displaced.name), filepath.Join(d.retentionDirectory, displaced.name)) != nil {
		return d.removeTemporary(parent, displaced)
	}
	d.pendingCount.Add(-1)
	return nil
}
