package store

import (
	"cmp"
	"encoding/binary"

	"github.com/cuvela/bkv/internal/failure"
)

// commitMarkerName is the side file that holds the commitMarker of the last synced commit. It is written after both files of
// the manifest are durable, so it needs no sync: it may be older than they are, but is newer only if both have lost that commit.
const commitMarkerName = "last-commit"

// commitMarker is a position in the sequence of all manifests. The zero value precedes each.
type commitMarker struct {
	NextRunNumber uint32 // orders the snapshots
	End           int64  // the end of a synced frame
}

// writeCommitMarker is called with manifestLock held. After an error, only the loss of this commit would go unnoticed.
func (s *Files) writeCommitMarker(marker commitMarker) {
	data, _ := binary.Append(nil, binary.LittleEndian, marker) // its size is fixed
	_ = s.writeLockedFile(commitMarkerName, data, false)
}

// readCommitMarker returns zero if the file is missing or corrupt. Without manifestLock, call it before the manifest is read.
func (s *Files) readCommitMarker() (marker commitMarker) {
	if data, err := s.ReadFile(commitMarkerName); err == nil {
		_, _ = binary.Decode(data, binary.LittleEndian, &marker) // leaves it zero after an error
	}
	return marker
}

// checkCommitMarker returns an error if current lacks the commit of marker.
func (s *Files) checkCommitMarker(current *manifest, marker commitMarker) error {
	if cmp.Or(cmp.Compare(current.nextRunNumber, marker.NextRunNumber), cmp.Compare(current.end, marker.End)) >= 0 {
		return nil
	}
	return failure.Errorf(failure.ErrCorrupt, "%s and its copy have lost their last changes; restore %s from a backup, "+
		"or delete %s to continue without those changes", s.getPath(manifestName), s.directory, s.getFilePath(commitMarkerName))
}

// revalidateLockedManifest returns the current manifest to the holder of manifestLock. It fails if that manifest has lost a commit,
// because the holder's write would destroy the commit's objects and the evidence of the loss.
func (s *Store) revalidateLockedManifest() (*manifest, error) {
	current, err := s.revalidateManifest()
	if err != nil {
		return nil, err
	}
	return current, s.Files.checkCommitMarker(current, s.Files.readCommitMarker())
}
