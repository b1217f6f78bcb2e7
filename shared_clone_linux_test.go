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
func TestExportOfACloneWithAnAccessControlListIsPrivate(t *testing.T) {
	w := newWorkingDirectory(t)
	list := mustReturn(binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{0x01, 7, 0}, {0x02, 5, uint32(os.Getuid())}, {0x04, 0, 0}, {0x10, 5, 0}, {0x20, 0, 0}})) // owner, user, group, mask, others
	if err := unix.Setxattr(getStoreDirectory(w.repository.directory), "system.posix_acl_access", list, 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else {
		mustSucceed(err)
	}
	w.path = t.TempDir()
	mustReturn(w.exportFiles(ExportOptions{}))
	if mode := mustReturn(os.Stat(filepath.Join(w.path, "notes"))).Mode(); mode != 0o600 {
		t.Errorf("the file has the mode %v, expected 0600", mode)
	}
}
