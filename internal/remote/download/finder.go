package download

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	// sliceBatchSize is the number of slices outside the index that are searched at once.
	sliceBatchSize = 256
	// In a download of more than manyObjectsCount objects, those at most maxObjectGap bytes apart share a request.
	manyObjectsCount = 256
	maxObjectGap     = 2 << 10

	// A push stores a node before its children, and values in key order. So the readAheadSize bytes
	// after an object often hold the next ones that are needed, which then need no lookup.
	readAheadSize = 16 << 10
	// A download that would read more than minSampledIndexSize bytes of the index first downloads every sampleStride-th
	// object with read-ahead. It repeats that while each sample yields at least minSampleYield objects on average.
	sampleStride        = 32
	minSampledIndexSize = 1 << 20
	minSampleYield      = 4
)

// Finder downloads objects by hash: through the object index, and the tables of the slices that the
// index does not cover. Every object is verified, so a Finder needs no Load and can use a stale
// server. It is safe for concurrent use.
type Finder struct {
	server  *remote.Server
	catalog *sharedValue[catalog]
	// committed, if not nil, has the lengths beyond which a copy does not count.
	committed map[lengthlog.ID]lengthlog.Pack

	mutex sync.Mutex
	// tables caches object tables, which have cachedCount entries in all.
	tables      map[lengthlog.Slice][]pack.Entry
	cachedCount int
	addedSlices []lengthlog.Slice
	// following holds the records that the last download of a single object has read ahead.
	following map[object.Hash][]byte
}

// NewFinder returns a Finder. It performs no I/O.
func NewFinder(server *remote.Server) *Finder {
	return &Finder{server: server, catalog: newSharedValue[catalog](), tables: map[lengthlog.Slice][]pack.Entry{}}
}

// ErrRejectedCopy is the error with which the store function of Download asks for another copy of the object.
var ErrRejectedCopy = objectcache.ErrRejectedCopy

// Download passes a record of each of hashes, which are distinct, to store, concurrently. It may be a delta. It returns
// the hashes of which the server has no intact copy. If it has a corrupt one, corruption names the file
// and the object. hints are slices to search first. An abbreviated hash is optional, and is never reported as missing.
func (f *Finder) Download(
	ctx context.Context, hashes []object.Hash, hints []lengthlog.Slice, store func(object.Hash, []byte) error,
) (missing []object.Hash, corruption, err error) {
	d := &search{finder: f, store: store, missing: slices.Clone(hashes), pending: make(map[object.Hash]bool, len(hashes))}
	for _, hash := range hashes {
		d.pending[hash] = true
	}
	f.mutex.Lock()
	following := f.following
	f.mutex.Unlock()
	for index := 0; err == nil && len(following) > 0 && index < len(hashes); index++ {
		if record := following[hashes[index]]; record != nil {
			err = d.storeRecord(hashes[index], record)
		}
	}
	d.updateMissing()
	if err == nil {
		if len(d.missing) == 1 {
			hints = append(f.listCachedSlices(d.missing[0]), hints...)
		}
		err = d.searchSlices(ctx, hints)
	}
	// A second pass finds what was pushed after the catalog was read, and tries every copy of an object.
	var current *catalog
	for pass := 0; pass < 2 && len(d.missing) > 0 && err == nil; pass++ {
		if current, err = f.getCatalog(ctx, current); err == nil {
			err = d.searchCatalog(ctx, current, pass > 0)
		}
		d.missing = slices.DeleteFunc(d.missing, object.Hash.IsAbbreviated)
	}
	if len(d.missing) == 0 {
		return nil, nil, err
	}
	return d.missing, d.corruption, err
}

// search is one call of Download.
type search struct {
	finder *Finder
	store  recordFunc
	// missing lists, in the caller's order, the hashes that were pending after the last reads.
	missing []object.Hash

	mutex      sync.Mutex
	pending    map[object.Hash]bool
	corruption error
}

func (d *search) isPending(hash object.Hash) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pending[hash]
}

func (d *search) updateMissing() {
	d.missing = slices.DeleteFunc(d.missing, func(hash object.Hash) bool { return !d.pending[hash] })
}

