package worktree_test

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/repo"

	"golang.org/x/sys/unix"
)

// With an access control list, the group bits of a mode are its mask, and not the access of the group.
func setAccessControlList(t *testing.T, path, kind string) {
	setAccessEntries(t, path, kind, accessEntry{0x02, 5, uint32(os.Getuid())}, accessEntry{0x04, 0, 0}) // user, group
}

type accessEntry struct {
	Tag, Permissions uint16
	ID               uint32
}

func setAccessEntries(t *testing.T, path, kind string, entries ...accessEntry) {
	entries = slices.Concat([]accessEntry{{0x01, 7, 0}}, entries, []accessEntry{{0x10, 5, 0}, {0x20, 0, 0}}) // owner, mask, others
	list := mustReturn(binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries))
	if err := unix.Setxattr(path, "system.posix_acl_"+kind, list, 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else {
		mustSucceed(err)
	}
}

func TestExportOfACloneWithAnAccessControlListIsPrivate(t *testing.T) {
	w := newWorkingDirectory(t)
	setAccessControlList(t, repo.GetStoreDirectory(w.repository.Directory()), "access")
	w.path = t.TempDir()
	mustReturn(w.exportFiles(ExportOptions{}))
	if mode := mustReturn(os.Stat(filepath.Join(w.path, "notes"))).Mode(); mode != 0o600 {
		t.Errorf("the file has the mode %v, expected 0600", mode)
	}
}

func TestExportIntoADirectoryWithADefaultAccessControlListIsPrivate(t *testing.T) {
	w := newGroupClone(t)
	setAccessControlList(t, w.path, "default")
	mustReturn(w.exportFiles(ExportOptions{}))
	if mode := mustReturn(os.Stat(filepath.Join(w.path, "gain"))).Mode(); mode != 0o600 {
		t.Errorf("the file has the mode %v, expected 0600", mode)
	}
}

func TestAccessControlListDoesNotKeepACloneOpen(t *testing.T) {
	for _, isOnStore := range []bool{false, true} {
		w := newGroupClone(t)
		filePath, storePath := filepath.Join(w.path, "secret"), repo.GetStoreDirectory(w.repository.Directory())
		mustSucceed(errors.Join(os.WriteFile(filePath, []byte("1"), 0o640), os.Chmod(filePath, 0o640), os.Chmod(w.path, 0o755)))
		setAccessControlList(t, map[bool]string{false: filePath, true: storePath}[isOnStore], "access")
		w.importFiles(ImportOptions{})
		if mode := mustReturn(os.Stat(storePath)).Mode().Perm(); mode != 0o700 {
			t.Errorf("isOnStore = %t: the store has the mode %v, expected 0700", isOnStore, mode)
		}
	}
}

func TestEqualAccessControlListsKeepACloneOpen(t *testing.T) {
	w := newGroupClone(t)
	w.writeFile("result", "1")
	storePath := repo.GetStoreDirectory(w.repository.Directory())
	for _, path := range []string{w.path, filepath.Join(w.path, "result"), storePath} {
		setAccessControlList(t, path, "access")
	}
	w.importFiles(ImportOptions{})
	if mode := mustReturn(os.Stat(storePath)).Mode().Perm(); mode != 0o750 {
		t.Errorf("the store has the mode %v, expected 0750", mode)
	}
}

func TestAccessControlListOfAWrappedFileClosesAClone(t *testing.T) {
	w := newGroupClone(t)
	w.writeFile("secret", "1")
	setAccessControlList(t, filepath.Join(w.path, "secret"), "access")
	file := mustReturn(os.Open(filepath.Join(w.path, "secret")))
	defer file.Close()
	mustSucceed(w.repository.Put(t.Context(), "secret", struct{ *os.File }{file}))
	if mode := mustReturn(os.Stat(repo.GetStoreDirectory(w.repository.Directory()))).Mode().Perm(); mode != 0o700 {
		t.Errorf("the store has the mode %v, expected 0700", mode)
	}
}

func TestAccessControlListsAreComparedByTheirReaders(t *testing.T) {
	group, deniedUser := accessEntry{0x04, 5, 0}, accessEntry{0x02, 0, uint32(os.Getuid())}
	for name, test := range map[string]struct {
		store, file  []accessEntry
		expectedMode os.FileMode
	}{
		"user that the file denies": {[]accessEntry{group}, []accessEntry{deniedUser, group}, 0o700},
		"user that both deny":       {[]accessEntry{deniedUser, group}, []accessEntry{deniedUser, group}, 0o750},
		"named owning group":        {[]accessEntry{group, {0x08, 5, uint32(os.Getgid())}}, []accessEntry{group}, 0o750},
	} {
		t.Run(name, func(t *testing.T) {
			w := newGroupClone(t)
			w.writeFile("result", "1")
			storePath, filePath := repo.GetStoreDirectory(w.repository.Directory()), filepath.Join(w.path, "result")
			mustSucceed(errors.Join(os.Chown(storePath, -1, os.Getgid()), os.Chown(filePath, -1, os.Getgid())))
			setAccessEntries(t, storePath, "access", test.store...)
			setAccessEntries(t, filePath, "access", test.file...)
			mustSucceed(w.repository.PutFile(t.Context(), "result", filePath, strings.NewReader("1")))
			if mode := mustReturn(os.Stat(storePath)).Mode().Perm(); mode != test.expectedMode {
				t.Errorf("the store has the mode %v, expected %v", mode, test.expectedMode)
			}
		})
	}
}

func TestPrivateFileOfABatchOrAResolutionClosesAClone(t *testing.T) {
	for name, storeFile := range map[string]func(*workingDirectory, *os.File){
		"batch": func(w *workingDirectory, file *os.File) {
			mustSucceed(w.repository.Update(w.t.Context(), func(batch *Batch) error { return batch.Put(w.t.Context(), "gain", file) }))
		},
		"resolution": func(w *workingDirectory, file *os.File) {
			mustReturn(w.repository.SwitchToNewBranch(w.t.Context(), "lab", "main"))
			w.commitValue("gain", "lab")
			mustReturn(w.repository.Switch(w.t.Context(), "main"))
			w.commitValue("gain", "main")
			mustReturn(w.repository.Merge(w.t.Context(), []string{"lab"}, MergeOptions{Resolutions: []Resolution{{Key: "gain", ValuePath: file.Name()}}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, file := newGroupClone(t), mustReturn(os.CreateTemp(t.TempDir(), "")) // mode 0600
			defer file.Close()
			storeFile(w, file)
			if mode := mustReturn(os.Stat(repo.GetStoreDirectory(w.repository.Directory()))).Mode().Perm(); mode != 0o700 {
				t.Errorf("the store has the mode %v, expected 0700", mode)
			}
		})
	}
}
