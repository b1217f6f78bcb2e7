package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// retiredLength is the committed length of a pack that has been deleted. Every release takes it for a full one, so its number is
// never used again.
const retiredLength = 1 << 34

// CompactPacks frees the bytes that have no index entry. It copies the indexed records of a pack, and then deletes the pack, so it
// needs free space for one pack's records. It skips a pack that a writer is using, or whose copy does not fit.
//
// A pack is copied if that frees at least 1/minFreedRatio of it. Any gain suffices while the store exceeds maxSize and can reach it,
// or if maxSize is 0 and the pack is small.
func (s *Store) CompactPacks(ctx context.Context, maxSize int64) error {
	const smallPackSize, minFreedRatio = 64 << 20, 16
	unlock, err := s.lockInternal(ctx, mergeLock) // a rebuild of the index would add entries for any pack
	if err != nil {
		return err
	}
	defer unlock()
	unlocks, err := s.lockIdlePacks()
	defer func() {
		for _, unlockPack := range unlocks {
			unlockPack()
		}
	}()
	if err != nil {
		return err
	}
	usedSizes := map[uint32]int64{}
	if err := s.visitEntries(ctx, func(entry []byte) error {
		stored := decodeLocation(entry)
		usedSizes[stored.pack] += int64(stored.length) + RecordChecksumSize
		return nil
	}); err != nil {
		return err
	}
	current := s.getManifest()
	getUsedPart := func(number uint32) float64 {
		return float64(usedSizes[number]) / float64(current.getPackLength(number))
	}
	var numbers []uint32
	var unusedSize int64
	for number := range unlocks {
		if usedSizes[number] < current.getPackLength(number) {
			numbers, unusedSize = append(numbers, number), unusedSize+current.getPackLength(number)%retiredLength-usedSizes[number]
		} else { // it can take the records of the others
			unlocks[number]()
			delete(unlocks, number)
		}
	}
	slices.SortFunc(numbers, func(a, b uint32) int { return cmp.Or(cmp.Compare(getUsedPart(a), getUsedPart(b)), cmp.Compare(a, b)) })
	var corruptErr error
	canReachMaxSize := s.Files.MeasureSize()-unusedSize <= maxSize
	for _, number := range numbers {
		isNeeded := (maxSize == 0 && usedSizes[number] <= smallPackSize) || (canReachMaxSize && s.Files.MeasureSize() > maxSize)
		if !isNeeded && getUsedPart(number) > 1-1.0/minFreedRatio {
			continue
		}
		if freeBytes, totalBytes := vfs.ReadSpace(s.Files.directory); totalBytes > 0 && usedSizes[number] > freeBytes {
			continue // its copy would fill the disk
		}
		if err := s.retirePack(ctx, number); errors.Is(err, failure.ErrCorrupt) {
			corruptErr = err // the pack stays, since the record may be the last copy
		} else if err != nil {
			return err
		} else {
			unlocks[number]()
			delete(unlocks, number)
			_ = s.Files.fsys.Remove(s.Files.getLockPath(packLockPrefix + formatNumber(number))) // an empty file
		}
	}
	return corruptErr
}

// lockIdlePacks locks each pack that no writer is using, so that it gets no new index entry, and frees the uncommitted bytes of killed
// writers. The caller must call each of unlocks, also after an error.
func (s *Store) lockIdlePacks() (unlocks map[uint32]func(), _ error) {
	if err := s.Flush(); err != nil {
		return nil, err
	}
	numbers, err := s.Files.listPackNumbers()
	if err != nil {
		return nil, err
	}
	unlocks = map[uint32]func(){}
	for _, number := range numbers {
		unlock, err := s.Files.tryLockWithoutHeartbeat(packLockPrefix + formatNumber(number))
		if errors.Is(err, vfs.ErrLocked) {
			continue
		} else if err != nil {
			return unlocks, err
		}
		unlocks[number] = unlock
		if opened, err := s.openLockedPack(number); err != nil {
			return unlocks, err
		} else if opened != nil {
			_ = opened.file.Close() // Nothing was written.
		} else if s.getManifest().getPackLength(number) >= s.limits.packSize { // a full pack needs no lock, which saves descriptors
			unlock()
			unlocks[number] = func() {}
		}
	}
	return unlocks, nil
}

// retirePack stores the indexed records of a locked pack again, in their order, and then deletes it.
func (s *Store) retirePack(ctx context.Context, number uint32) error {
	var entries [][entrySize]byte
	if err := s.visitEntries(ctx, func(entry []byte) error {
		if decodeLocation(entry).pack == number {
			entries = append(entries, [entrySize]byte(entry))
		}
		return nil
	}); err != nil {
		return err
	}
	slices.SortFunc(entries, func(a, b [entrySize]byte) int {
		return cmp.Compare(decodeLocation(a[:]).offset, decodeLocation(b[:]).offset)
	})
	var record []byte
	// The first pass copies nothing, so that a pack with a corrupt record is not stored twice.
	for _, isCopying := range []bool{false, true} {
		for _, entry := range entries {
			key, err := object.Hash(entry[:]), error(nil)
			if record, err = s.appendRecordAt(record[:0], key, decodeLocation(entry[:]), false); err == nil && isCopying {
				err = s.ReplaceRecord(key, record)
			} else if isDeltaKey(key) && errors.Is(err, failure.ErrCorrupt) {
				continue
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
		}
	}
	if err := s.commit(transaction{retired: []packLength{{number, retiredLength}}}); err != nil {
		return err
	}
	return s.Files.fsys.Remove(s.Files.getNumberedPath(packDirectory, number))
}

// closeRetiredPacks frees the space of the packs that current has deleted. A read in progress fails, and is repeated.
func (s *Store) closeRetiredPacks(current *manifest) {
	for number := range s.packReaders.Range {
		if current.getPackLength(number.(uint32)) != retiredLength {
			continue
		} else if file, found := s.packReaders.LoadAndDelete(number); found {
			_ = file.(vfs.File).Close() // Read-only.
			s.packReaderCount.Add(-1)
		}
	}
}

// isRetired reports whether a collection has deleted the pack, so that the index has another location for its objects, or none.
func (s *Store) isRetired(number uint32) bool {
	current, err := s.revalidateManifest()
	return err == nil && current.getPackLength(number) == retiredLength
}
