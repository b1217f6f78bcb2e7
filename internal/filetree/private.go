package filetree

import (
	"fmt"
	"io/fs"
	"os"
)

// IsPrivate reports whether the mode of a file denies other users to read it.
func IsPrivate(info fs.FileInfo) bool { return info.Mode().Perm()&0o004 == 0 }

// ProtectStore closes storeDirectory to the users who cannot read the file at path, which info describes. Call it
// before any byte of that file is stored.
func ProtectStore(storeDirectory, path string, info fs.FileInfo) error {
	if !IsPrivate(info) {
		return nil
	}
	storeInfo, err := os.Stat(storeDirectory)
	if err != nil {
		return err
	}
	deniedBits := fs.FileMode(0o077)
	if info.Mode()&0o040 != 0 && storeInfo.Mode()&0o070 != 0 && haveSameGroup(info, storeInfo) &&
		!HasAccessControlList(path) && !HasAccessControlList(storeDirectory) {
		deniedBits = 0o007
	}
	if storeInfo.Mode()&deniedBits == 0 {
		return nil
	}
	if err := os.Chmod(storeDirectory, storeInfo.Mode()&^deniedBits); err != nil {
		return fmt.Errorf("it has the mode %04o, but other users can read the repository: %w", info.Mode().Perm(), err)
	}
	return nil
}
