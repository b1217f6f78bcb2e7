package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

// RecordChecksumSize is the length of the checksum after each record of a local pack. AppendRecord
// needs this much spare capacity, beyond the record's size, to avoid growing its buffer.
const RecordChecksumSize = 4

// computeRecordChecksum is seeded from hash, so that it also detects a wrong location.
func computeRecordChecksum(hash object.Hash, record []byte) uint32 {
	return updateChecksum(binary.LittleEndian.Uint32(hash[object.HashSize-4:]), record)
}

// recordBuffers holds *[]byte.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Write implements object.Writer. The object is durable after the next Flush or UpdateRefs.
func (s *Store) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash, _, err := s.WriteAndMeasure(kind, body)
	return hash, err
}

// WriteAndMeasure is Write, and also returns the size of the new record with its index entry, or 0 if the object was stored already.
func (s *Store) WriteAndMeasure(kind object.Kind, body []byte) (_ object.Hash, byteCount int, _ error) {
	if !kind.IsValid() || len(body) > object.MaxSize {
		return object.Hash{}, 0, failure.Errorf(failure.ErrInvalid, "cannot store a %s of %d bytes; the limit is %d", kind, len(body), object.MaxSize)
	}
	hash := object.ComputeHash(kind, body)
	if s.hasValidRecord(hash) {
		return hash, 0, nil
	}
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	*buffer = pack.AppendRecord((*buffer)[:0], kind, body)
	return hash, len(*buffer) + RecordChecksumSize + entrySize, s.ReplaceRecord(hash, *buffer)
}

// WriteRecord stores a record that the caller has verified against hash, unless the store has
// a valid one. A delta record is only kept for ReadDelta. It does not retain record.
func (s *Store) WriteRecord(hash object.Hash, record []byte) error {
	if isDelta := pack.IsDelta(record); (isDelta && s.hasEqualOrDeeperDelta(hash, record)) || (!isDelta && s.hasValidRecord(hash)) {
		return nil
	}
	return s.ReplaceRecord(hash, record)
}

// hasValidRecord reports whether the object has a record that passes its checksum, so that a write of
// it can be skipped. It does not look for other processes' commits: a false negative only stores an
// object twice.
func (s *Store) hasValidRecord(hash object.Hash) bool {
	if _, isPending := s.pending.findEntry(hash); isPending {
		return !s.isClosed.Load()
	}
	stored, found, _ := s.findCommitted(hash)
	if !found {
		return false
	}
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	var err error
	*buffer, err = s.appendRecordAt((*buffer)[:0], hash, stored, false)
	return err == nil
}

// ReplaceRecord is like WriteRecord, but always stores record, which supersedes earlier copies of
// the object. It repairs a corrupt object.
func (s *Store) ReplaceRecord(hash object.Hash, record []byte) error {
	if len(record) == 0 || len(record) > pack.MaxRecordSize {
		return failure.Errorf(failure.ErrInvalid, "record of object %s has %d bytes, expected 1 to %d", hash, len(record), pack.MaxRecordSize)
	}
	if s.isClosed.Load() {
		return errClosed
	}
	if pack.IsDelta(record) {
		hash = getDeltaKey(hash)
	}
	var checksum [RecordChecksumSize]byte
	binary.LittleEndian.PutUint32(checksum[:], computeRecordChecksum(hash, record))
	if len(record) <= s.limits.batchSize/16 {
		return s.addToBatch(hash, record, checksum[:])
	}
	stored, queuedCount, err := s.appendToPack(record, checksum[:])
	if err != nil {
		return err
	}
	return s.addPendingEntry(hash, stored, queuedCount)
}

// Has reports whether the object is stored. It does not check the record for corruption.
func (s *Store) Has(hash object.Hash) (bool, error) {
	_, found, _, err := s.findLocation(hash)
	return found, err
}

// IsAbsent reports whether it is certain that no host has stored the object.
func (s *Store) IsAbsent(hash object.Hash) bool {
	if found, _ := s.Has(hash); found {
		return false
	}
	if _, err := s.revalidateManifest(); err != nil {
		return false
	}
	found, err := s.Has(hash)
	return !found && err == nil
}

// Prefetch implements object.Reader, and does nothing.
func (s *Store) Prefetch(context.Context, []object.Hash) error { return nil }

// Read implements object.Reader.
func (s *Store) Read(_ context.Context, hash object.Hash) (object.Kind, []byte, error) {
	record, err := s.ReadRecord(hash)
	if err != nil {
		return 0, nil, err
	}
	return pack.VerifyRecord(record, hash)
}

// ReadRecord returns the stored pack record of an object, checked against its checksum.
func (s *Store) ReadRecord(hash object.Hash) ([]byte, error) { return s.AppendRecord(nil, hash) }

// GetRecordSize returns the length of an object's record, from the index alone.
func (s *Store) GetRecordSize(hash object.Hash) (int, error) {
	stored, _, err := s.requireLocation(hash)
	return int(stored.length), err
}

