package filetree

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
)

// An open call that has resolved the path of a file can get write access after the last check of that displaced file. So a
// displaced file is retained, and checked again later:
//   - by the next export, if the file fits into the repository's retention directory;
//   - otherwise by this export, once removeDirectoryAndProbe shows that no such call remains. Until then the file has a link in
//     outputRetentionName, where the next export finds it.

const (
	// maxRetainedSize bounds the bytes that one export retains in the repository, so that replacing or deleting many files frees
	// their space. It also bounds a retentionBatch.
	maxRetainedSize = 64 << 20
	// minRetainedSize is what a smaller file counts as, which bounds the number of files to 1,024.
	minRetainedSize = 64 << 10
	// outputRetentionName is the retention directory in the root of a Destination. It exists only while it has files.
	outputRetentionName = temporaryPrefix + "retained"
)

// retentionBatch is a set of displaced files that are probed together.
type retentionBatch struct {
	// directory is the temporary directory that holds the files' original directory entries, or "" if there is none yet.
	directory string
	// files holds the metadata of each file at its last check, by its displaced name.
	files map[string]fs.FileInfo
	size  int64
}

// retention is the state of a Destination's retained files.
type retention struct {
	// repositoryDirectory is empty unless RetainDisplaced was called.
	repositoryDirectory string

	mutex          sync.Mutex
	repositorySize int64
	batch          retentionBatch
}

// RetainDisplaced makes d move the files that it replaces or deletes to directory, if that is on their file system. It first
// deletes the unmodified files that earlier exports have retained, and adds the others to ListPreserved.
func (d *Destination) RetainDisplaced(directory string) error {
	d.retention.repositoryDirectory = directory
	return errors.Join(d.releaseDirectory(directory), d.releaseDirectory(filepath.Join(d.directory, outputRetentionName)))
}

// releaseDirectory makes the last check of the displaced files in directory.
func (d *Destination) releaseDirectory(directory string) error {
	if info, err := os.Lstat(directory); err != nil || !info.IsDir() {
		return nil // no export has retained a file
	}
	parent, err := os.OpenRoot(directory)
	if err != nil {
		return nil // the files are another user's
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

// retireDisplaced retains the disposable file displaced, which info describes. Where that is impossible, it deletes the file.
func (d *Destination) retireDisplaced(parent *os.Root, displaced temporaryFile, info fs.FileInfo) error {
	filePath, size := filepath.Join(parent.Name(), displaced.name), max(info.Size(), minRetainedSize)
	d.retention.mutex.Lock()
	isRetained := d.moveToRepository(filePath, size) || d.moveToBatch(filePath, size, info)
	var fullBatch retentionBatch
	if d.retention.batch.size >= maxRetainedSize {
		fullBatch, d.retention.batch = d.retention.batch, retentionBatch{}
	}
	d.retention.mutex.Unlock()
	if !isRetained {
		return d.removeTemporary(parent, displaced)
	}
	d.pendingCount.Add(-1)
	return d.releaseBatch(fullBatch)
}

func (d *Destination) moveToRepository(filePath string, size int64) (isMoved bool) {
	directory := d.retention.repositoryDirectory
	if directory == "" || d.retention.repositorySize+size > maxRetainedSize {
		return false
	}
	d.retention.repositorySize += size
	_ = os.Mkdir(directory, 0o700) // it may exist, and the rename reports any other failure
	return os.Rename(filePath, filepath.Join(directory, filepath.Base(filePath))) == nil
}

func (d *Destination) moveToBatch(filePath string, size int64, info fs.FileInfo) (isMoved bool) {
	batch, name := &d.retention.batch, filepath.Base(filePath)
	if batch.directory == "" && canProbeDirectory {
		_ = d.root.Mkdir(outputRetentionName, 0o700) // it may exist, and the link reports any other failure
		batch.directory, batch.files = d.createTemporaryDirectory(d.root), map[string]fs.FileInfo{}
	}
	source, err := filepath.Rel(d.directory, filePath)
	if batch.directory == "" || err != nil || d.root.Link(source, path.Join(outputRetentionName, name)) != nil {
		return false
	}
	batch.files[name], batch.size = info, batch.size+size
	return d.root.Rename(source, path.Join(batch.directory, name)) == nil
}

// releaseBatch makes the last check of the files of batch, unless a process still refers to one of them.
func (d *Destination) releaseBatch(batch retentionBatch) error {
	if batch.directory == "" {
		return nil
	}
	isReferenced, err := removeDirectoryAndProbe(filepath.Join(d.directory, batch.directory))
	if err != nil {
		return nil // Close deletes batch.directory, and the next export checks the files
	}
	if d.pendingCount.Add(-1); isReferenced {
		return nil
	}
	parent, err := d.root.OpenRoot(outputRetentionName)
	if err != nil {
		return nil // a concurrent export has released the files
	}
	defer parent.Close()
	for name, before := range batch.files {
		// No writer remains, and one that has come and gone has changed the modification time.
		after, err := parent.Lstat(name)
		if err == nil && isSameVersion(before, after) {
			err = parent.Remove(name)
		} else if err == nil {
			err = d.releaseDisplaced(parent, name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
