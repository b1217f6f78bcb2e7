package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// The manifest is stored in two files with the same bytes, because one file cannot show whether its
// last edits were never completed or were destroyed later.
const manifestCopyName = "manifest-copy" // in indexDirectory

func (s *Files) getManifestCopyPath() string {
	return filepath.Join(s.directory, indexDirectory, manifestCopyName)
}

// listManifestPaths returns the primary file and the copy, which is the order in which they are written.
func (s *Files) listManifestPaths() []string {
	return []string{s.getPath(manifestName), s.getManifestCopyPath()}
}

// manifestFile is the content of one of the manifest's two files.
type manifestFile struct {
	path string
	file vfs.File // nil if it could not be opened
	info vfs.Info
	data []byte

	// replayed is the result of the valid frames. If the file has none, it is nil and problem says why.
	replayed *manifest
	runs     []runDescriptor
	problem  string
}

const problemMissing = "is missing"

// readManifestFile opens and reads path. A missing file or an unreadable sector sets problem, and is
// not an error.
func (s *Files) readManifestFile(path string) (_ *manifestFile, err error) {
	f := &manifestFile{path: path}
	f.file, f.info, err = vfs.OpenCurrent(s.fsys, path)
	if err == nil {
		f.data, err = vfs.ReadRange(f.file, 0, f.info.Size)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.problem = problemMissing
	case vfs.IsMediaError(err):
		f.problem = fmt.Sprintf("is unreadable (%v)", err)
	case err != nil:
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *manifestFile) close() {
	if f.file != nil {
		_ = f.file.Close() // Read-only.
	}
}

// replayFrames sets replayed and runs, or problem. Only an unknown format version is an error.
func (f *manifestFile) replayFrames() error {
	if f.problem != "" {
		return nil
	}
	versioned, hasPrefix := bytes.CutPrefix(f.data, []byte(formatPrefix))
	version, frames, hasNewline := bytes.Cut(versioned, []byte("\n"))
	if !hasPrefix || !hasNewline || len(version) == 0 || len(bytes.Trim(version, "0123456789")) > 0 {
		f.problem = "has no format line"
		return nil
	}
	isFormat1 := string(version) == plainFormatVersion
	if !isFormat1 && string(version) != formatVersion {
		return failure.Errorf(failure.ErrInvalid,
			"%s has format version %.20s, and this program reads up to version %s; upgrade bkv", f.path, version, formatVersion)
	}
	body, seed := readFrame(frames, 0)
	first, err := decodeSnapshot(body)
	snapshotEnd := int64(len(formatLine) + frameHeaderSize + len(body))
	replayed := &manifest{
		seed: seed, snapshotEnd: snapshotEnd, end: snapshotEnd, isFormat1: isFormat1,
		state: State{table: first.table}, packLengths: first.packLengths, nextRunNumber: first.nextRunNumber,
	}
	var entries []byte
	if err == nil {
		entries, err = replayed.replayEdits(f.data[snapshotEnd:])
	}
	if err != nil {
		f.problem = "is corrupt: " + err.Error()
		return nil
	}
	replayed.recentEntries = make(map[object.Hash]location, len(entries)/entrySize)
	replayed.addRecentEntries(entries)
	f.replayed, f.runs = replayed, first.runs
	return nil
}

// isAheadOf reports whether f holds a later state than other.
func (f *manifestFile) isAheadOf(other *manifestFile) bool {
	switch {
	case f.replayed == nil || other.replayed == nil:
		return f.replayed != nil
	case f.replayed.nextRunNumber != other.replayed.nextRunNumber:
		return f.replayed.nextRunNumber > other.replayed.nextRunNumber
	}
	return f.replayed.end > other.replayed.end && bytes.HasPrefix(f.data, other.data[:other.replayed.end])
}

// showsCommitAfter reports whether f's bytes prove that a frame beyond the end of replayed was synced.
func (f *manifestFile) showsCommitAfter(replayed *manifest) bool {
	// A confirmation at replayed.end itself confirms only the frames that replayed has.
	start := min(replayed.end+1, int64(len(f.data)))
	return containsConfirmation(f.data[start:], replayed.seed, start)
}

// describeLoss returns what committed data f lacks, given the newest of the two files, or "" if an
// interrupted write explains every difference.
func (f *manifestFile) describeLoss(newest *manifestFile) string {
	if f.replayed != nil && newest.showsCommitAfter(f.replayed) {
		return describeInvalidFrame(f.replayed.end)
	}
	return f.problem
}

func describeInvalidFrame(offset int64) string {
	return fmt.Sprintf("is corrupt: no valid frame at offset %d", offset)
}

// readManifest replays the newer of the two files, and returns the result without its runs, and their
// descriptors.
func (s *Files) readManifest() (*manifest, []runDescriptor, error) {
	primary, err := s.readManifestFile(s.getPath(manifestName))
	if err != nil {
		return nil, nil, err
	}
	var newest *manifestFile
	secondary, err := s.readManifestFile(s.getManifestCopyPath())
	if err == nil {
		secondary.close()
		newest, err = s.selectManifestFile(primary, secondary)
	}
	if err != nil {
		primary.close()
		return nil, nil, err
	}
	newest.replayed.file, newest.replayed.info = primary.file, primary.info
	return newest.replayed, newest.runs, nil
}

// selectManifestFile returns the file that has every committed edit, or an error if neither has.
func (s *Files) selectManifestFile(primary, secondary *manifestFile) (*manifestFile, error) {
	if primary.problem == problemMissing && secondary.problem == problemMissing {
		return nil, s.explainMissingManifest()
	}
	const problemVersion = "has a wrong format version"
	isIdentical := bytes.Equal(primary.data, secondary.data)
	if !isIdentical && secondary.replayFrames() != nil {
		secondary.problem = problemVersion
	}
	if err := primary.replayFrames(); err != nil {
		// A release that raises the version also writes a new snapshot.
		if secondary.replayed == nil || !bytes.HasSuffix(primary.data, secondary.data[len(formatLine):]) {
			return nil, err
		}
		primary.problem = problemVersion
	}
	newest, other := primary, secondary
	if secondary.isAheadOf(primary) {
		newest, other = secondary, primary
	}
	replayed := newest.replayed
	if replayed == nil {
		return nil, newManifestError(newest.path, newest.problem)
	}
	tail := newest.data[replayed.end:]
	if newest.showsCommitAfter(replayed) || other.showsCommitAfter(replayed) || startsWithCompletedEdit(tail) {
		return nil, newManifestError(newest.path, describeInvalidFrame(replayed.end))
	}
	replayed.isMirrored = isIdentical && len(tail) == 0
	if problem := other.describeLoss(newest); problem != "" && secondary.problem != problemMissing {
		replayed.corruption = &Problem{Path: other.path, Err: failure.Errorf(failure.ErrCorrupt,
			"%s %s; %s is used instead, and `bkv maintain` or the next write restores it",
			other.path, problem, newest.path)}
	}
	return newest, nil
}

// appendEdit appends frame to both files and, if sync is set, makes it durable in both.
func (s *Files) appendEdit(current *manifest, frame []byte, sync bool) error {
	var files []vfs.File
	for _, path := range s.listManifestPaths() {
		file, err := s.fsys.OpenFile(path, os.O_RDWR)
		if err != nil {
			return err
		}
		defer file.Close()
		files = append(files, file)
	}
	// Readers see the edit as soon as one file has it, so a full disk must fail before that. The space is reserved in the
	// copy, because readers notice an edit by the size of the primary file.
	primary, secondary := files[0], files[1]
	if _, err := secondary.WriteAt(make([]byte, len(frame)), current.end); err != nil {
		return err
	}
	if _, err := primary.WriteAt(frame, current.end); err != nil {
		return err
	}
	if _, err := secondary.WriteAt(frame, current.end); err != nil {
		return markVisible(err)
	}
	if !sync {
		return nil
	}
	// With both writes under way, a journaling file system commits the two new sizes together.
	for _, file := range files {
		file.StartWriteback(current.end, int64(len(frame)))
	}
	for _, file := range files {
		if err := file.Sync(); err != nil {
			return markVisible(err)
		}
	}
	s.writeConfirmations(current.seed, current.nextRunNumber, current.end+int64(len(frame)))
	return nil
}

// errVisible marks the failure of a commit that readers may have seen, so that it cannot be undone.
var errVisible = errors.New("the change has taken effect, but a power loss may undo it; check the disk")

func markVisible(err error) error { return fmt.Errorf("%w: %w", errVisible, err) }

// writeSnapshot durably replaces both files.
func (s *Files) writeSnapshot(next snapshot) error {
	body := next.encode()
	data := appendFrame([]byte(formatLine), 0, body)
	err := s.replaceManifestFiles(data)
	if errors.Is(err, errVisible) && s.replaceManifestFiles(data) == nil {
		err = nil
	}
	if err == nil {
		s.writeConfirmations(updateChecksum(0, body), next.nextRunNumber, int64(len(data)))
	}
	return err
}

// replaceManifestFiles writes both new files before it renames one, so that a full disk changes nothing.
func (s *Files) replaceManifestFiles(data []byte) error {
	const temporarySuffix = ".tmp"
	paths := s.listManifestPaths()
	for _, path := range paths {
		if err := vfs.WriteFile(s.fsys, path+temporarySuffix, data, true); err != nil {
			return err
		}
	}
	for index, path := range paths {
		err := s.fsys.Rename(path+temporarySuffix, path)
		if err != nil && index == 0 {
			return err
		} else if err == nil {
			err = s.fsys.SyncDirectory(filepath.Dir(path))
		}
		if err != nil {
			return markVisible(err)
		}
	}
	return nil
}

// writeConfirmations records that both files are durable up to offset. It ignores errors: without a
// confirmation, the next writer only has to rewrite the manifest.
func (s *Files) writeConfirmations(seed, nextRunNumber uint32, offset int64) {
	data := encodeConfirmation(seed, offset)
	for _, path := range s.listManifestPaths() {
		if file, err := s.fsys.OpenFile(path, os.O_RDWR); err == nil {
			_, _ = file.WriteAt(data, offset)
			_ = file.Close()
		}
	}
	s.writeCommitMarker(commitMarker{nextRunNumber, offset})
}
