package store

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/vfs"
)

// location is where a record is stored. length excludes the checksum that follows the record.
type location struct{ pack, offset, length uint32 }

// An index entry is a hash and the three fields of its location.
const entrySize = object.HashSize + 12

func getRunLayout() bucket.Layout {
	return bucket.Layout{KeySize: object.HashSize, PayloadSize: entrySize - object.HashSize, BucketSize: 8}
}

func appendEntry(entries []byte, hash object.Hash, stored location) []byte {
	entries = binary.LittleEndian.AppendUint32(append(entries, hash[:]...), stored.pack)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(entries, stored.offset), stored.length)
}

func decodeLocation(entry []byte) location {
	fields := entry[object.HashSize:entrySize]
	return location{binary.LittleEndian.Uint32(fields), binary.LittleEndian.Uint32(fields[4:]), binary.LittleEndian.Uint32(fields[8:])}
}

// indexRun is a mapped run file. A missing or malformed file does not prevent opening the store: it
// sets openError, which fails only the lookups that no other run answers.
type indexRun struct {
	runDescriptor
	path      string
	reader    *bucket.Run
	unmap     func()
	openError error
}

func (r *indexRun) isCorrupt() bool { return r.openError != nil }

// wrapError does not wrap cause, so that a missing run never matches fs.ErrNotExist.
func (r *indexRun) wrapError(cause error) error {
	return failure.Errorf(failure.ErrCorrupt, "index file %s is corrupt (%s); run bkv maintain to rebuild the index", r.path, cause.Error())
}

// findPrefix returns the entries whose hash starts with the first bitCount bits of prefix.
func (r *indexRun) findPrefix(prefix []byte, bitCount int) (entries []byte, err error) {
	if r.isCorrupt() {
		return nil, r.openError
	}
	err = vfs.AccessMapping(func() error {
		if bitCount == 8*object.HashSize {
			entries, err = r.reader.Find(prefix)
		} else {
			entries, err = r.reader.FindPrefix(prefix, bitCount)
		}
		return err
	})
	if err != nil {
		return nil, r.wrapError(err)
	}
	return entries, nil
}

