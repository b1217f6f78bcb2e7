package remote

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
)

const (
	// sliceBatchSize is the number of slices outside the index that are searched at once.
	sliceBatchSize = 256
	// A table of at most maxWholeTableSize bytes is read whole, and cached within maxCachedEntryCount.
	maxWholeTableSize   = 32 << 10
	maxCachedEntryCount = 1 << 20
	// bytesPerSearch is roughly what the range reads for one hash cost in a large table.
	bytesPerSearch = 4 << 10
	// A download of more than manyObjectsCount objects reads across gaps to save requests.
	manyObjectsCount = 256
	maxObjectGap     = 8 << 10
)

// Finder downloads objects by hash: through the object index, then the tables of the slices that the
// index does not cover. Every object is verified, so a Finder needs no Load and can use a stale
// server. It is safe for concurrent use.
type Finder struct {
	server *Server
	// openSlot guards catalog, which is read at the first use.
	openSlot chan struct{}
	catalog  *catalog

	mutex       sync.Mutex
	tables      map[lengthlog.Slice][]pack.Entry
	cachedCount int
}

// catalog is the object index with the slices after its cursor, newest first.
type catalog struct {
	index     *objectindex.Index
	cursor    objectindex.Cursor
	uncovered []lengthlog.Slice
}

// NewFinder returns a Finder. It performs no I/O.
func (s *Server) NewFinder() *Finder {
	return &Finder{server: s, openSlot: make(chan struct{}, 1), tables: map[lengthlog.Slice][]pack.Entry{}}
}

