package store

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

// Maintain restores a corrupt manifest file, rebuilds the index from the packs if an index file is
// corrupt or missing, and merges the index into one run. Other processes can read and write meanwhile.
func (s *Store) Maintain(ctx context.Context) (rebuilt bool, err error) {
	unlock, err := s.lockInternal(ctx, mergeLock)
	if err != nil {
		return false, err
	}
	defer unlock()
	if _, err := s.reloadManifest(); err != nil {
		return false, err
	}
	if err := s.Flush(); err != nil {
		return false, err
	}
	initial, err := s.Files.loadManifest(nil)
	if err != nil {
		return false, err
	}
	_, corruptRuns := s.listIntactSources(initial)
	initial.close(nil)
	if rebuilt = len(corruptRuns) > 0; rebuilt {
		for number, length := range initial.packLengths {
			if err := s.reindexPack(ctx, uint32(number), length); err != nil {
				return false, err
			}
		}
		// Every intact record now has a newer entry than those in the initial runs.
		if err := s.commit(transaction{replacement: &runReplacement{removed: describeRuns(initial.runs)}}); err != nil {
			return false, err
		}
	}
	current, err := s.revalidateManifest()
	if err != nil {
		return rebuilt, err
	}
	runs := describeRuns(current.runs)
	var entryCount int64
	for index, run := range runs {
		if entryCount += run.entryCount; entryCount > bucket.MaxEntryCount {
			runs = runs[:index]
			break
		}
	}
	return rebuilt, s.mergeRuns(ctx, runs)
}

// reindexPack adds a pending entry for each intact record in the first committedLength bytes of a
// pack. After a corrupt record, it searches for the next one byte by byte.
func (s *Store) reindexPack(ctx context.Context, number uint32, committedLength int64) error {
	const windowSize = 4 * pack.MaxRecordSize
	file, err := s.Files.openPack(number)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for offset := int64(0); offset < committedLength; {
		window, err := vfs.ReadRange(file, offset, min(windowSize, committedLength-offset))
		if err != nil {
			return err
		}
		// A record that may continue past the window is left for the next one.
		reserved := pack.MaxRecordSize + RecordChecksumSize
		if len(window) < windowSize {
			reserved, committedLength = 0, offset+int64(len(window))
		}
		for len(window) > reserved {
			if err := ctx.Err(); err != nil {
				return err
			}
			step := 1
			if hash, length := identifyRecord(window); length > 0 {
				if err := s.addPendingEntry(hash, location{number, uint32(offset), uint32(length)}, 0); err != nil {
					return err
				}
				step = length + RecordChecksumSize
			}
			window, offset = window[step:], offset+int64(step)
		}
	}
	return nil
}

// identifyRecord returns the hash and length of the record at the start of data, or length 0 if no
// intact record starts there.
func identifyRecord(data []byte) (hash object.Hash, length int) {
	record, rest, err := pack.SplitRecord(data)
	if err != nil || len(rest) < RecordChecksumSize {
		return hash, 0
	}
	if hash, _ = pack.IdentifyRecord(record); hash.IsZero() {
		return hash, 0
	}
	if pack.IsDelta(record) {
		hash = getDeltaKey(hash)
	}
	if computeRecordChecksum(hash, record) != binary.LittleEndian.Uint32(rest) {
		return hash, 0
	}
	return hash, len(record)
}
