package filetree

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cuvela/bkv/internal/pipeline"
)

// SyncOpenFile is the system call of SyncFiles for one file or directory. Tests replace it to simulate a power loss.
var SyncOpenFile = (*os.File).Sync

// SyncFiles makes the content and the directory entry of each of files durable, and returns the others as skipped. A version that is
// recorded before its file is durable makes the older bytes that a power loss leaves look like an edit.
func (s *Source) SyncFiles(ctx context.Context, files []File) (isSkipped map[string]bool, _ error) {
	var syncer fileSystemSyncer
	if len(files) > maxSeparateSyncCount {
		syncer = openFileSystemSyncer(s.directory)
		defer syncer.close()
	}
	var mutex sync.Mutex
	var directorySyncs sync.Map
	isSkipped = map[string]bool{}
	err := pipeline.ForEach(ctx, pipeline.IterateSlice(files), func(ctx context.Context, file File) error {
		if syncer.covers(file.info) {
			return nil
		}
		path := filepath.Join(s.directory, file.Path)
		syncDirectory, _ := directorySyncs.LoadOrStore(filepath.Dir(path), sync.OnceValue(func() error {
			return syncPath(ctx, filepath.Dir(path))
		}))
		if err := errors.Join(syncPath(ctx, path), syncDirectory.(func() error)()); err != nil {
			s.skipFile(sourceFile{path: file.Path, key: string(file.Key)}, &skipError{SkipUnreadable, "it cannot be made durable: " + err.Error()})
			mutex.Lock()
			defer mutex.Unlock()
			isSkipped[file.Path] = true
		}
		return nil
	})
	return isSkipped, errors.Join(err, syncer.syncAll())
}

// syncPath ignores an entry that can no longer be opened, which the next import finds changed, and a file system that cannot sync.
func syncPath(ctx context.Context, path string) error {
	openFile := func(name string, _ int, mode os.FileMode) (*os.File, error) {
		return os.OpenFile(name, syncOpenFlags, mode)
	}
	file, err := openForReading(ctx, openFile, path)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	defer file.Close()
	err = ignoreUnsupportedSync(SyncOpenFile(file))
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EBADF) || errors.Is(err, fs.ErrPermission) { // it syncs only for a writer
		return nil
	}
	return err
}