// storeRecord stores an intact record of hash, if that or its abbreviation is pending.
func (d *search) storeRecord(hash object.Hash, record []byte) error {
	d.mutex.Lock()
	isRequired, isOptional := d.pending[hash], d.pending[hash.Abbreviate()]
	delete(d.pending, hash)
	delete(d.pending, hash.Abbreviate())
	d.mutex.Unlock()
	if !isRequired && !isOptional {
		return nil
	}
	d.finder.server.ReportProgress(0, int64(len(record)))
	d.finder.server.RecordReceived(1, int64(len(record)))
	err := d.store(hash, record)
	if err != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.pending[hash] = isRequired
	}
	if errors.Is(err, ErrRejectedCopy) {
		return nil
	}
	return err
}

func (d *search) searchCatalog(ctx context.Context, current *catalog, isExhaustive bool) error {
	for !isExhaustive && len(d.missing) >= manyObjectsCount && current.index.GetUncachedBytes() > minSampledIndexSize {
		var samples []object.Hash
		for chunk := range slices.Chunk(d.missing, sampleStride) {
			samples = append(samples, chunk[0])
		}
		countBefore := len(d.missing)
		if _, err := d.searchIndex(ctx, current, samples, false); err != nil {
			return err
		}
		if countBefore-len(d.missing) < minSampleYield*len(samples) {
			break
		}
	}
	gap, err := d.searchIndex(ctx, current, d.missing, isExhaustive)
	if err != nil || len(d.missing) == 0 {
		return err
	}
	unsearched, err := current.listUnsearched(ctx, gap)
	if err != nil {
		return err
	}
	return d.searchSlices(ctx, unsearched)
}

