package filetree

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gofrs/flock"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/vfs"
)

// minSeparateSyncSize is the size from which a file is always synced by itself.
const minSeparateSyncSize = 1 << 20

// ownerOnlyMode is the mode of a file that no other user can open.
const ownerOnlyMode = 0o600

// temporaryFile is a complete file whose name is relative to the directory of its final name.
type temporaryFile struct {
	name string
	size int64
	// handle is the open file, which needs syncAndClose. If it is nil, the file is closed, and
	// fileSystemSyncer.syncAll makes it durable. That never applies to the first file of a Destination.
	handle *os.File
}

func (t temporaryFile) syncAndClose() error {
	return errors.Join(t.handle.Sync(), t.handle.Close())
}

func (d *Destination) getTemporaryName(number int64) string {
	return d.lockName + "." + strconv.FormatInt(number, 10)
}

// createTemporaryDirectory returns the name of a new subdirectory of parent, or "" if it cannot be created.
func (d *Destination) createTemporaryDirectory(parent *os.Root) string {
	name := d.getTemporaryName(d.createdCount.Add(1))
	if parent.Mkdir(name, 0o777) != nil {
		return ""
	}
	d.pendingCount.Add(1)
	return name
}

// writeTemporary creates a file with the output of writeContent in subdirectory, which may be "", of parent.
// Unless replaced is nil, the file gets its permissions and owner. Otherwise options.IsPrivate applies.
func (d *Destination) writeTemporary(parent *os.Root, subdirectory string, replaced fs.FileInfo, options *WriteOptions,
	writeContent func(io.Writer) error) (temporaryFile, error) {
	number := d.createdCount.Add(1)
	temporary := temporaryFile{name: path.Join(subdirectory, d.getTemporaryName(number))}
	mode := fs.FileMode(0o666)
	if replaced != nil || options.IsPrivate {
		mode = ownerOnlyMode // nobody else may open it before it has its permissions
	}
	file, err := parent.OpenFile(temporary.name, createOpenFlags, mode)
	if err != nil {
		return temporary, err
	}
	d.pendingCount.Add(1)
	var writeErr error
	if replaced != nil {
		writeErr = copyPermissions(file, parent, replaced)
	} else if options.IsPrivate && options.StoreInfo != nil {
		shareWithGroup(file, options.StoreInfo)
	}
	if writeErr == nil {
		writeErr = writeContent(file)
	}
	info, statErr := file.Stat()
	if err := cmp.Or(writeErr, statErr); err != nil {
		file.Close()
		_ = d.removeTemporary(parent, temporary) // Destination.Close tries again
		return temporary, err
	}
	temporary.size = info.Size()
	if number > maxSeparateSyncCount && info.Size() < minSeparateSyncSize && d.syncer.covers(info) {
		return temporary, file.Close()
	}
	temporary.handle = file
	return temporary, nil
}

// copyPermissions gives file the owner, mode and access control list of replaced, which is in parent.
func copyPermissions(file *os.File, parent *os.Root, replaced fs.FileInfo) error {
	mode := replaced.Mode().Perm()
	if !copyOwner(file, replaced) {
		// The members of the new file's group had only the access of other users.
		mode &= 0o707 | (mode&0o007)<<3
	}
	if err := copyAccessControlList(file, filepath.Join(parent.Name(), replaced.Name())); err != nil {
		return err
	}
	_ = file.Chmod(mode) // fails on a file system without permissions
	return nil
}

func (d *Destination) renameTemporary(parent *os.Root, temporary temporaryFile, name string) error {
	if err := parent.Rename(temporary.name, name); err != nil {
		return err
	}
	d.pendingCount.Add(-1)
	return nil
}

func (d *Destination) removeTemporary(parent *os.Root, temporary temporaryFile) error {
	if err := parent.Remove(temporary.name); err != nil {
		return err
	}
	d.pendingCount.Add(-1)
	return nil
}

// createLock creates a lock file in the root, which shows other exports that the temporary files of d
// are in use. If that fails, as in a read-only root, they are only not cleaned up after a kill.
func (d *Destination) createLock() {
	const identifierLength, maxAttemptCount = 12, 8
	for range maxAttemptCount { // cleanKilledExports of another export may delete the file before it is locked
		d.lockName = temporaryPrefix + rand.Text()[:identifierLength]
		lockPath := filepath.Join(d.directory, d.lockName)
		unlock, err := vfs.OS.TryLock(lockPath)
		if errors.Is(err, vfs.ErrLocked) {
			continue
		} else if err != nil {
			return
		}
		if !errors.Is(os.Truncate(lockPath, 1), fs.ErrNotExist) { // the size shows that temporary files may exist
			d.unlock = unlock
			return
		}
		unlock()
	}
}

// cleanKilledExports deletes the temporary files of each export whose lock file is no longer locked.
// After an error, the lock file remains for the next export.
func (d *Destination) cleanKilledExports() {
	for entry, err := range listDirectory(d.directory) {
		if d.hadEntries = d.hadEntries || err != nil || !isOwnName(entry.Name()); err != nil {
			return
		}
		identifier, isTemporary := strings.CutPrefix(entry.Name(), temporaryPrefix)
		if !isTemporary || strings.Contains(identifier, ".") {
			continue
		}
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		lock := flock.New(filepath.Join(d.directory, entry.Name()), flock.SetFlag(os.O_RDONLY)) // it must not create a deleted file again
		if isLocked, _ := lock.TryLock(); !isLocked {
			continue
		}
		if info.Size() == 0 { // its export may be about to lock it, and then finds it deleted. Windows deletes no open file.
			_ = d.root.Remove(entry.Name())
		}
		_ = lock.Unlock()
		if info.Size() == 0 || d.deleteTemporaryFiles(entry.Name()) == nil {
			_ = d.root.Remove(entry.Name())
		}
	}
}

// deleteTemporaryFiles deletes the temporary files of the export with lockName, in all directories.
func (d *Destination) deleteTemporaryFiles(lockName string) error {
	isTemporary := func(filePath string) bool { return strings.HasPrefix(path.Base(filePath), lockName+".") }
	paths := pipeline.Filter(d.listFiles(func(string) bool { return true }), isTemporary)
	var firstErr error
	_, err := d.deleteFiles(context.Background(), paths, func(filePath string) (bool, error) {
		err := d.cleanTemporary(filePath)
		if !errors.Is(err, fs.ErrNotExist) {
			firstErr = cmp.Or(firstErr, err)
		}
		return err == nil, nil
	})
	return cmp.Or(firstErr, err)
}
