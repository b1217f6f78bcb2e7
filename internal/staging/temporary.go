package staging

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime"
)

// deleteOnCloseFlag is FILE_FLAG_DELETE_ON_CLOSE of Windows.
const deleteOnCloseFlag = 0x04000000

// TemporaryFile is a file that is deleted when it is closed.
type TemporaryFile struct{ *os.File }

// CreateTemporaryFile creates a TemporaryFile in directory.
func CreateTemporaryFile(directory string) (*TemporaryFile, error) {
	flags := os.O_RDWR | os.O_CREATE | os.O_EXCL
	if runtime.GOOS == "windows" {
		flags |= deleteOnCloseFlag
	}
	file, err := os.OpenFile(filepath.Join(cmp.Or(directory, os.TempDir()), "staging-"+rand.Text()+".tmp"), flags, 0o600)
	if err != nil {
		return nil, err
	}
	// An unlinked file is freed even if the process is killed. Windows refuses, and has the flag instead.
	_ = os.Remove(file.Name())
	return &TemporaryFile{file}, nil
}

// Close closes and deletes f.
func (f *TemporaryFile) Close() error {
	err := f.File.Close()
	if removeErr := os.Remove(f.Name()); !errors.Is(removeErr, os.ErrNotExist) {
		err = errors.Join(err, removeErr)
	}
	return err
}