// searchIndex downloads those of hashes that the index or the newest uncovered slices hold. It returns
// any part of the index that could not be read.
func (d *search) searchIndex(
	ctx context.Context, current *catalog, hashes []object.Hash, isExhaustive bool,
) (gap *objectindex.IncompleteError, err error) {
	if len(hashes) == 0 {
		return nil, nil
	}
	defer d.updateMissing()
	isSample := len(hashes) < len(d.missing)
	searchContext, cancelSearch := context.WithCancel(ctx)
	defer cancelSearch()

	// In a small download, each object is read as soon as it is located, and the lookup is cancelled once all have
	// arrived. A stalled read of another index run then causes no delay. A large download first locates all objects,
	// so that they can share requests.
	var earlyReads errgroup.Group
	var onFound func([]object.Hash, [][]objectindex.Location)
	if !isExhaustive && len(hashes) <= manyObjectsCount {
		var requested sync.Map
		onFound = func(found []object.Hash, locations [][]objectindex.Location) {
			locations = slices.Clone(locations)
			for index, hash := range found {
				if len(locations[index]) > 0 {
					if _, isRequested := requested.LoadOrStore(hash, true); isRequested {
						locations[index] = nil
					}
				}
			}
			earlyReads.Go(func() error {
				err := d.readLocations(ctx, found, locations, isSample)
				if err != nil || !slices.ContainsFunc(hashes, d.isPending) {
					cancelSearch()
				}
				return err
			})
		}
	}
	locations, gap, err := current.locate(searchContext, d.finder, hashes, isExhaustive, onFound)
	if err := earlyReads.Wait(); err != nil || !slices.ContainsFunc(hashes, d.isPending) {
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	return gap, d.readLocations(ctx, hashes, locations, isSample)
}

func (d *search) searchSlices(ctx context.Context, candidates []lengthlog.Slice) error {
	for batch := range slices.Chunk(candidates, sliceBatchSize) {
		if len(d.missing) == 0 {
			break
		}
		locations, err := d.finder.searchTables(ctx, batch, d.missing)
		if err == nil {
			err = d.readLocations(ctx, d.missing, locations, false)
		}
		d.updateMissing()
		if err != nil {
			return err
		}
	}
	return nil
}

// readLocations downloads each pending one of hashes, trying its locations in turn. It reads readAheadSize more bytes
// after each object if isSample is set, or if only one object is missing. It is safe for concurrent use.
func (d *search) readLocations(
	ctx context.Context, hashes []object.Hash, locations [][]objectindex.Location, isSample bool,
) error {
	var readAhead int64
	isSingle := len(d.missing) == 1
	if d.finder.committed != nil {
		locations = d.finder.selectCommitted(locations)
	} else if isSingle || isSample {
		readAhead = readAheadSize
	}
	type identifiedReply struct {
		hash object.Hash
		data []byte
	}
	read := remote.VerifiedRead[identifiedReply]{IsBulk: true}
	read.Decode = func(r remote.FileRange, data []byte) (identifiedReply, bool) {
		hash, _ := pack.IdentifyRecord(data[:min(r.Length-readAhead, int64(len(data)))])
		return identifiedReply{hash, data}, !hash.IsZero() && hash.Matches(hashes[r.Index])
	}
	read.Visit = func(r remote.FileRange, reply identifiedReply, integrity remote.Integrity) error {
		hash, data, recordLength := hashes[r.Index], reply.data, r.Length-readAhead
		if len(data) == 0 {
			return nil // a slice that an entry names may have been rolled back
		}
		if integrity != remote.Intact {
			if hash.IsAbbreviated() {
				return nil
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.corruption = failure.Errorf(failure.ErrCorrupt, "object %s at offset %d of %s is corrupt", hash, r.Offset, r.Path)
			return nil
		}
		if err := d.storeRecord(reply.hash, data[:recordLength]); err != nil {
			return err
		}
		return d.storeFollowing(data[recordLength:], isSingle)
	}
	for rank := 0; ; rank++ {
		read.Ranges = nil
		for index, candidates := range locations {
			if rank < len(candidates) && d.isPending(hashes[index]) {
				location := candidates[rank]
				path, length := remote.GetDataPath(location.Pack), int64(min(location.Length, pack.MaxRecordSize))+readAhead
				read.Ranges = append(read.Ranges, remote.FileRange{Path: path, Offset: location.Offset, Length: length, Index: index})
			}
		}
		if len(read.Ranges) > manyObjectsCount {
			read.MaxGap = maxObjectGap
		}
		if err := read.Run(ctx, d.finder.server); err != nil || len(read.Ranges) == 0 {
			return err
		}
	}
}

// storeFollowing stores the pending objects among the records that were read ahead into data. With isCached, it keeps
// the records for the next download instead. They may be uncommitted, which is safe because each is selected by its hash.
func (d *search) storeFollowing(data []byte, isCached bool) error {
	following := map[object.Hash][]byte{}
	for hash, record := range scanAcrossSlices(data) {
		if isCached {
			following[hash] = record
		} else if err := d.storeRecord(hash, record); err != nil {
			return err
		}
	}
	if isCached {
		d.finder.mutex.Lock()
		defer d.finder.mutex.Unlock()
		d.finder.following = following
	}
	return nil
}

// scanAcrossSlices yields the records at the start of data, which may span several slices of a data file. A slice
// ends with its commits, so it skips a marker after each sequence of commits. If that is wrong, the scan just ends.
func scanAcrossSlices(data []byte) iter.Seq2[object.Hash, []byte] {
	return func(yield func(object.Hash, []byte) bool) {
		for len(data) > 0 {
			rest := data
			data = nil
			for entry := range pack.ScanRecords(rest) {
				record, after := rest[entry.Offset:][:entry.Length], rest[entry.Offset+int64(entry.Length):]
				if entry.Hash.IsZero() || !yield(entry.Hash, record) {
					return
				}
				if pack.GetRecordKind(record) == object.KindCommit && len(after) > remote.MarkerSize && pack.GetRecordKind(after) != object.KindCommit {
					data = after[remote.MarkerSize:]
					break
				}
			}
		}
	}
}

// NewUncountedFinder returns a Finder whose downloads count as Counters.IndexBytes, and not as transferred objects.
func NewUncountedFinder(server *remote.Server) *Finder {
	return NewFinder(server.ForkSession(&remote.ServerState{}))
}

// NewCommittedFinder is NewUncountedFinder for only the copies that lie within the committed lengths in packs. A rollback
// may remove any other.
func NewCommittedFinder(server *remote.Server, packs map[lengthlog.ID]lengthlog.Pack) *Finder {
	finder := NewUncountedFinder(server)
	finder.committed = map[lengthlog.ID]lengthlog.Pack{}
	maps.Copy(finder.committed, packs)
	return finder
}

// selectCommitted returns a copy of locations without those that f.committed does not cover.
func (f *Finder) selectCommitted(locations [][]objectindex.Location) [][]objectindex.Location {
	selected := make([][]objectindex.Location, len(locations))
	for index, candidates := range locations {
		selected[index] = slices.DeleteFunc(slices.Clone(candidates), func(location objectindex.Location) bool {
			return location.Offset+int64(location.Length) > f.committed[location.Pack].Data
		})
	}
	return selected
}
