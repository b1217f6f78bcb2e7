package store

import (
	"cmp"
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
	info   vfs.Info
	unlock func()
	// checkOwnership returns ErrReplaced if the pack or its lock file is no longer at its path.
	checkOwnership func() error
	// length includes the bytes that are still in memory. syncedLength is at least the committed length.
	length, syncedLength int64
	// initialLength was committed when the Store acquired the pack.
	initialLength int64
}

// segment is a range of a pack that is still in memory.
type segment struct {
	pack   *ownedPack
	offset int64
	data   []byte
}

// packWriter is the state of the append path.
type packWriter struct {
	// fileMutex serializes the writes of segments, and is acquired before mutex. Appends continue
	// during a write.
	fileMutex sync.Mutex

	mutex        sync.Mutex
	packs        []*ownedPack // the last one takes appends; the others are full and await a commit
	active       segment      // the end of the last pack; empty if its pack is nil
	queued       []segment    // oldest first
	spareBuffers [][]byte
	// permanentError fails all later writes. After a failed sync, the records may never reach the
	// device even if another sync succeeds.
	permanentError error
}

// appendToPack appends data and then trailer in memory, and returns the location of data. The
// caller passes queuedCount to writeSegments once it holds no lock, which bounds the queue.
func (s *Store) appendToPack(data, trailer []byte) (stored location, queuedCount int, err error) {
	w := &s.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := s.prepareSegment(); err != nil {
		return stored, 0, err
	}
	last := w.active.pack
	stored = location{last.number, uint32(last.length), uint32(len(data))}
	w.active.data = append(append(w.active.data, data...), trailer...)
	last.length += int64(len(data) + len(trailer))
	if len(w.active.data) < s.limits.bufferSize && last.length < s.limits.packSize {
		return stored, 0, nil
	}
	w.queueActiveSegment()
	return stored, 1, nil
}

// prepareSegment makes writer.active ready for an append. The caller holds writer.mutex.
func (s *Store) prepareSegment() error {
	w := &s.writer
	if w.permanentError != nil || w.active.pack != nil {
		return w.permanentError
	}
	if len(w.packs) == 0 || w.packs[len(w.packs)-1].length >= s.limits.packSize {
		next, err := s.acquirePack()
		if err != nil {
			return err
		}
		w.packs = append(w.packs, next)
	}
	last := w.packs[len(w.packs)-1]
	w.active = segment{pack: last, offset: last.length}
	if index := len(w.spareBuffers) - 1; index >= 0 {
		w.active.data, w.spareBuffers = w.spareBuffers[index], w.spareBuffers[:index]
	} else if len(w.queued) > 0 {
		w.active.data = make([]byte, 0, 2*s.limits.bufferSize)
	}
	return nil
}

func (w *packWriter) queueActiveSegment() {
	if w.active.pack != nil {
		w.queued, w.active = append(w.queued, w.active), segment{}
	}
}

// writeSegments writes up to count of the oldest queued segments. A segment stays queued after a
// failure, so it is retried once the disk has space. If the uncommitted records may be what fills the disk, the Store fails
// permanently instead: only Close frees their space, since a concurrent call may refer to them.
func (s *Store) writeSegments(count int) error {
	if count == 0 {
		return nil
	}
	const maxRetainedSize = 64 << 10
	w := &s.writer
	w.fileMutex.Lock()
	defer w.fileMutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for range min(count, len(w.queued)) {
		oldest := w.queued[0]
		w.mutex.Unlock()
		err := oldest.pack.checkOwnership()
		if err == nil {
			_, err = oldest.pack.file.WriteAt(oldest.data, oldest.offset)
		}
		var info vfs.Info
		if err != nil {
			info, _ = oldest.pack.file.Stat() // the count of a failed write omits its last bytes
		}
		w.mutex.Lock()
		if err != nil && (oldest.pack != w.packs[0] || info.Size-oldest.pack.initialLength > maxRetainedSize) {
			err = s.recordLoss(err)
			w.permanentError = err
		}
		if err != nil {
			return err
		}
		w.queued, w.spareBuffers = slices.Delete(w.queued, 0, 1), append(w.spareBuffers, oldest.data[:0])
	}
	return nil
}

// readBuffered fills destination and returns true if the record at stored is still in memory.
func (w *packWriter) readBuffered(destination []byte, stored location) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	copyRecord := func(source segment) bool {
		start := int64(stored.offset) - source.offset
		if start < 0 || start >= int64(len(source.data)) || source.pack.number != stored.pack {
			return false
		}
		copy(destination, source.data[start:])
		return true
	}
	return copyRecord(w.active) || slices.ContainsFunc(w.queued, copyRecord)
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
		lockName := packLockPrefix + formatNumber(number)
		lockPath := s.Files.getLockPath(lockName)
		unlock, err := s.Files.tryLockWithoutHeartbeat(lockName) // nobody waits for a pack
		if errors.Is(err, vfs.ErrLocked) {
			continue
		} else if err != nil {
			return nil, err
		}
		var acquired *ownedPack
		lockInfo, err := s.Files.fsys.Stat(lockPath)
		if err == nil {
			acquired, err = s.openLockedPack(number)
		} else if errors.Is(err, fs.ErrNotExist) { // CompactPacks has retired the pack since known was read
			err = nil
		}
		if acquired != nil {
			acquired.unlock = unlock
			acquired.checkOwnership = func() error {
				return cmp.Or(s.checkSameFile(lockPath, lockInfo), s.checkSameFile(s.Files.getNumberedPath(packDirectory, number), acquired.info))
			}
			return acquired, nil
		}
		unlock()
		if err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s has reached the limit of %d packs", s.Files.directory, maxPackCount)
}

