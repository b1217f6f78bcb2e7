package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/vfs"
)

// MaxFileSize is the length of the longest side file.
const MaxFileSize = 256 << 20

// A side file starts with two slots. Each describes one version of the contents by four uint32
// fields: sequence number, offset, length, and the CRC-32 of those three and the contents. An
// unsynced write goes to unused bytes and then to the older slot. That is atomic without creating
// or renaming a file, which would wait for the file system's journal. A durable write does the same,
// but only beside a version that is known to be durable. It ends by storing that fact in the older slot.
const (
	slotSize       = 16
	slotFieldsSize = 12
	fileHeaderSize = 2 * slotSize
)

type fileVersion struct{ sequence, offset, length uint32 }

func (v fileVersion) getSlotOffset() int64 { return int64(v.sequence%2) * slotSize }

func (v fileVersion) getEnd() int64 { return int64(v.offset) + int64(v.length) }

func (v fileVersion) encodeSlot(contents []byte) []byte {
	slot := make([]byte, 0, slotSize)
	for _, field := range [...]uint32{v.sequence, v.offset, v.length} {
		slot = binary.LittleEndian.AppendUint32(slot, field)
	}
	return binary.LittleEndian.AppendUint32(slot, updateChecksum(updateChecksum(0, slot[:slotFieldsSize]), contents))
}

// getDurabilityMarker returns the invalid version whose slot states that v and the name of its file are durable.
func (v fileVersion) getDurabilityMarker() fileVersion {
	return fileVersion{sequence: v.sequence - 1, offset: math.MaxUint32}
}

// markDurable follows the sync of v in file. A failure only makes the next durable write replace the file.
func (v fileVersion) markDurable(file vfs.File) {
	marker := v.getDurabilityMarker()
	_, _ = file.WriteAt(marker.encodeSlot(nil), marker.getSlotOffset())
}

// isMarkedDurable reports whether file, which has a whole header, has the result of markDurable.
func (v fileVersion) isMarkedDurable(file []byte) bool {
	marker := v.getDurabilityMarker()
	return bytes.HasPrefix(file[marker.getSlotOffset():], marker.encodeSlot(nil))
}

// findNewestVersion returns the newest valid version in a side file, and whether no slot claims to
// be newer.
func findNewestVersion(file []byte) (newest fileVersion, found, isLatest bool) {
	if len(file) < fileHeaderSize {
		return newest, false, false
	}
	var versions [2]fileVersion
	for index := range versions {
		slot := file[index*slotSize:]
		versions[index] = fileVersion{binary.LittleEndian.Uint32(slot), binary.LittleEndian.Uint32(slot[4:]), binary.LittleEndian.Uint32(slot[8:])}
	}
	if int32(versions[1].sequence-versions[0].sequence) > 0 {
		versions[0], versions[1] = versions[1], versions[0]
	}
	for index, version := range versions {
		if version.getEnd() <= int64(len(file)) && bytes.HasPrefix(file[version.getSlotOffset():], version.encodeSlot(file[version.offset:version.getEnd()])) {
			return version, true, index == 0
		}
	}
	return newest, false, false
}

func (s *Files) getFilePath(name string) string {
	return filepath.Join(s.directory, fileDirectory, escapeName(name)+".data")
}

// ReadFile returns the contents of the named side file. The error matches fs.ErrNotExist if the
// file is missing, and failure.ErrCorrupt if it is torn, corrupt or unreadable.
func (s *Files) ReadFile(name string) ([]byte, error) {
	path := s.getFilePath(name)
	var previous []byte
	for isRetry := false; ; isRetry = true {
		file, err := vfs.ReadFile(s.fsys, path)
		if vfs.IsMediaError(err) {
			return nil, failure.Errorf(failure.ErrCorrupt, "%w; restore it from a backup, or delete it", err)
		} else if err != nil {
			return nil, err
		}
		// A read that overlaps a write can see invalid bytes, but not the same ones twice.
		version, found, isLatest := findNewestVersion(file)
		isStable := isRetry && bytes.Equal(file, previous)
		if isLatest || found && isStable {
			return file[version.offset:version.getEnd():version.getEnd()], nil
		}
		if isStable {
			return nil, failure.Errorf(failure.ErrCorrupt, "%s fails its checksum; restore it from a backup, or delete it", path)
		}
		previous = file
	}
}

