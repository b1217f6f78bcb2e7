package store

import "github.com/cuvela/bkv/internal/object"

// LocateRecord returns the size of an object's record and its position, from the index alone. A later record has a
// higher position, unless two processes have written at once.
func (s *Store) LocateRecord(hash object.Hash) (position int64, size int, found bool) {
	stored, _, err := s.requireLocation(hash)
	return int64(stored.pack)*s.limits.packSize + int64(stored.offset), int(stored.length), err == nil
}

// MoveRecordToEnd stores an object again, which gives it the highest position.
func (s *Store) MoveRecordToEnd(hash object.Hash) error {
	record, err := s.ReadRecord(hash)
	if err != nil {
		return err
	}
	return s.ReplaceRecord(hash, record)
}

// GetCommittedSize returns the total length of the packs, without the records that have not been flushed.
func (s *Store) GetCommittedSize() (size int64, err error) {
	defer s.manifestMutex.lockForReading(0).RUnlock()
	if s.manifest == nil {
		return 0, errClosed
	}
	for _, length := range s.manifest.packLengths {
		size += length % retiredLength
	}
	return size, nil
}
