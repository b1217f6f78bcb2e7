package filetree

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"sync"
	"syscall"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// WriteOptions configures Write.
type WriteOptions struct {
	// ReportSkipped receives each key that cannot be a file under the directory, with the reason.
	// Calls are sequential.
	ReportSkipped func(key, reason string)
	// AddProgress receives the size of each file that was written, concurrently.
	AddProgress func(byteCount int64)
}

// Write creates or replaces a file under directory for each entry, on all cores, and returns the
// number of files. entries is in ascending key order. No file is written outside directory, even
// through a symbolic link.
func Write(ctx context.Context, directory string, reader object.Reader, entries iter.Seq2[tree.Entry, error], options WriteOptions) (fileCount int64, err error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return 0, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	writer := &directoryWriter{root: root, reader: reader, options: options}
	for count, err := range staging.MapValues(ctx, reader, writer.selectFiles(entries), writer.writeGroup) {
		if fileCount += count; err != nil {
			return fileCount, err
		}
	}
	return fileCount, nil
}

type directoryWriter struct {
	root        *os.Root
	reader      object.Reader
	options     WriteOptions
	reportMutex sync.Mutex
}

func (w *directoryWriter) skipKey(key, reason string) {
	w.reportMutex.Lock()
	defer w.reportMutex.Unlock()
	w.options.ReportSkipped(key, reason)
}

// selectFiles drops and reports the entries whose keys cannot be paths, alone or beside an earlier key.
func (w *directoryWriter) selectFiles(entries iter.Seq2[tree.Entry, error]) iter.Seq2[tree.Entry, error] {
	return func(yield func(tree.Entry, error) bool) {
		checker := pathChecker{}
		if ignoresCase(w.root) {
			checker.foldedKeys = map[object.Hash]struct{}{}
		}
		for entry, err := range entries {
			if err == nil {
				key := string(entry.Key)
				if reason := checker.findObstacle(key); reason != "" {
					w.skipKey(key, reason)
					continue
				}
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

func (w *directoryWriter) writeGroup(ctx context.Context, group []tree.Entry) (fileCount int64, err error) {
	// Consecutive keys mostly share a parent directory, which is then resolved only once.
	var parent *os.Root
	var parentPath string
	closeParent := func() {
		if parent != nil {
			parent.Close()
		}
	}
	defer closeParent()
	for _, entry := range group {
		if err = ctx.Err(); err != nil {
			return fileCount, err
		}
		key := string(entry.Key)
		if directory := path.Dir(key); parent == nil || directory != parentPath {
			closeParent()
			parentPath = directory
			parent, err = w.openDirectory(directory)
		}
		if err == nil {
			err = w.writeFile(ctx, parent, path.Base(key), entry.Value)
		}
		if reason := describePathError(err); reason != "" {
			w.skipKey(key, reason)
			continue
		} else if err != nil {
			return fileCount, fmt.Errorf("export key %q: %w", key, err)
		}
		fileCount++
		w.options.AddProgress(entry.Value.Size)
	}
	return fileCount, nil
}

func (w *directoryWriter) openDirectory(directory string) (*os.Root, error) {
	parent, err := w.root.OpenRoot(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return parent, err
	}
	if err := w.root.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	return w.root.OpenRoot(directory)
}

// writeFile replaces an existing file by renaming, so that an interruption leaves its old content
// and no link to it is written through. After an error it leaves no partial file.
func (w *directoryWriter) writeFile(ctx context.Context, parent *os.Root, name string, ref value.Ref) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	writtenName := name
	file, err := parent.OpenFile(name, flags, 0o666)
	if errors.Is(err, fs.ErrExist) {
		mode := fs.FileMode(0o666)
		if info, err := parent.Lstat(name); err == nil && info.Mode().IsRegular() {
			mode = info.Mode().Perm()
		}
		writtenName = makeTemporaryName()
		file, err = parent.OpenFile(writtenName, flags, mode)
	}
	if err != nil {
		return err
	}
	err = errors.Join(value.Copy(ctx, file, w.reader, ref), file.Close())
	if err == nil && writtenName != name {
		err = parent.Rename(writtenName, name)
	}
	if err != nil {
		_ = parent.Remove(writtenName)
	}
	return err
}

func makeTemporaryName() string { return ".bkv-export-" + rand.Text() }

// describePathError returns why a path is unusable, or "" if err is nil or not specific to the path.
func describePathError(err error) string {
	var cause error
	if pathErr, found := errors.AsType[*fs.PathError](err); found && pathErr.Op != "write" && pathErr.Op != "close" {
		cause = pathErr.Err
	} else if linkErr, found := errors.AsType[*os.LinkError](err); found {
		cause = linkErr.Err
	}
	if errors.Is(err, failure.ErrCorrupt) || errors.Is(err, failure.ErrUnreachable) {
		return ""
	}
	switch errno, isSystemError := errors.AsType[syscall.Errno](cause); {
	case cause == nil:
		return ""
	case errno == syscall.EEXIST, errno == syscall.EISDIR, errno == syscall.ENOTDIR, errno == syscall.ENOTEMPTY:
		return "a file or directory of the other type is already at its path"
	case errno == syscall.ENAMETOOLONG, errno == syscall.EINVAL, errno == syscall.EILSEQ, errno == syscall.ELOOP, !isSystemError:
		return cause.Error() // os.Root reports a path that leaves the root without an errno
	}
	return ""
}
