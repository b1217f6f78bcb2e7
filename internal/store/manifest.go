package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// manifest is the result of replaying a prefix of the manifest file. It is immutable, except for
// recentEntries.
type manifest struct {
	file vfs.File // the primary file, or nil if it is lost; stays open so that info identifies it
	info vfs.Info // Size is the number of bytes examined

	seed        uint32 // the snapshot's checksum
	snapshotEnd int64
	end         int64 // the end of the last valid frame
	// lastEditOffset and lastEditHeader, which has a checksum, identify the last edit. They are zero without one.
	lastEditOffset int64
	lastEditHeader [frameHeaderSize]byte
	// isFormat1 makes the next commit a rewrite. That raises the version at the moment at which a columnar
	// record can first be found, so a release that cannot decode one refuses the store.
	isFormat1 bool
	// confirmed says that the snapshot and every synced edit, and so every index entry, are durable.
	confirmed bool
	// isMirrored says that both files have the same bytes, and no invalid frame. Only then is it certain
	// that no commit refers to the bytes of a pack beyond its committed length.
	isMirrored bool
	// corruption, if not nil, describes the file that has lost committed data which the other one has.
	corruption *Problem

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

// describesFile reports whether m was read from the primary file that info describes, at that size.
func (m *manifest) describesFile(info vfs.Info) bool {
	return m.info.IsSameFile(info) && m.info.Size == info.Size
}

// statManifest describes the primary file. The result is zero if the file is missing.
func (s *Files) statManifest() (vfs.Info, error) {
	info, err := s.fsys.Stat(s.getPath(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return vfs.Info{}, nil
	}
	return info, err
}

// refreshManifest returns a manifest that includes every edit that this host completed before the
// call. It makes one system call if nothing has changed. A network file system may answer that call
// from a cache, so a writer uses revalidateManifest instead.
func (s *Store) refreshManifest() (*manifest, error) {
	info, err := s.Files.statManifest()
	if err := cmp.Or(s.getReplacementError(), err); err != nil {
		return nil, err
	}
	if current := s.getManifest(); current != nil && current.describesFile(info) {
		return current, nil
	}
	return s.revalidateManifest()
}

// revalidateManifest returns a manifest that includes every edit that any host completed before the
// call. It opens the files again, since that is when a network file system revalidates its caches.
func (s *Store) revalidateManifest() (*manifest, error) {
	if next := s.replayNewEdits(); next != nil {
		return next, nil
	}
	return s.reloadManifest()
}

// replayNewEdits publishes and returns the current manifest plus the edits appended since. It returns
// nil if anything else has happened to the files, or if they cannot be read.
func (s *Store) replayNewEdits() *manifest {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	current := s.getManifest()
	if current == nil || !current.isMirrored || s.isReplaced.Load() {
		return nil
	}
	tail, info := s.Files.readTail(s.Files.getPath(manifestName), current)
	copiedTail, _ := s.Files.readTail(s.Files.getManifestCopyPath(), current)
	if !current.info.IsSameFile(info) || !bytes.Equal(tail, copiedTail) {
		return nil
	}
	next := *current
	next.info = info
	newEntries, err := next.replayEdits(tail)
	if err != nil || next.end-current.end != int64(len(tail)) {
		return nil
	}
	s.replaceManifest(&next, newEntries)
	s.closeRetiredPacks(&next)
	return &next
}

// readTail returns the bytes of the file at path from current.end. It returns none, and a zero Info, if the file does
// not have current's snapshot and last edit, or cannot be read.
func (s *Files) readTail(path string, current *manifest) ([]byte, vfs.Info) {
	file, info, err := vfs.OpenCurrent(s.fsys, path)
	if err != nil {
		return nil, vfs.Info{}
	}
	defer file.Close()
	if info.Size < current.end {
		return nil, vfs.Info{}
	}
	// The file's identity is not enough: a file server reuses it while this host has the old file open.
	header, _ := vfs.ReadRange(file, int64(len(formatLine)), frameHeaderSize)
	if len(header) < frameHeaderSize || binary.LittleEndian.Uint32(header[4:]) != current.seed || !current.hasLastEditIn(file) {
		return nil, vfs.Info{}
	}
	tail, _ := vfs.ReadRange(file, current.end, info.Size-current.end)
	return tail, info
}

// reloadManifest reads both files whole, and publishes the result.
func (s *Store) reloadManifest() (*manifest, error) {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	current := s.getManifest()
	if current == nil {
		return nil, errClosed
	}
	next, err := s.Files.loadManifest(current)
	if err != nil {
		return nil, err
	}
	if next.isMirrored && !next.canFollow(current) {
		s.isReplaced.Store(true) // a backup was copied over the files
	}
	if err := s.checkNotReplaced(); err != nil {
		next.close(current)
		return nil, err
	}
	if next.info.IsSameFile(current.info) && next.seed == current.seed && next.end < current.end {
		next.close(current)
		return nil, newManifestError(s.Files.getPath(manifestName), "was truncated")
	}
	s.replaceManifest(next, nil).close(next)
	s.closeRetiredPacks(next)
	return next, nil
}

// loadManifest reads the whole manifest, and opens the runs that previous does not have open.
func (s *Files) loadManifest(previous *manifest) (*manifest, error) {
	for {
		loaded, descriptors, err := s.readManifest()
		if err != nil {
			return nil, err
		}
		loaded.runs, err = s.openRuns(descriptors, previous)
		if err == nil && loaded.corruption == nil && !slices.ContainsFunc(loaded.runs, (*indexRun).isCorrupt) {
			return loaded, nil
		}
		if err == nil {
			// A missing run or a shorter file is corruption only if no writer has intervened.
			var info vfs.Info
			if info, err = s.statManifest(); err == nil && (loaded.file == nil || loaded.describesFile(info)) {
				return loaded, nil
			}
		}
		loaded.close(previous)
		if err != nil {
			return nil, err
		}
	}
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
		if body[0] != frameConfirmation {
			m.lastEditOffset, m.lastEditHeader = m.end, [frameHeaderSize]byte(data)
		}
		data = data[frameHeaderSize+len(body):]
		m.end += int64(frameHeaderSize + len(body))
	}
	m.state, m.packLengths = m.state.applyPairs(combined.pairs), combined.applyPackLengths(m.packLengths)
	return combined.entries, nil
}

// isDurable reports whether every index entry is durable, and neither file is known to be corrupt.
func (m *manifest) isDurable() bool { return m.confirmed && m.corruption == nil }

// isAppendable reports whether the last writer finished. Otherwise a file ends in a torn frame, or
// holds bytes whose sync may have failed, and an edit after them could be lost with them.
func (m *manifest) isAppendable() bool { return m.confirmed && m.isMirrored }

func (m *manifest) getPackLength(number uint32) int64 {
	if int64(number) < int64(len(m.packLengths)) {
		return m.packLengths[number]
	}
	return 0
}

// close releases the file, and the runs that retained does not share. retained may be nil.
func (m *manifest) close(retained *manifest) {
	if m.file != nil {
		_ = m.file.Close() // Read-only.
	}
	closeRuns(m.runs, retained)
}