// getCatalog returns the catalog, which it reads again if it is still outdated.
func (f *Finder) getCatalog(ctx context.Context, outdated *catalog) (current *catalog, err error) {
	select {
	case f.openSlot <- struct{}{}:
		defer func() { <-f.openSlot }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if f.catalog != nil && f.catalog != outdated {
		return f.catalog, nil
	}
	current = &catalog{}
	if current.index, err = f.server.OpenIndex(ctx); err != nil {
		return nil, err
	}
	current.cursor = current.index.GetCursor()
	if current.uncovered, err = f.server.listNamedSlices(ctx, current.cursor, -1); err != nil {
		return nil, err
	}
	f.catalog = current
	return current, nil
}

// Download passes the record of each of hashes to store, concurrently, and returns the hashes of
// which the server has no intact copy. If it has a damaged one, damage names the file and the object.
// hints are slices to search first.
func (f *Finder) Download(ctx context.Context, hashes []object.Hash, hints []lengthlog.Slice, store func(object.Hash, []byte) error) (missing []object.Hash, damage, err error) {
	d := &download{finder: f, missing: hashes, store: store}
	if err := d.searchSlices(ctx, hints); err != nil {
		return d.missing, d.damage, err
	}
	// A second pass finds what was pushed after the catalog was read, and repeats damaged replies.
	var current *catalog
	for pass := 0; pass < 2 && len(d.missing) > 0 && err == nil; pass++ {
		if current, err = f.getCatalog(ctx, current); err == nil {
			err = d.searchCatalog(ctx, current)
		}
	}
	if len(d.missing) == 0 {
		return nil, nil, err
	}
	return d.missing, d.damage, err
}

// download is one call of Download.
type download struct {
	finder  *Finder
	store   recordFunc
	missing []object.Hash
	damage  error
}

func (d *download) searchCatalog(ctx context.Context, current *catalog) error {
	recent := current.uncovered[:min(len(current.uncovered), sliceBatchSize)]
	older := current.uncovered[len(recent):]

	// The recent tables are cached after their first use, and may spare the index lookup.
	if d.finder.hasCached(recent) {
		if err := d.searchSlices(ctx, recent); err != nil || len(d.missing) == 0 {
			return err
		}
		recent = nil
	}
	var (
		group            errgroup.Group
		indexed, inTable [][]objectindex.Location
	)
	group.Go(func() (err error) {
		inTable, err = d.finder.searchTables(ctx, recent, d.missing)
		return err
	})
	indexed, err := current.index.Lookup(ctx, current.cursor, d.missing)
	var incomplete *objectindex.IncompleteError
	if errors.As(err, &incomplete) {
		err = nil
	}
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	for index := range indexed {
		inTable[index] = append(inTable[index], indexed[index]...)
	}
	if err := d.readLocations(ctx, inTable); err != nil {
		return err
	}
	if err := d.searchSlices(ctx, older); err != nil || incomplete == nil || len(d.missing) == 0 {
		return err
	}
	inGap, err := d.finder.server.listNamedSlices(ctx, incomplete.From, incomplete.EndOffset)
	if err != nil {
		return err
	}
	return d.searchSlices(ctx, inGap)
}

func (d *download) searchSlices(ctx context.Context, candidates []lengthlog.Slice) error {
	for batch := range slices.Chunk(candidates, sliceBatchSize) {
		if len(d.missing) == 0 {
			break
		}
		locations, err := d.finder.searchTables(ctx, batch, d.missing)
		if err == nil {
			err = d.readLocations(ctx, locations)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readLocations tries each missing object's locations in turn, and removes those found from missing.
func (d *download) readLocations(ctx context.Context, locations [][]objectindex.Location) error {
	server := d.finder.server
	isFound := make([]bool, len(d.missing))
	var mutex sync.Mutex
	var err error
	for attempt := 0; err == nil; attempt++ {
		var ranges []fileRange
		for index, candidates := range locations {
			if !isFound[index] && attempt < len(candidates) {
				location := candidates[attempt]
				ranges = append(ranges, fileRange{getDataPath(location.Pack), location.Offset, int64(min(location.Length, pack.MaxRecordSize)), index})
			}
		}
		if len(ranges) == 0 {
			break
		}
		var maxGap int64
		if len(ranges) > manyObjectsCount {
			maxGap = maxObjectGap
		}
		err = server.readRanges(ctx, ranges, maxGap, func(location fileRange, record []byte) error {
			hash := d.missing[location.index]
			if _, _, err := pack.VerifyRecord(record, hash); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				d.damage = failure.Errorf(failure.ErrCorrupt, "object %s at offset %d of %s is damaged", hash, location.offset, location.path)
				return nil
			}
			server.environment.OnProgress(0, location.length)
			server.noteReceived(1, location.length)
			err := d.store(hash, record)
			isFound[location.index] = err == nil
			return err
		})
	}
	var missing []object.Hash
	for index, hash := range d.missing {
		if !isFound[index] {
			missing = append(missing, hash)
		}
	}
	d.missing = missing
	return err
}

func (f *Finder) hasCached(candidates []lengthlog.Slice) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !slices.ContainsFunc(candidates, func(slice lengthlog.Slice) bool { return f.tables[slice] == nil })
}

// searchTables returns the locations of each of hashes in the tables of candidates. A damaged table
// counts as empty.
func (f *Finder) searchTables(ctx context.Context, candidates []lengthlog.Slice, hashes []object.Hash) ([][]objectindex.Location, error) {
	tables := make([][]pack.Entry, len(candidates))
	var ranges []fileRange
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxReadCount)
	for index, slice := range candidates {
		f.mutex.Lock()
		tables[index] = f.tables[slice]
		f.mutex.Unlock()
		if tables[index] != nil {
			continue
		}
		if slice.TableLength <= max(maxWholeTableSize, int64(len(hashes))*bytesPerSearch) {
			ranges = append(ranges, getTableRange(slice, index))
			continue
		}
		group.Go(func() (err error) {
			tables[index], err = f.searchLargeTable(groupContext, slice, hashes)
			return err
		})
	}
	err := f.server.readRanges(ctx, ranges, maxBucketGap, func(table fileRange, data []byte) error {
		entries, _ := pack.DecodeTable(data)
		tables[table.index] = entries
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.cachedCount < maxCachedEntryCount {
			f.tables[candidates[table.index]], f.cachedCount = entries, f.cachedCount+len(entries)
		}
		return nil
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

// searchLargeTable returns the entries for hashes, in hash order, by range reads.
func (f *Finder) searchLargeTable(ctx context.Context, slice lengthlog.Slice, hashes []object.Hash) ([]pack.Entry, error) {
	entries, err := pack.SearchTable(ctx, slice.TableLength, func(ctx context.Context, offset, length int64) ([]byte, error) {
		length = max(min(length, slice.TableLength-offset), 0)
		data, err := f.server.Client.ReadImmutable(ctx, getIndexPath(slice.Pack), slice.GetTableOffset()+offset, length)
		return data, ignoreAbsence(err)
	}, hashes)
	if errors.Is(err, failure.ErrCorrupt) {
		return nil, nil
	}
	slices.SortFunc(entries, func(a, b pack.Entry) int { return compareEntry(a, b.Hash) })
	return entries, err
}
