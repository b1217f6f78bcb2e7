package remotetest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/replica"
)

// ListFiles returns the entries of a directory of the server at index.
func (r *Remote) ListFiles(index int, directory string) []os.DirEntry {
	return MustReturn(os.ReadDir(filepath.Join(r.Roots[index], directory)))
}

// BackUp returns a copy of the directory of the server at index.
func (r *Remote) BackUp(index int) string {
	backup := r.T.TempDir()
	MustSucceed(os.CopyFS(backup, os.DirFS(r.Roots[index])))
	return backup
}

// ReplaceDisk empties a server's directory, and fills it from backup unless that is empty.
func (r *Remote) ReplaceDisk(index int, backup string) {
	if r.AnnouncesReplacements {
		replacedRoots.Store(r.URLs[index], r.Roots[index])
		r.T.Cleanup(func() { replacedRoots.Delete(r.URLs[index]) })
	}
	// A recursive deletion would race with a write that the server has not finished.
	oldDisk := r.T.TempDir()
	for _, entry := range r.ListFiles(index, ".") {
		if err := os.Rename(filepath.Join(r.Roots[index], entry.Name()), filepath.Join(oldDisk, entry.Name())); !errors.Is(err, fs.ErrNotExist) {
			MustSucceed(err)
		}
	}
	if backup == "" {
		return
	}
	if err := os.CopyFS(r.Roots[index], os.DirFS(backup)); errors.Is(err, fs.ErrExist) {
		r.ReplaceDisk(index, backup) // such a write has created one of the files
	} else {
		MustSucceed(err)
	}
}

// replacedRoots maps the URL of each server to its directory, from ReplaceDisk until AnnounceReplacements.
var replacedRoots sync.Map

// AnnounceReplacements does what the operator must do before the repair that follows ReplaceDisk: it gives a
// restored store directory a new name. It reports whether the repair of the named remote then needs an admission.
func AnnounceReplacements(repository *bkv.Repository, remoteName string) (needsAdmission bool) {
	target, _ := repository.GetRemote(remoteName) // the repair reports an unknown name
	for _, url := range target.URLs {
		if root, isReplaced := replacedRoots.LoadAndDelete(url); isReplaced {
			needsAdmission = true
			for _, path := range MustReturn(filepath.Glob(filepath.Join(root.(string), replica.StorePrefix+"*"))) {
				MustSucceed(os.Rename(path, filepath.Join(root.(string), replica.StorePrefix+rand.Text())))
			}
		}
	}
	return needsAdmission
}

// TakeBackups copies every server, and returns the function that restores the servers at indexes, or all.
func (r *Remote) TakeBackups() (restoreBackups func(indexes ...int)) {
	var backups []string
	for index := range r.Roots {
		backups = append(backups, r.BackUp(index))
	}
	return func(indexes ...int) {
		if len(indexes) == 0 {
			indexes = []int{0, 1}[:len(r.Servers)]
		}
		for _, index := range indexes {
			r.ReplaceDisk(index, backups[index])
		}
	}
}

// RestoreFiles replaces the files that match pattern by those of backup, as if they had been copied earlier
// than the others.
func (r *Remote) RestoreFiles(index int, backup, pattern string) {
	r.T.Helper()
	for _, path := range r.mustGlobFiles(index, pattern) {
		earlier, err := os.ReadFile(filepath.Join(backup, MustReturn(filepath.Rel(r.Roots[index], path))))
		if err == nil {
			EditFile(path, func([]byte) []byte { return earlier })
		} else {
			MustSucceed(os.Remove(path))
		}
	}
}

// EditFile replaces the content of the file at path by the result of edit.
func EditFile(path string, edit func([]byte) []byte) {
	MustSucceed(os.Chmod(path, 0o644))
	original := MustReturn(os.ReadFile(path))
	edited := edit(original)
	// os.WriteFile would show an empty file to background maintenance, which is a loss.
	file := MustReturn(os.OpenFile(path, os.O_WRONLY, 0))
	MustReturn(file.Write(edited))
	if len(edited) < len(original) {
		MustSucceed(file.Truncate(int64(len(edited))))
	}
	MustSucceed(file.Close())
}

// EditFiles calls EditFile for each result of GlobFiles.
func (r *Remote) EditFiles(index int, pattern string, edit func([]byte) []byte) {
	r.T.Helper()
	for _, path := range r.mustGlobFiles(index, pattern) {
		EditFile(path, edit)
	}
}

// ZeroMiddle clears up to 900 bytes from the middle of data on.
func ZeroMiddle(data []byte) []byte {
	clear(data[len(data)/2:][:min(900, len(data)/2)])
	return data
}

// CorruptValue changes a byte of each copy of a value in the files, and returns the last such file.
func CorruptValue(t *testing.T, paths []string, value string) (corruptPath string) {
	for _, path := range paths {
		EditFile(path, func(data []byte) []byte {
			if offset := bytes.Index(data, []byte(value)); offset >= 0 {
				data[offset], corruptPath = data[offset]^1, path
			}
			return data
		})
	}
	if corruptPath == "" {
		t.Fatal("no file holds the value")
	}
	return corruptPath
}

// HalveDataFiles truncates each data file of a server to half its size.
func (r *Remote) HalveDataFiles(index int) {
	for _, path := range r.GlobFiles(index, "packs/*.data") {
		MustSucceed(os.Truncate(path, MustReturn(os.Stat(path)).Size()/2))
	}
}

// mustGlobFiles is GlobFiles for a fault, which a pattern without a match would omit.
func (r *Remote) mustGlobFiles(index int, pattern string) []string {
	r.T.Helper()
	paths := r.GlobFiles(index, pattern)
	if len(paths) == 0 {
		r.T.Errorf("no file of server %d matches %s", index, pattern)
	}
	return paths
}