func (s *Files) openRun(descriptor runDescriptor) (*indexRun, error) {
	run := &indexRun{runDescriptor: descriptor, path: s.getNumberedPath(indexDirectory, descriptor.number), unmap: func() {}}
	data, unmap, err := vfs.MapFile(s.fsys, run.path)
	if err == nil {
		run.unmap = unmap
		err = vfs.AccessMapping(func() error {
			run.reader, err = bucket.Open(getRunLayout(), data)
			return err
		})
		if err == nil && int64(run.reader.Len()) != descriptor.entryCount {
			err = errors.New("wrong entry count")
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err != nil {
		run.openError = run.wrapError(err)
	}
	return run, nil
}

// openRuns opens the described runs, sharing those of previous, which may be nil.
func (s *Files) openRuns(descriptors []runDescriptor, previous *manifest) (runs []*indexRun, err error) {
	for _, descriptor := range descriptors {
		run := previous.findRun(descriptor)
		if run == nil {
			if run, err = s.openRun(descriptor); err != nil {
				closeRuns(runs, previous)
				return nil, err
			}
		}
		runs = append(runs, run)
	}
	return runs, nil
}

// closeRuns unmaps the runs that retained, which may be nil, does not share.
func closeRuns(runs []*indexRun, retained *manifest) {
	for _, run := range runs {
		if retained.findRun(run.runDescriptor) != run {
			run.unmap()
		}
	}
}

func (m *manifest) findRun(descriptor runDescriptor) *indexRun {
	if m != nil {
		for _, run := range m.runs {
			if run.runDescriptor == descriptor {
				return run
			}
		}
	}
	return nil
}

func describeRuns(runs []*indexRun) []runDescriptor {
	return sliceutil.Map(runs, func(run *indexRun) runDescriptor { return run.runDescriptor })
}

// listRecentEntries returns the sorted index entries of current's edits.
func (s *Store) listRecentEntries(current *manifest) (entries []byte) {
	defer s.manifestMutex.lockForReading(0).RUnlock()
	for hash, stored := range current.recentEntries {
		entries = appendEntry(entries, hash, stored)
	}
	return bucket.Sort(getRunLayout(), entries)
}

// mergeNewestEntries visits, in hash order, the first entry for each hash in sources.
func mergeNewestEntries(ctx context.Context, sources []bucket.Source, visit func(entry []byte) error) error {
	const cancellationInterval = 1 << 12
	var previous object.Hash
	var visitCount int64
	visitFirst := func(entry []byte) error {
		if visitCount > 0 && object.Hash(entry) == previous {
			return nil
		}
		if visitCount%cancellationInterval == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		previous, visitCount = object.Hash(entry), visitCount+1
		return visit(entry)
	}
	return vfs.AccessMapping(func() error { return bucket.Merge(getRunLayout(), sources, visitFirst) })
}

// writeRun merges sources, newest first, into a synced run file. isOmitted may be nil.
func (s *Files) writeRun(ctx context.Context, path string, sources []bucket.Source, expectedCount int64,
	isOmitted func(object.Hash) bool) (entryCount int64, err error) {
	err = vfs.CreateFile(s.fsys, path, true, func(file vfs.File) error {
		writer := bucket.NewWriter(io.NewOffsetWriter(&writebackFile{File: file}, 0), getRunLayout(), int(expectedCount))
		err := mergeNewestEntries(ctx, sources, func(entry []byte) error {
			if isOmitted != nil && isOmitted(object.Hash(entry)) {
				return nil
			}
			entryCount++
			return writer.Add(entry)
		})
		if err != nil {
			return err
		}
		return writer.Finish()
	})
	return entryCount, err
}

// findCommitted returns the newest location of hash in the manifest that was replayed last.
func (s *Store) findCommitted(hash object.Hash) (stored location, found bool, err error) {
	defer s.manifestMutex.lockForReading(hash[0]).RUnlock()
	if s.manifest == nil {
		return stored, false, errClosed
	}
	if stored, found = s.manifest.recentEntries[hash]; found {
		return stored, true, nil
	}
	for _, run := range s.manifest.runs {
		entries, runError := run.findPrefix(hash[:], 8*object.HashSize)
		if len(entries) > 0 {
			return decodeLocation(entries), true, nil
		}
		if runError != nil {
			err = runError
		}
	}
	return stored, false, err
}

// findLocation returns the newest location of hash, and whether the record is not flushed yet. It
// reports absence only after it has looked for other processes' commits.
func (s *Store) findLocation(hash object.Hash) (stored location, found, isPending bool, err error) {
	if stored, found = s.pending.findEntry(hash); found && !s.isClosed.Load() {
		return stored, true, true, nil
	}
	searched := s.getManifest()
	if stored, found, err = s.findCommitted(hash); found {
		return stored, true, false, nil
	}
	refresh := s.refreshManifest
	if err != nil {
		refresh = s.revalidateManifest // Another host may have merged and deleted the unreadable run.
	}
	current, refreshError := refresh()
	if refreshError != nil {
		return stored, false, false, refreshError
	}
	if current != searched {
		stored, found, err = s.findCommitted(hash)
	}
	return stored, found, false, err
}

// FindByPrefix returns, in order, the first limit hashes that start with hexPrefix.
func (s *Store) FindByPrefix(hexPrefix string, limit int) ([]object.Hash, error) {
	hexPrefix = strings.ToLower(hexPrefix)
	prefix, err := hex.DecodeString(hexPrefix + "0"[:len(hexPrefix)%2])
	if err != nil || len(prefix) > object.HashSize {
		return nil, failure.Errorf(failure.ErrInvalid, "hash prefix %q must be at most %d hexadecimal digits", hexPrefix, 2*object.HashSize)
	}
	var matches []object.Hash
	collectMatch := func(hash object.Hash) {
		if (len(hexPrefix) < 2 || hash[0] == prefix[0]) && strings.HasPrefix(hash.String(), hexPrefix) {
			matches = append(matches, hash)
		}
	}
	s.pending.visitHashes(collectMatch)
	if _, err := s.refreshManifest(); err != nil {
		return nil, err
	}
	defer s.manifestMutex.lockForReading(0).RUnlock()
	if s.manifest == nil {
		return nil, errClosed
	}
	for hash := range s.manifest.recentEntries {
		collectMatch(hash)
	}
	limit = max(limit, 0)
	for _, run := range s.manifest.runs {
		entries, err := run.findPrefix(prefix, 4*len(hexPrefix))
		if err != nil {
			return nil, err
		}
		for index := range min(2*limit, len(entries)/entrySize) { // a blob may also have a delta key
			matches = append(matches, object.Hash(entries[index*entrySize:]))
		}
	}
	slices.SortFunc(matches, object.Hash.Compare)
	matches = slices.DeleteFunc(slices.Compact(matches), isDeltaKey)
	return matches[:min(limit, len(matches))], nil
}
