package staging

import (
	"errors"
	"os"
)

// TemporaryFile is a file that is deleted when it is closed.
type TemporaryFile struct{ *os.File }

// CreateTemporaryFile creates a TemporaryFile in directory.
func CreateTemporaryFile(directory string) (*TemporaryFile, error) {
	file, err := os.CreateTemp(directory, "staging-*.tmp")
	if err != nil {
		return nil, err
	}
	// An unlinked file is freed even if the process is killed. Windows refuses, so Close tries again.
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
