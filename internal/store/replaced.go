package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/vfs"
)

// ErrReplaced marks a Store whose files were replaced after Open, as by the restore of a backup. A Store
// finds the manifest by its path but keeps packs and runs open, so it would mix the two repositories.
// It also marks a Store that may have lost unflushed objects, as to a failed sync. The error is permanent.
var ErrReplaced = errors.New("the repository was replaced while this process had it open")

// checkNotReplaced returns ErrReplaced if the directory, or a pack that is open for reading, is no longer
// the one at its path.
func (s *Store) checkNotReplaced() error {
	s.detectReplacement(s.Files.directory, s.directoryInfo)
	for number, file := range s.packReaders.Range {
		s.detectPackReplacement(number.(uint32), file.(vfs.File))
	}
	return s.getReplacementError()
}

func (s *Store) detectPackReplacement(number uint32, file vfs.File) {
	if opened, err := file.Stat(); err == nil {
		s.detectReplacement(s.Files.getNumberedPath(packDirectory, number), opened)
	}
}

// detectReplacement ignores a missing path, which is corruption and is reported by the access that needs it.
func (s *Store) detectReplacement(path string, opened vfs.Info) {
	if current, err := s.Files.fsys.Stat(path); err == nil && !current.IsSameFile(opened) {
		s.isReplaced.Store(true)
	}
}

// checkSameFile returns ErrReplaced unless path is the open file that opened describes.
func (s *Store) checkSameFile(path string, opened vfs.Info) error {
	current, err := s.Files.fsys.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !current.IsSameFile(opened)) {
		return s.recordLoss(fmt.Errorf("%s was deleted or replaced", path))
	}
	return err
}

// recordLoss makes the Store fail permanently, because cause may have destroyed unflushed objects. It returns that error.
func (s *Store) recordLoss(cause error) error {
	err := failure.Errorf(ErrReplaced, "the data that this command has just written to the clone may be lost; check that its disk works and has free space, and repeat the command: %w", cause)
	s.lossError.CompareAndSwap(nil, &err)
	return err
}

func (s *Store) getReplacementError() error {
	if s.isReplaced.Load() {
		return fmt.Errorf("%s: %w; start the command again", s.Files.directory, ErrReplaced)
	}
	if err := s.lossError.Load(); err != nil {
		return *err
	}
	return nil
}

// canFollow reports whether commits can have turned previous into m, whose two files are identical.
func (m *manifest) canFollow(previous *manifest) bool {
	if m.seed != previous.seed {
		return m.nextRunNumber > previous.nextRunNumber
	}
	return previous.hasLastEditIn(m.file)
}

// hasLastEditIn returns false if file has other bytes, or none, at the offset of the last edit of m.
func (m *manifest) hasLastEditIn(file vfs.File) bool {
	if m.lastEditOffset == 0 {
		return true
	}
	header, err := vfs.ReadRange(file, m.lastEditOffset, frameHeaderSize)
	return err != nil || bytes.Equal(header, m.lastEditHeader[:])
}
