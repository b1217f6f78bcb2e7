package download

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	// A table of at most maxWholeTableSize bytes is read whole, and cached within maxCachedEntryCount.
	maxWholeTableSize   = 32 << 10
	maxCachedEntryCount = 1 << 20
	// bytesPerSearch is roughly what the range reads for one hash cost in a large table.
	bytesPerSearch = 4 << 10
)

// ReadTables returns the entries of the object tables of slices, each once. It is safe for concurrent use.
func ReadTables(ctx context.Context, server *remote.Server, committed []lengthlog.Slice) ([]objectindex.Entry, error) {
	entries, _, err := readAvailableTables(ctx, server, committed)
	return entries, err
}

// readAvailableTables is ReadTables, and also returns the slices of which read errors have hidden entries.
func readAvailableTables(ctx context.Context, server *remote.Server, committed []lengthlog.Slice,
) (result []objectindex.Entry, unreadable map[lengthlog.Slice]bool, err error) {
	var ranges []remote.FileRange
	seen := map[lengthlog.Slice]bool{}
	for index, slice := range committed {
		if !seen[slice] {
			seen[slice], ranges = true, append(ranges, remote.GetIndexRange(slice, index))
		}
	}
	var mutex sync.Mutex
	unreadable = map[lengthlog.Slice]bool{}
	err = server.ReadRanges(ctx, ranges, maxHeaderGap, func(table remote.FileRange, data []byte) error {
		entries, isUnreadable, err := decodeTable(ctx, server, committed[table.Index], data)
		mutex.Lock()
		defer mutex.Unlock()
		if isUnreadable {
			unreadable[committed[table.Index]] = true
		}
		for _, entry := range entries {
			result = append(result, objectindex.Entry{Hash: entry.Hash, Location: getLocation(committed[table.Index], entry)})
		}
		return err
	})
	return result, unreadable, err
}

// decodeTable returns the entries of slice's table, in hash order. If data, the content of remote.GetIndexRange, is
// corrupt, it returns the results of recoverTable.
func decodeTable(ctx context.Context, server *remote.Server, slice lengthlog.Slice, data []byte,
) (entries []pack.Entry, isUnreadable bool, err error) {
	if entries := remote.ExtractTable(slice, data).DecodeEntries(); entries != nil {
		return entries, false, nil
	}
	return recoverTable(ctx, server, slice)
}

// recoverTable reads a table once more. If it is corrupt, its entries are computed from the records.
// isUnreadable is set if a read error has hidden some of those, so that a later call may return more entries.
func recoverTable(
	ctx context.Context, server *remote.Server, slice lengthlog.Slice,
) (entries []pack.Entry, isUnreadable bool, err error) {
	table, err := server.ReadTable(ctx, slice)
	entries = table.DecodeEntries()
	if entries != nil || err != nil {
		return entries, false, err
	}
	data, isUnreadable, err := server.Client.ReadUntilBadSector(ctx, remote.GetDataPath(slice.Pack), slice.DataOffset, slice.DataLength)
	if err := remote.IgnoreAbsence(err); err != nil {
		return nil, false, err
	}
	for entry := range pack.ScanRecords(data) {
		if !entry.Hash.IsZero() {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b pack.Entry) int { return compareEntry(a, b.Hash) })
	return entries, isUnreadable, nil
}

func (f *Finder) getCachedTable(slice lengthlog.Slice) (entries []pack.Entry, found bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	entries, found = f.tables[slice]
	return entries, found
}

func (f *Finder) cacheTable(slice lengthlog.Slice, entries []pack.Entry) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.cachedCount < maxCachedEntryCount && len(entries) > 0 && f.tables[slice] == nil {
		f.tables[slice], f.cachedCount = entries, f.cachedCount+len(entries)
	}
}

// listCachedSlices returns the slices whose cached tables have hash, in a deterministic order.
func (f *Finder) listCachedSlices(hash object.Hash) (closureSlices []lengthlog.Slice) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for slice, entries := range f.tables {
		if _, found := slices.BinarySearchFunc(entries, hash, compareEntry); found {
			closureSlices = append(closureSlices, slice)
		}
	}
	slices.SortFunc(closureSlices, func(a, b lengthlog.Slice) int { return remote.GetSliceID(a).Compare(remote.GetSliceID(b)) })
	return closureSlices
}

// searchTables returns the locations of each of hashes in the tables of candidates.
func (f *Finder) searchTables(
	ctx context.Context, candidates []lengthlog.Slice, hashes []object.Hash,
) ([][]objectindex.Location, error) {
	tables := make([][]pack.Entry, len(candidates))
	var ranges []remote.FileRange
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(remote.MaxReadCount)
	for index, slice := range candidates {
		var isCached bool
		if tables[index], isCached = f.getCachedTable(slice); isCached {
			continue
		}
		if slice.TableLength <= max(maxWholeTableSize, int64(len(hashes))*bytesPerSearch) {
			ranges = append(ranges, remote.GetIndexRange(slice, index))
			continue
		}
		group.Go(func() (err error) {
			tables[index], err = f.searchLargeTable(groupContext, slice, hashes)
			return err
		})
	}
	err := f.server.ReadRanges(ctx, ranges, remote.MaxRangeGap, func(table remote.FileRange, data []byte) error {
		entries, isUnreadable, err := decodeTable(ctx, f.server, candidates[table.Index], data)
		tables[table.Index] = entries
		if !isUnreadable {
			f.cacheTable(candidates[table.Index], entries)
		}
		return err
	})
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, err
	}

	locations := make([][]objectindex.Location, len(hashes))
	for tableIndex, entries := range tables {
		for index, hash := range hashes {
			if position, found := slices.BinarySearchFunc(entries, hash, compareEntry); found {
				locations[index] = append(locations[index], getLocation(candidates[tableIndex], entries[position]))
			}
		}
	}
	return locations, nil
}

func compareEntry(entry pack.Entry, hash object.Hash) int { return entry.Hash.Compare(hash) }

func getLocation(slice lengthlog.Slice, entry pack.Entry) objectindex.Location {
	return objectindex.Location{Pack: slice.Pack, Offset: slice.DataOffset + entry.Offset, Length: entry.Length}
}

// searchLargeTable returns at least the entries for hashes, in hash order, by range reads.
func (f *Finder) searchLargeTable(
	ctx context.Context, slice lengthlog.Slice, hashes []object.Hash,
) ([]pack.Entry, error) {
	entries, err := pack.SearchTable(ctx, slice.TableLength, func(ctx context.Context, offset, length int64) ([]byte, error) {
		length = max(min(length, slice.TableLength-offset), 0)
		data, err := f.server.Client.ReadImmutable(ctx, remote.GetIndexPath(slice.Pack), slice.GetTableOffset()+offset, length)
		return data, remote.IgnoreAbsence(err)
	}, hashes)
	if errors.Is(err, failure.ErrCorrupt) {
		entries, isUnreadable, err := recoverTable(ctx, f.server, slice)
		if !isUnreadable {
			f.cacheTable(slice, entries)
		}
		return entries, err
	}
	slices.SortFunc(entries, func(a, b pack.Entry) int { return compareEntry(a, b.Hash) })
	return entries, err
}