// AppendRecord appends the checked record of an object to buffer. It may overwrite RecordChecksumSize bytes of
// capacity after the record. After an error it returns buffer.
func (s *Store) AppendRecord(buffer []byte, hash object.Hash) ([]byte, error) {
	stored, isPending, err := s.requireLocation(hash)
	if err != nil {
		return buffer, err
	}
	return s.appendMovableRecord(buffer, hash, stored, isPending)
}

// appendMovableRecord appends the record at stored to buffer. If a collection has deleted that pack, it looks hash up again.
func (s *Store) appendMovableRecord(buffer []byte, hash object.Hash, stored location, isPending bool) ([]byte, error) {
	for {
		extended, err := s.appendRecordAt(buffer, hash, stored, isPending)
		if err == nil || !s.isRetired(stored.pack) {
			return extended, err
		}
		previous, readErr := stored, err
		if stored, isPending, err = s.requireLocation(hash); err != nil || stored == previous {
			return buffer, cmp.Or(err, readErr)
		}
	}
}

func (s *Store) requireLocation(hash object.Hash) (stored location, isPending bool, err error) {
	stored, found, isPending, err := s.findLocation(hash)
	if err == nil && !found {
		err = object.NewMissingError(hash)
	}
	return stored, isPending, err
}

func (s *Store) appendRecordAt(buffer []byte, hash object.Hash, stored location, isPending bool) ([]byte, error) {
	if stored.length > pack.MaxRecordSize {
		return buffer, s.Files.newCorruptionError(hash, stored, "has an invalid length")
	}
	start, end := len(buffer), len(buffer)+int(stored.length)
	extended := slices.Grow(buffer, int(stored.length)+RecordChecksumSize)[:end+RecordChecksumSize]
	if stored.pack == batchPack && isPending {
		if !s.pending.readBatched(extended[start:], hash, stored) {
			return s.AppendRecord(buffer, hash) // The batch has moved to a pack.
		}
	} else if !isPending || !s.writer.readBuffered(extended[start:], stored) {
		if err := s.readFromPack(extended[start:], hash, stored); err != nil {
			return buffer, err
		}
	}
	return extended[:end], nil
}

// readFromPack fills destination with the record at stored and its checksum, and compares the two.
func (s *Store) readFromPack(destination []byte, hash object.Hash, stored location) error {
	file := s.getPackReader(stored.pack)
	if file != nil && readValidRecord(file, destination, hash, stored) == nil {
		return nil
	}
	// A network file system shows another host's appends only to a file that was opened after them.
	file, err := s.Files.openPack(stored.pack)
	if err == nil {
		defer file.Close()
		err = readValidRecord(file, destination, hash, stored)
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist):
		return s.Files.newCorruptionError(hash, stored, "is in a missing or truncated pack")
	case errors.Is(err, errChecksumMismatch):
		return s.Files.newCorruptionError(hash, stored, "fails its checksum")
	case vfs.IsMediaError(err):
		return s.Files.newCorruptionError(hash, stored, fmt.Sprintf("is unreadable (%v)", err))
	}
	return err
}

var errChecksumMismatch = errors.New("checksum mismatch")

func readValidRecord(file vfs.File, destination []byte, hash object.Hash, stored location) error {
	if _, err := file.ReadAt(destination, int64(stored.offset)); err != nil {
		return err
	}
	record, checksum := destination[:stored.length], destination[stored.length:]
	if binary.LittleEndian.Uint32(checksum) != computeRecordChecksum(hash, record) {
		return errChecksumMismatch
	}
	return nil
}

func (s *Files) newCorruptionError(hash object.Hash, stored location, problem string) error {
	return failure.Errorf(failure.ErrCorrupt, "object %s at offset %d of %s %s; restore it from a remote or a backup",
		hash, stored.offset, s.getNumberedPath(packDirectory, stored.pack), problem)
}

// getPackReader returns a file of the pack that stays open until Close. It returns nil if the pack cannot
// be opened, or if maxPackReaderCount others are open.
func (s *Store) getPackReader(number uint32) vfs.File {
	if file, found := s.packReaders.Load(number); found {
		return file.(vfs.File)
	}
	if s.packReaderCount.Load() >= s.maxPackReaderCount {
		return nil
	}
	opened, err := s.Files.openPack(number)
	if err != nil {
		return nil
	}
	file, isDuplicate := s.packReaders.LoadOrStore(number, opened)
	if isDuplicate {
		_ = opened.Close() // Read-only.
	} else {
		s.packReaderCount.Add(1)
	}
	return file.(vfs.File)
}

// openPack opens a pack for reading, with its current size.
func (s *Files) openPack(number uint32) (vfs.File, error) {
	file, _, err := vfs.OpenCurrent(s.fsys, s.getNumberedPath(packDirectory, number))
	return file, err
}