// openLockedPack opens a pack for appending at its committed length. It returns nil if the pack is
// full, has lost committed bytes, or has further bytes that a lost edit may have committed.
func (s *Store) openLockedPack(number uint32) (*ownedPack, error) {
	// The previous owner may have committed just before it released the lock.
	current, err := s.revalidateManifest()
	if err != nil {
		return nil, err
	}
	committed, flag := current.getPackLength(number), os.O_RDWR
	if committed >= s.limits.packSize {
		return nil, nil
	} else if committed == 0 {
		flag |= os.O_CREATE
	}
	file, err := s.Files.fsys.OpenFile(s.Files.getNumberedPath(packDirectory, number), flag)
	if committed > 0 && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	isUsable := info.Size == committed
	if err == nil && info.Size > committed {
		isUsable, err = s.truncateLeftovers(file, number, committed)
	}
	if err != nil || !isUsable {
		return nil, errors.Join(err, file.Close())
	}
	return &ownedPack{
		number: number, file: &writebackFile{file, committed}, info: info, length: committed, syncedLength: committed, initialLength: committed,
	}, nil
}

// truncateLeftovers cuts a pack to committed, unless an edit may refer to its further bytes. A writer whose lock file was
// deleted may be committing them, which it does under the manifest's lock.
func (s *Store) truncateLeftovers(file vfs.File, number uint32, committed int64) (isTruncated bool, _ error) {
	unlock, err := s.tryLockInternal(manifestLock)
	if errors.Is(err, vfs.ErrLocked) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer unlock()
	current, err := s.revalidateLockedManifest()
	if err != nil || !current.isMirrored || current.getPackLength(number) != committed {
		return false, err
	}
	return true, file.Truncate(committed)
}

// syncPacks makes every appended record durable, and returns the lengths to commit. Appends
// continue during the syncs.
func (s *Store) syncPacks() (lengths []packLength, err error) {
	w := &s.writer
	w.mutex.Lock()
	w.queueActiveSegment()
	packs, queuedCount, err := slices.Clone(w.packs), len(w.queued), w.permanentError
	for _, owned := range packs {
		lengths = append(lengths, packLength{owned.number, owned.length})
	}
	w.mutex.Unlock()
	if err == nil {
		err = s.writeSegments(queuedCount)
	}
	if err != nil {
		return nil, err
	}
	for index, owned := range packs {
		if lengths[index].length == owned.syncedLength {
			continue
		}
		if err = owned.file.Sync(); err == nil && owned.syncedLength == 0 {
			err = s.Files.fsys.SyncDirectory(s.Files.getPath(packDirectory))
		}
		if err != nil {
			err = s.recordLoss(err)
			w.mutex.Lock()
			w.permanentError = err
			w.mutex.Unlock()
			return nil, err
		}
		owned.syncedLength = lengths[index].length
	}
	return lengths, nil
}

// checkOwnership returns an error unless the Store still owns each of its packs.
func (w *packWriter) checkOwnership() error {
	w.mutex.Lock()
	packs := slices.Clone(w.packs)
	w.mutex.Unlock()
	for _, owned := range packs {
		if err := owned.checkOwnership(); err != nil {
			return err
		}
	}
	return nil
}

// releaseCommittedPacks releases the packs that are committed to their end. An idle Store therefore holds none, and
// reads a pack's length again before it appends.
func (w *packWriter) releaseCommittedPacks(committed []packLength) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.packs) > 0 && slices.Contains(committed, packLength{w.packs[0].number, w.packs[0].length}) {
		w.packs[0].release()
		w.packs = w.packs[1:]
	}
}

// release frees the space of records that no commit can refer to. Errors are ignored, because the
// next owner truncates the pack too.
func (p *ownedPack) release() {
	if p.length > p.syncedLength && p.checkOwnership() == nil {
		_ = p.file.Truncate(p.syncedLength)
	}
	_ = p.file.Close()
	p.unlock()
}

func (w *packWriter) close() {
	w.fileMutex.Lock()
	defer w.fileMutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, owned := range w.packs {
		owned.release()
	}
	w.packs, w.queued, w.spareBuffers, w.active, w.permanentError = nil, nil, nil, segment{}, errClosed
}
