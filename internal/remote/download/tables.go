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
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// A table of at most maxWholeTableSize bytes is read whole, and cached within maxCachedEntryCount.
	maxWholeTableSize   = 32 << 10
	maxCachedEntryCount = 1 << 20
	// bytesPerSearch is about the number of bytes that searchLargeTable reads for each hash.
	bytesPerSearch = 4 << 10
)

// ReadTables returns the entries of the object tables of committed, which may have duplicates. It is safe for concurrent use.
func ReadTables(ctx context.Context, server *remote.Server, committed []lengthlog.Slice) ([]objectindex.Entry, error) {
	entries, _, err := readAvailableTables(ctx, server, committed)
	return entries, err
}

// VisitTableEntries calls visit sequentially for the entries of the object tables of committed.
func VisitTableEntries(ctx context.Context, server *remote.Server, committed []lengthlog.Slice, visit func(pack.Entry)) error {
	var mutex sync.Mutex
	return visitEntries(ctx, server, committed, remote.MaxIndexGap, func(_ int, entries []pack.Entry, _ bool) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range entries {
			visit(entry)
		}
	})
}

// readAvailableTables is ReadTables, and also returns the slices of which read errors have hidden entries.
func readAvailableTables(ctx context.Context, server *remote.Server, committed []lengthlog.Slice,
) (result []objectindex.Entry, unreadable map[lengthlog.Slice]bool, err error) {
	committed = sliceutil.RemoveDuplicates(slices.Clone(committed))
	var mutex sync.Mutex
	unreadable = map[lengthlog.Slice]bool{}
	err = visitEntries(ctx, server, committed, remote.MaxIndexGap, func(index int, entries []pack.Entry, isUnreadable bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if isUnreadable {
			unreadable[committed[index]] = true
		}
		for _, entry := range entries {
			result = append(result, objectindex.Entry{Hash: entry.Hash, Location: getLocation(committed[index], entry)})
		}
	})
	return result, unreadable, err
}

// visitEntries calls visit concurrently with the index and the entries, in hash order, of each of selected. The entries
// of a corrupt table are computed from the slice's records. isUnreadable is set if a read error has hidden some of
// those records, so that a later call may find more entries.
func visitEntries(ctx context.Context, server *remote.Server, selected []lengthlog.Slice, maxGap int64,
	visit func(index int, entries []pack.Entry, isUnreadable bool),
) error {
	return server.VisitTables(ctx, selected, maxGap, func(index int, table remote.Table, integrity remote.Integrity) error {
		if integrity == remote.Intact {
			visit(index, table.Entries, false)
			return nil
		}
		slice := selected[index]
		records, integrity, err := readExtent(ctx, server, remote.GetDataRange(slice, slice.DataLength, 0))
		if err == nil {
			visit(index, sortEntries(records.entries), integrity == remote.Unreadable)
		}
		return err
	})
}

func sortEntries(entries []pack.Entry) []pack.Entry {
	slices.SortFunc(entries, func(a, b pack.Entry) int { return compareEntry(a, b.Hash) })
	return entries
}

// readWholeTables returns the entries of each of selected, and caches those that are complete.
func (f *Finder) readWholeTables(ctx context.Context, selected []lengthlog.Slice) ([][]pack.Entry, error) {
	tables := make([][]pack.Entry, len(selected))
	return tables, visitEntries(ctx, f.server, selected, remote.MaxRangeGap, func(index int, entries []pack.Entry, isUnreadable bool) {
		tables[index] = entries
		if !isUnreadable {
			f.cacheTable(selected[index], entries)
		}
	})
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
func (f *Finder) listCachedSlices(hash object.Hash) (containing []lengthlog.Slice) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for slice, entries := range f.tables {
		if _, found := slices.BinarySearchFunc(entries, hash, compareEntry); found {
			containing = append(containing, slice)
		}
	}
	slices.SortFunc(containing, func(a, b lengthlog.Slice) int { return remote.GetSliceID(a).Compare(remote.GetSliceID(b)) })
	return containing
}

// searchTables returns the locations of each of hashes in the tables of candidates.
func (f *Finder) searchTables(
	ctx context.Context, candidates []lengthlog.Slice, hashes []object.Hash,
) ([][]objectindex.Location, error) {
	tables := make([][]pack.Entry, len(candidates))
	var small []lengthlog.Slice
	var smallIndexes []int
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(remote.MaxReadCount)
	for index, slice := range candidates {
		var isCached bool
		if tables[index], isCached = f.getCachedTable(slice); isCached {
			continue
		}
		if slice.TableLength <= max(maxWholeTableSize, int64(len(hashes))*bytesPerSearch) {
			small = append(small, slice)
			smallIndexes = append(smallIndexes, index)
			continue
		}
		group.Go(func() (err error) {
			tables[index], err = f.searchLargeTable(groupContext, slice, hashes)
			return err
		})
	}
	smallTables, err := f.readWholeTables(ctx, small)
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, err
	}
	for index, entries := range smallTables {
		tables[smallIndexes[index]] = entries
	}

	locations := make([][]objectindex.Location, len(hashes))
	for tableIndex, entries := range tables {
		for index, hash := range hashes {
			position, _ := slices.BinarySearchFunc(entries, hash, compareEntry)
			for ; position < len(entries) && entries[position].Hash.Matches(hash); position++ {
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
		data, _, err := f.server.ReadPackFile(ctx, remote.GetIndexPath(slice.Pack), slice.GetTableOffset()+offset, length)
		return data, remote.IgnoreAbsence(err)
	}, hashes)
	if errors.Is(err, failure.ErrCorrupt) {
		tables, err := f.readWholeTables(ctx, []lengthlog.Slice{slice})
		return tables[0], err
	}
	return sortEntries(entries), err
}
