package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// manifest is the result of replaying a prefix of the manifest file. It is immutable, except for
// recentEntries.
type manifest struct {
	file vfs.File // stays open so that info identifies it
	info vfs.Info // Size is the number of bytes examined

	seed        uint32 // the snapshot's checksum
	snapshotEnd int64
	end         int64 // the end of the last valid frame
	// confirmed says that the snapshot and every synced edit, and so every index entry, are durable.
	confirmed bool

	state         State
	packLengths   []int64
	nextRunNumber uint32
	runs          []*indexRun // newest first
	// recentEntries holds the index entries of the edits. It is shared by all manifests of one
	// file, and guarded by Store.manifestMutex.
	recentEntries map[object.Hash]location
}

func newManifestError(path, problem string) error {
	return failure.Errorf(failure.ErrCorrupt, "%s %s; restore it from a backup, or clone the repository again", path, problem)
}

// getManifest returns the manifest that was replayed last, or nil after Close.
func (s *Store) getManifest() *manifest {
	defer s.manifestMutex.lockForReading(0).RUnlock()
	return s.manifest
}

// replaceManifest publishes next and its newEntries, and returns the previous manifest.
func (s *Store) replaceManifest(next *manifest, newEntries []byte) *manifest {
	s.manifestMutex.lock()
	defer s.manifestMutex.unlock()
	next.addRecentEntries(newEntries)
	previous := s.manifest
	s.manifest = next
	return previous
}

func (m *manifest) addRecentEntries(entries []byte) {
	for entry := range slices.Chunk(entries, entrySize) {
		m.recentEntries[object.Hash(entry)] = decodeLocation(entry)
	}
}

// refreshManifest returns a manifest that includes every edit completed before the call. It makes
// one system call if nothing has changed.
func (s *Store) refreshManifest() (*manifest, error) {
	info, err := s.fsys.Stat(s.getPath(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newManifestError(s.getPath(manifestName), "is missing")
	} else if err != nil {
		return nil, err
	}
	if current := s.getManifest(); current != nil && current.info.IsSameFile(info) && current.info.Size == info.Size {
		return current, nil
	}

	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	current := s.getManifest()
	if current == nil {
		return nil, errClosed
	}
	if !current.info.IsSameFile(info) {
		next, err := s.loadManifest(current)
		if err != nil {
			return nil, err
		}
		s.replaceManifest(next, nil).close(next)
		return next, nil
	}
	// info may predate current, and then describe a deleted file whose identity current has reused.
	next := *current
	if next.info, err = current.file.Stat(); err != nil {
		return nil, err
	}
	if next.info.Size < current.end {
		return nil, newManifestError(s.getPath(manifestName), "was truncated")
	}
	data, err := vfs.ReadRange(current.file, current.end, next.info.Size-current.end)
	if err != nil {
		return nil, err
	}
	newEntries, err := next.replayEdits(data)
	if err != nil {
		return nil, newManifestError(s.getPath(manifestName), "is damaged: "+err.Error())
	}
	s.replaceManifest(&next, newEntries)
	return &next, nil
}

// loadManifest reads the whole manifest, and opens the runs that previous does not have open.
func (s *Store) loadManifest(previous *manifest) (*manifest, error) {
	path := s.getPath(manifestName)
	for {
		file, err := s.fsys.OpenFile(path, os.O_RDONLY)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, s.explainMissingManifest()
		} else if err != nil {
			return nil, err
		}
		loaded := &manifest{file: file}
		descriptors, err := loaded.replayFile(path)
		if err == nil {
			loaded.runs, err = s.openRuns(descriptors, previous)
		}
		if err == nil && !slices.ContainsFunc(loaded.runs, (*indexRun).isDamaged) {
			return loaded, nil
		}
		if err == nil {
			// A missing run is damage only if no newer manifest has made it obsolete.
			var info vfs.Info
			if info, err = s.fsys.Stat(path); err == nil && info.IsSameFile(loaded.info) {
				return loaded, nil
			}
		}
		loaded.close(previous)
		if err != nil {
			return nil, err
		}
	}
}

// replayFile fills m from m.file, except for the runs, whose descriptors it returns.
func (m *manifest) replayFile(path string) (_ []runDescriptor, err error) {
	if m.info, err = m.file.Stat(); err != nil {
		return nil, err
	}
	data, err := vfs.ReadRange(m.file, 0, m.info.Size)
	if err != nil {
		return nil, err
	}
	versioned, hasPrefix := bytes.CutPrefix(data, []byte(formatPrefix))
	version, frames, hasNewline := bytes.Cut(versioned, []byte("\n"))
	if !hasPrefix || !hasNewline || len(version) == 0 || len(bytes.Trim(version, "0123456789")) > 0 {
		return nil, newManifestError(path, "has no format line")
	}
	if string(version) != formatVersion {
		return nil, failure.Errorf(failure.ErrInvalid, "%s has format version %.20s, and this program reads version %s; upgrade bkv", path, version, formatVersion)
	}
	body, seed := readFrame(frames, 0)
	first, err := decodeSnapshot(body)
	if err != nil {
		return nil, newManifestError(path, "is damaged: "+err.Error())
	}
	m.seed, m.snapshotEnd = seed, int64(len(formatLine)+frameHeaderSize+len(body))
	m.end, m.state = m.snapshotEnd, State{table: first.table}
	m.packLengths, m.nextRunNumber = first.packLengths, first.nextRunNumber
	entries, err := m.replayEdits(data[m.end:])
	if err != nil {
		return nil, newManifestError(path, "is damaged: "+err.Error())
	}
	m.recentEntries = make(map[object.Hash]location, len(entries)/entrySize)
	m.addRecentEntries(entries)
	return first.runs, nil
}

// replayEdits applies the valid frames of data, which starts at m.end, and returns their index
// entries, oldest first.
func (m *manifest) replayEdits(data []byte) (entries []byte, err error) {
	var combined edit
	for {
		body, _ := readFrame(data, m.seed)
		if body == nil {
			break
		}
		if body[0] == frameConfirmation {
			m.confirmed = true
		} else if err := combined.appendDecoded(body); err != nil {
			return nil, err
		} else if body[0] == frameSyncedEdit {
			m.confirmed = false
		}
		data = data[frameHeaderSize+len(body):]
		m.end += int64(frameHeaderSize + len(body))
	}
	if containsConfirmation(data, m.seed, m.end) {
		return nil, failure.Errorf(failure.ErrCorrupt, "checksum mismatch at offset %d", m.end)
	}
	m.state, m.packLengths = m.state.applyPairs(combined.pairs), combined.applyPackLengths(m.packLengths)
	return combined.entries, nil
}

// isAppendable reports whether the last writer finished. Otherwise the file ends in a torn frame,
// or holds bytes whose sync may have failed, and an edit after them could be lost with them.
func (m *manifest) isAppendable() bool { return m.confirmed && m.end == m.info.Size }

func (m *manifest) getPackLength(number uint32) int64 {
	if int64(number) < int64(len(m.packLengths)) {
		return m.packLengths[number]
	}
	return 0
}

// close releases the file, and the runs that retained does not share. retained may be nil.
func (m *manifest) close(retained *manifest) {
	_ = m.file.Close() // Read-only.
	closeRuns(m.runs, retained)
}
