package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/vfs"
)

// writebackFile starts writeback of sequential writes early, so that the final sync is short.
type writebackFile struct {
	vfs.File
	writebackEnd int64
}

func (f *writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	const writebackSize = 4 << 20
	count, err := f.File.WriteAt(data, offset)
	// The end is aligned so that the next write does not touch a page under writeback.
	if end := (offset + int64(count)) / writebackSize * writebackSize; end > f.writebackEnd {
		f.StartWriteback(f.writebackEnd, end-f.writebackEnd)
		f.writebackEnd = end
	}
	return count, err
}

// ownedPack is a pack whose lock this Store holds.
type ownedPack struct {
	number uint32
	file   *writebackFile
	unlock func()
	// writtenLength excludes packWriter.buffer. syncedLength is at least the committed length.
	writtenLength, syncedLength int64
}

// packWriter is the state of the append path.
type packWriter struct {
	mutex  sync.Mutex
	packs  []*ownedPack // the last one takes appends; the others are full and await a commit
	buffer []byte       // continues the last pack
	// permanentError fails all later writes. After a failed sync, the records may never reach the
	// device even if another sync succeeds.
	permanentError error
}

// appendToPack appends record and its checksum. After an error, nothing was appended.
func (s *Store) appendToPack(record []byte, checksum uint32) (location, error) {
	w := &s.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.permanentError != nil {
		return location{}, w.permanentError
	}
	if len(w.packs) == 0 || len(w.buffer) >= s.limits.bufferSize || w.getEnd() >= s.limits.packSize {
		if err := w.writeBuffer(); err != nil {
			return location{}, err
		}
		if len(w.packs) == 0 || w.getEnd() >= s.limits.packSize {
			next, err := s.acquirePack()
			if err != nil {
				return location{}, err
			}
			w.packs = append(w.packs, next)
		}
	}
	stored := location{w.getLastPack().number, uint32(w.getEnd()), uint32(len(record))}
	w.buffer = binary.LittleEndian.AppendUint32(append(w.buffer, record...), checksum)
	return stored, nil
}

func (w *packWriter) getLastPack() *ownedPack { return w.packs[len(w.packs)-1] }

func (w *packWriter) getEnd() int64 { return w.getLastPack().writtenLength + int64(len(w.buffer)) }

// writeBuffer keeps the buffer after a failure, so it can be retried once the disk has space.
func (w *packWriter) writeBuffer() error {
	if len(w.buffer) == 0 {
		return nil
	}
	last := w.getLastPack()
	if _, err := last.file.WriteAt(w.buffer, last.writtenLength); err != nil {
		return err
	}
	last.writtenLength += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
	return nil
}

// readBuffered fills destination and returns true if the record at stored is still in the buffer.
func (w *packWriter) readBuffered(destination []byte, stored location) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.packs) == 0 || w.getLastPack().number != stored.pack || int64(stored.offset) < w.getLastPack().writtenLength {
		return false
	}
	copy(destination, w.buffer[int64(stored.offset)-w.getLastPack().writtenLength:])
	return true
}

// acquirePack locks the first pack that is neither full nor in use, creating one if necessary.
func (s *Store) acquirePack() (*ownedPack, error) {
	known := s.getManifest()
	if known == nil {
		return nil, errClosed
	}
	for number := range uint32(maxPackCount) {
		if known.getPackLength(number) >= s.limits.packSize {
			continue
		}
		unlock, err := s.fsys.TryLock(s.getLockPath(packLockPrefix + formatNumber(number)))
		if errors.Is(err, vfs.ErrLocked) {
			continue
		} else if err != nil {
			return nil, err
		}
		acquired, err := s.openLockedPack(number)
		if acquired != nil {
			acquired.unlock = unlock
			return acquired, nil
		}
		unlock()
		if err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s has reached the limit of %d packs", s.directory, maxPackCount)
}

// openLockedPack opens a pack for appending at its committed length. It returns nil if the pack is
// full, or has lost committed bytes.
func (s *Store) openLockedPack(number uint32) (*ownedPack, error) {
	// The previous owner may have committed just before it released the lock.
	current, err := s.refreshManifest()
	if err != nil {
		return nil, err
	}
	committed, flag := current.getPackLength(number), os.O_RDWR
	if committed >= s.limits.packSize {
		return nil, nil
	} else if committed == 0 {
		flag |= os.O_CREATE
	}
	file, err := s.fsys.OpenFile(s.getNumberedPath(packDirectory, number), flag)
	if committed > 0 && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size > committed {
		err = file.Truncate(committed)
	}
	if err != nil || info.Size < committed {
		return nil, errors.Join(err, file.Close())
	}
	return &ownedPack{number: number, file: &writebackFile{file, committed}, writtenLength: committed, syncedLength: committed}, nil
}

// syncPacks makes every appended record durable, and returns the lengths to commit. Appends
// continue during the syncs.
func (s *Store) syncPacks() (lengths []packLength, err error) {
	w := &s.writer
	w.mutex.Lock()
	if err = w.permanentError; err == nil {
		err = w.writeBuffer()
	}
	packs := slices.Clone(w.packs)
	for _, owned := range packs {
		lengths = append(lengths, packLength{owned.number, owned.writtenLength})
	}
	w.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	for index, owned := range packs {
		if lengths[index].length == owned.syncedLength {
			continue
		}
		if err = owned.file.Sync(); err == nil && owned.syncedLength == 0 {
			err = s.fsys.SyncDirectory(s.getPath(packDirectory))
		}
		if err != nil {
			err = fmt.Errorf("unflushed objects may be lost; check the disk and reopen the repository: %w", err)
			w.mutex.Lock()
			w.permanentError = err
			w.mutex.Unlock()
			return nil, err
		}
		owned.syncedLength = lengths[index].length
	}
	return lengths, nil
}

// releaseFullPacks releases the packs that take no more appends and are committed to their end.
func (w *packWriter) releaseFullPacks(committed []packLength) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.packs) > 1 && slices.Contains(committed, packLength{w.packs[0].number, w.packs[0].writtenLength}) {
		w.packs[0].release()
		w.packs = w.packs[1:]
	}
}

// release frees the space of records that no commit can refer to. Errors are ignored, because the
// next owner truncates the pack too.
func (p *ownedPack) release() {
	if p.writtenLength > p.syncedLength {
		_ = p.file.Truncate(p.syncedLength)
	}
	_ = p.file.Close()
	p.unlock()
}

func (w *packWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, owned := range w.packs {
		owned.release()
	}
	w.packs, w.buffer, w.permanentError = nil, nil, errClosed
}
