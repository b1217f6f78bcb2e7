package worktree_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/worktree"

	"golang.org/x/sys/unix"
)

// holdLease takes a lease on path, and releases it when another open requests that, as a file server does.
func holdLease(t *testing.T, path string, leaseType int) {
	file := mustReturn(os.Open(path))
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, leaseType); err != nil {
		file.Close()
		t.Skip("the file system grants no lease:", err)
	}
	var holder sync.WaitGroup
	t.Cleanup(holder.Wait)
	holder.Go(func() {
		defer file.Close()
		for t.Context().Err() == nil && mustReturn(unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)) == leaseType {
			time.Sleep(time.Millisecond)
		}
	})
}

func TestImportWaitsForLease(t *testing.T) {
	files := map[string]string{"run.csv": "1,2\n"}
	repository, directory := mustInit(t), createDirectory(t, files)
	holdLease(t, filepath.Join(directory, "run.csv"), unix.F_WRLCK)
	mustReturn(repository.ImportDirectory(t.Context(), directory, ImportOptions{}))
	expectStaged(t, repository, files)
}

func TestStoreWaitsForLease(t *testing.T) {
	repository := initWithValues(t, map[string]string{"first": "1"})
	holdLease(t, filepath.Join(repo.GetStoreDirectory(repository.Directory()), "manifest"), unix.F_RDLCK)
	mustSucceed(repository.PutBytes(t.Context(), "second", []byte("2")))
	expectStaged(t, repository, map[string]string{"first": "1", "second": "2"})
}

func TestExportKeepsAccessControlList(t *testing.T) {
	const accessAttribute, defaultAttribute = "system.posix_acl_access", "system.posix_acl_default"
	// user::rw-, user:12345:rw-, group::---, mask::rw-, other::---
	list := mustReturn(hex.DecodeString("02000000" + "01000600ffffffff" + "0200060039300000" +
		"04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff"))
	directory := createDirectory(t, map[string]string{"day/shared": "1", "day/plain": "1"})
	if err := unix.Setxattr(filepath.Join(directory, "day/shared"), accessAttribute, list, 0); err != nil {
		t.Skip("the file system has no POSIX ACLs:", err)
	}
	mustSucceed(unix.Setxattr(filepath.Join(directory, "day"), defaultAttribute, list, 0))
	snapshot := openSnapshotAfterImport(t, directory, map[string]string{"day/shared": "2", "day/plain": "2"})
	mustReturn(snapshot.ExportDirectory(t.Context(), directory, ExportOptions{}))
	for name, expected := range map[string][]byte{"day/shared": list, "day/plain": nil} {
		actual := make([]byte, 2*len(list))
		size, _ := unix.Getxattr(filepath.Join(directory, name), accessAttribute, actual)
		if actual = actual[:max(size, 0)]; !bytes.Equal(actual, expected) {
			t.Errorf("%s has the ACL %x, expected %x", name, actual, expected)
		}
	}
}

func TestMinAgeSkipsBackdatedCopy(t *testing.T) {
	directory := createDirectory(t, map[string]string{"run.bin": "first half"})
	result := mustReturn(mustInit(t).ImportDirectory(t.Context(), directory, ImportOptions{MinAge: time.Hour}))
	if result.KeyCount != 0 || len(result.Skipped) != 1 || result.Skipped[0].Cause != SkipTooRecent {
		t.Errorf("result = %+v, expected one file that is too recent", result)
	}
}

func TestIncompleteLineOfOpenFileIsLeftOut(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	writer := mustReturn(os.Create(filepath.Join(w.path, "run.log")))
	mustReturn(writer.WriteString("1"))
	w.importFiles(ImportOptions{}, "run.log:changing")
	mustReturn(writer.WriteString("23.5\n4"))
	if result := w.importFiles(ImportOptions{}); result.GrowingCount != 1 {
		t.Errorf("result = %+v, expected 1 growing file", result)
	}
	w.expectValue("run.log", "123.5\n")
	mustSucceed(writer.Close())
	w.importFiles(ImportOptions{})
	w.expectValue("run.log", "123.5\n4")
}

func TestPrivateFileStaysPrivate(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{".env": "secret", "a.csv": "1"})}
	getMode := func(path string) fs.FileMode { return mustReturn(os.Stat(path)).Mode().Perm() }
	expectMode := func(path string, expected fs.FileMode) {
		t.Helper()
		if actual := getMode(path); actual != expected {
			t.Errorf("%s has the mode %o, expected %o", path, actual, expected)
		}
	}
	storeDirectory, privatePath := repo.GetStoreDirectory(w.repository.Directory()), filepath.Join(w.path, ".env")
	defaultMode := getMode(privatePath)
	expectMode(storeDirectory, 0o700)
	mustSucceed(errors.Join(os.Chmod(privatePath, 0o600), os.Chmod(filepath.Join(w.path, "a.csv"), 0o644)))
	for _, stageFile := range []func(){
		func() { w.importFiles(ImportOptions{}) },
		func() {
			mustSucceed(w.repository.PutFile(t.Context(), "token", privatePath, strings.NewReader("secret")))
		},
	} {
		mustSucceed(os.Chmod(storeDirectory, 0o755))
		stageFile()
		expectMode(storeDirectory, 0o700)
	}
	// No file was imported into the second repository, as in another clone.
	for _, w.repository = range []*Repository{w.repository, initWithValues(t, map[string]string{".env": "secret"})} {
		expectExportedMode := func(options ExportOptions, expected fs.FileMode) {
			t.Helper()
			w.path = t.TempDir()
			mustReturn(w.exportFiles(options))
			snapshot := mustReturn(w.repository.OpenSnapshot(t.Context(), Staged))
			mustReturn(snapshot.ExportJSONLinesFile(t.Context(), filepath.Join(w.path, "all.jsonl"), options))
			expectMode(filepath.Join(w.path, ".env"), expected)
			expectMode(filepath.Join(w.path, "all.jsonl"), expected)
		}
		expectExportedMode(ExportOptions{}, 0o600)
		expectExportedMode(ExportOptions{Shared: true}, defaultMode)
		mustSucceed(os.Chmod(repo.GetStoreDirectory(w.repository.Directory()), 0o755))
		expectExportedMode(ExportOptions{}, defaultMode)
	}
}

func TestExportByRootLeavesOtherUsersRepositoryUnchanged(t *testing.T) {
	w := &workingDirectory{t, initWithValues(t, map[string]string{"a": "1"}), t.TempDir()}
	if err := os.Chown(repo.GetStoreDirectory(w.repository.Directory()), 12345, -1); err != nil {
		t.Skip("the test requires root:", err)
	}
	w.repository = mustReturn(Open(w.repository.Directory(), Options{}))
	defer w.repository.Close()
	result := mustReturn(w.exportFiles(ExportOptions{}))
	if root := mustReturn(getWorktree(w.repository).Store.GetMetadata(worktree.BaselineMetadata)); root != nil || len(result.Warnings) != 1 {
		t.Errorf("the export recorded %x and warned %q, expected only a warning", root, result.Warnings)
	}
	expectFiles(t, w.path, map[string]string{"a": "1"})
}
