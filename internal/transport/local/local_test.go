package local

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestWritesSyncFilesAndDirectories(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	storage := New(filepath.Join(directory, "root"), transport.Options{})
	var mutex sync.Mutex
	var syncedNames []string
	storage.syncer.fsync = func(file *os.File) error {
		name, err := filepath.Rel(directory, file.Name())
		if remotepath.IsTemporary(filepath.Base(name)) {
			name = "temporary"
		}
		mutex.Lock()
		defer mutex.Unlock()
		syncedNames = append(syncedNames, filepath.ToSlash(name))
		return err
	}
	expectSyncs := func(err error, expected ...string) {
		t.Helper()
		MustSucceed(t, err)
		if slices.Sort(syncedNames); !slices.Equal(syncedNames, expected) {
			t.Errorf("synced %q, expected %q", syncedNames, expected)
		}
		syncedNames = nil
	}
	data := []byte("data")
	expectSyncs(storage.Mkdir(ctx, "."), ".")
	ExpectError(t, storage.Mkdir(ctx, "."), fs.ErrExist)
	expectSyncs(nil, ".") // Another program may have created the root without a sync.
	expectSyncs(storage.Mkdir(ctx, "a"), "root")
	expectSyncs(storage.Append(ctx, "a/file", data), "root/a", "root/a/file")
	expectSyncs(storage.Append(ctx, "a/file", data), "root/a/file")
	expectSyncs(storage.Truncate(ctx, "a/file", 1), "root/a/file")
	expectSyncs(storage.Replace(ctx, "a/file", data), "root/a", "temporary")
	expectSyncs(storage.Delete(ctx, "a/file"), "root/a")
	expectSyncs(storage.Append(ctx, "a/file", data), "root/a", "root/a/file")

	// Another process created these entries, and may not have synced them.
	MustSucceed(t, os.Mkdir(filepath.Join(directory, "root/b"), 0o777))
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "root/b/file"), data, 0o666))
	expectSyncs(storage.Append(ctx, "b/file", data), "root", "root/b", "root/b/file")
}

func TestConcurrentWritersShareOneLaterSync(t *testing.T) {
	for _, operation := range []string{"append", "mkdir"} {
		synctest.Test(t, func(t *testing.T) {
			storage := New(t.TempDir(), transport.Options{})
			MustSucceed(t, storage.Append(t.Context(), "log", []byte("x")))
			var syncCount, doneCount atomic.Int64
			release := make(chan struct{})
			storage.syncer.fsync = func(*os.File) error {
				syncCount.Add(1)
				<-release
				return nil
			}
			for writerIndex := range 20 {
				go func() {
					var err error
					if operation == "append" {
						err = storage.Append(t.Context(), "log", []byte("x"))
					} else {
						err = storage.Mkdir(t.Context(), string(rune('a'+writerIndex)))
					}
					if err == nil {
						doneCount.Add(1)
					}
				}()
				synctest.Wait()
			}
			// The first sync began before the other 19 writes, so it acknowledges only its own.
			for _, expectedCount := range []int64{1, 20} {
				release <- struct{}{}
				synctest.Wait()
				if doneCount.Load() != expectedCount || syncCount.Load() != 2 {
					t.Fatalf("%s: %d acknowledged with %d syncs, expected %d with 2", operation, doneCount.Load(), syncCount.Load(), expectedCount)
				}
			}
			if len(storage.syncer.queues) != 0 {
				t.Errorf("%d sync queues remain", len(storage.syncer.queues))
			}
		})
	}
}

func TestFailedSyncStopsAllWrites(t *testing.T) {
	ctx, storage := t.Context(), New(t.TempDir(), transport.Options{})
	MustSucceed(t, storage.Append(ctx, "file", []byte("a")))
	storage.syncer.fsync = func(*os.File) error { return syscall.EIO }
	ExpectError(t, storage.Append(ctx, "file", []byte("b")), ErrSyncFailed)
	storage.syncer.fsync = (*os.File).Sync
	for _, err := range []error{storage.Append(ctx, "file", nil), storage.Replace(ctx, "other", nil), storage.Mkdir(ctx, "directory"),
		storage.Truncate(ctx, "file", 0), storage.Delete(ctx, "file")} {
		ExpectError(t, err, ErrSyncFailed)
	}
	if data, err := storage.Read(ctx, "file", 0, 1); err != nil || string(data) != "a" {
		t.Errorf("Read = %q, %v; expected reads to continue", data, err)
	}
}

func TestSymbolicLinksCannotLeaveTheRoot(t *testing.T) {
	ctx, root, outside := t.Context(), t.TempDir(), t.TempDir()
	MustSucceed(t, os.WriteFile(filepath.Join(outside, "file"), []byte("private"), 0o666))
	relativeOutside, err := filepath.Rel(root, outside)
	MustSucceed(t, errors.Join(err, os.Symlink(outside, filepath.Join(root, "absolute")), os.Symlink(relativeOutside, filepath.Join(root, "relative")),
		os.Symlink(filepath.Join(outside, "file"), filepath.Join(root, "link"))))
	storage := New(root, transport.Options{})
	for _, name := range []string{"absolute/file", "relative/file", "link"} {
		_, readErr := storage.Read(ctx, name, 0, 10)
		_, statErr := storage.Stat(ctx, name)
		for _, err := range []error{readErr, statErr, storage.Append(ctx, name, []byte("x")), storage.Truncate(ctx, name, 0)} {
			ExpectError(t, err, transport.ErrRejected)
		}
	}
	_, listErr := storage.List(ctx, "relative")
	for _, err := range []error{listErr, storage.Mkdir(ctx, "relative/new"), storage.Replace(ctx, "relative/file", nil), storage.Delete(ctx, "relative/file")} {
		ExpectError(t, err, transport.ErrRejected)
	}
	MustSucceed(t, storage.Replace(ctx, "link", []byte("replaces the link itself")))
	if data, err := os.ReadFile(filepath.Join(outside, "file")); err != nil || string(data) != "private" {
		t.Errorf("the outside file has %q, %v", data, err)
	}
}

func TestReplacedRootIsUsedAtOnce(t *testing.T) {
	root := filepath.Join(t.TempDir(), "root")
	storage := New(root, transport.Options{})
	MustSucceed(t, errors.Join(storage.Mkdir(t.Context(), "."), storage.Append(t.Context(), "file", []byte("old"))))
	MustSucceed(t, errors.Join(os.Rename(root, root+".old"), os.Mkdir(root, 0o777), storage.Append(t.Context(), "file", []byte("new"))))
	if data, err := os.ReadFile(filepath.Join(root, "file")); err != nil || string(data) != "new" {
		t.Errorf("the new directory's file has %q, %v", data, err)
	}
}

func TestDeleteRemovesAbandonedTemporaryFiles(t *testing.T) {
	ctx, storage := t.Context(), New(t.TempDir(), transport.Options{})
	MustSucceed(t, storage.Mkdir(ctx, "lock"))
	MustSucceed(t, storage.Append(ctx, remotepath.NewTemporary("lock/file"), []byte("x")))
	MustSucceed(t, storage.Delete(ctx, "lock"))
	_, err := storage.Stat(ctx, "lock")
	ExpectError(t, err, fs.ErrNotExist)
}
