package bkv

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// With an access control list, the group bits of a mode are its mask, and not the access of the group.
func setAccessControlList(t *testing.T, path, kind string) {
	list := mustReturn(binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{0x01, 7, 0}, {0x02, 5, uint32(os.Getuid())}, {0x04, 0, 0}, {0x10, 5, 0}, {0x20, 0, 0}})) // owner, user, group, mask, others
	if err := unix.Setxattr(path, "system.posix_acl_"+kind, list, 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else {
		mustSucceed(err)
	}
}

func TestExportOfACloneWithAnAccessControlListIsPrivate(t *testing.T) {
	w := newWorkingDirectory(t)
	setAccessControlList(t, getStoreDirectory(w.repository.directory), "access")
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
		filePath, storePath := filepath.Join(w.path, "secret"), getStoreDirectory(w.repository.directory)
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
	storePath := getStoreDirectory(w.repository.directory)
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
	if mode := mustReturn(os.Stat(getStoreDirectory(w.repository.directory))).Mode().Perm(); mode != 0o700 {
		t.Errorf("the store has the mode %v, expected 0700", mode)
	}
}