// ReadFile is Files.ReadFile.
func (s *Store) ReadFile(name string) ([]byte, error) { return s.Files.ReadFile(name) }

// WriteFile atomically replaces the named side file. Unless durable is set, a power loss may leave
// the file missing, torn, or with earlier contents.
func (s *Store) WriteFile(name string, data []byte, durable bool) error {
	if len(data) > MaxFileSize {
		return failure.Errorf(failure.ErrInvalid, "side file %q has %d bytes; the limit is %d", name, len(data), MaxFileSize)
	}
	unlock, err := s.lockSideFiles()
	if err != nil {
		return err
	}
	defer unlock()
	return s.Files.writeLockedFile(name, data, durable)
}

// writeOwnFile replaces a side file without a sync, and without fileLock. The caller holds a lock that excludes the file's other writers.
func (s *Store) writeOwnFile(name string, data []byte) error {
	if err := s.checkDirectory(); err != nil {
		return err
	}
	return s.Files.writeLockedFile(name, data, false)
}

func (s *Files) writeLockedFile(name string, data []byte, durable bool) error {
	path := s.getFilePath(name)
	mayOverwrite := !durable || len(data) <= maxUnusedFileSize
	if mayOverwrite {
		if err := s.overwriteFile(path, data, durable); !errors.Is(err, fs.ErrNotExist) && !vfs.IsMediaError(err) {
			return err
		}
	}
	first := fileVersion{sequence: 1, offset: fileHeaderSize, length: uint32(len(data))}
	file := append(make([]byte, fileHeaderSize, fileHeaderSize+len(data)), data...)
	copy(file[first.getSlotOffset():], first.encodeSlot(data))
	if err := vfs.ReplaceFile(s.fsys, path, file, durable); err != nil || !durable || !mayOverwrite {
		return err
	}
	if replaced, err := s.fsys.OpenFile(path, os.O_RDWR); err == nil {
		defer replaced.Close()
		first.markDurable(replaced)
	}
	return nil
}

// checkDirectory fails with ErrReplaced, so that the state of one repository is not written to another.
func (s *Store) checkDirectory() error {
	s.detectReplacement(s.Files.directory, s.directoryInfo)
	return s.getReplacementError()
}

func (s *Store) lockSideFiles() (unlock func(), err error) {
	if err := s.checkDirectory(); err != nil {
		return nil, err
	}
	return s.lockInternal(context.Background(), fileLock)
}

// maxUnusedFileSize is what a side file may hold beyond four copies of its contents. Every read and
// write pays for the whole file.
const maxUnusedFileSize = 64 << 10

// overwriteFile adds a version in place. It returns fs.ErrNotExist if the file must be replaced
// instead, because it has no valid version or is mostly unused. With durable, so must a file without
// a durability marker: its writer may have been killed before a sync, or that may have failed.
func (s *Files) overwriteFile(path string, data []byte, durable bool) error {
	file, err := s.fsys.OpenFile(path, os.O_RDWR)
	if err != nil {
		return err
	}
	defer file.Close()
	contents, err := vfs.ReadAll(file)
	if err != nil {
		return err
	}
	current, found, isLatest := findNewestVersion(contents)
	if !found || !isLatest || len(contents) > 4*len(data)+maxUnusedFileSize || (durable && !current.isMarkedDurable(contents)) {
		return fs.ErrNotExist
	}
	if bytes.Equal(contents[current.offset:current.getEnd()], data) {
		return nil
	}
	next := fileVersion{sequence: current.sequence + 1, offset: fileHeaderSize, length: uint32(len(data))}
	if next.getEnd() > int64(current.offset) {
		next.offset = uint32(current.getEnd())
	}
	if _, err := file.WriteAt(data, int64(next.offset)); err != nil {
		return err
	}
	if _, err = file.WriteAt(next.encodeSlot(data), next.getSlotOffset()); err != nil || !durable {
		return err
	}
	if err = file.Sync(); err == nil {
		next.markDurable(file)
	}
	return err
}
