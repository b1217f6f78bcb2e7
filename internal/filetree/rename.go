//go:build linux || darwin

package filetree

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// renameExchange atomically exchanges two entries of parent.
func renameExchange(parent *os.Root, oldName, newName string) error {
	return renameWithFlags(parent, oldName, newName, exchangeFlag)
}

// renameNoReplace renames an entry of parent, or returns fs.ErrExist if newName exists.
func renameNoReplace(parent *os.Root, oldName, newName string) error {
	return renameWithFlags(parent, oldName, newName, noReplaceFlag)
}

// renameWithFlags returns errors.ErrUnsupported if the file system, such as NFS, does not support flags. Linux then reports
// EINVAL, and macOS reports ENOTSUP, which matches errors.ErrUnsupported by itself.
func renameWithFlags(parent *os.Root, oldName, newName string, flags uint) error {
	directory, err := parent.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	err = renameAt(int(directory.Fd()), oldName, int(directory.Fd()), newName, flags)
	if errors.Is(err, unix.EINVAL) {
		return errors.ErrUnsupported
	} else if err != nil {
		return &os.LinkError{Op: "rename", Old: oldName, New: newName, Err: err}
	}
	return nil
}
