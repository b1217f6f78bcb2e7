package download

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// firstSampleCount is the number of objects of a large batch that are looked up first, to find the packs that have many.
	firstSampleCount = 16
	// After a sample from minScatteredPackCount packs, up to maxScatteredCount objects are looked up together, without pack indexes.
	minScatteredPackCount = 32
	maxScatteredCount     = 1024
	// minBulkCount is the size of the smallest batch that is worth the round trips for a pack's index file.
	minBulkCount = 8
	// runSearchCost is the bytes of the search of one run for one key: a bucket, and the overhead of two requests.
	runSearchCost = 600
	// maxNeighborCost is the bytes of a range that are read instead of the lookup and the record of one object.
	maxNeighborCost = 4 * runSearchCost
	// minHitCount is the number of objects of a pack that the index must have located before the pack's index file is considered.
	minHitCount = 3
	// maxPackIndexSize bounds the index file of a pack that is read, and maxPackIndexCount those that are read at once.
	maxPackIndexSize  = 16 << 20
	maxPackIndexCount = 8
)

// serverIndex is the object index of a server, which is opened at its first use.
type serverIndex struct {
	// slot guards opened.
	slot         *semaphore.Weighted
	opened       *objectindex.Index
	reducesCache bool
}

// packUsage decides when the index file of a pack is read: once the lookups of its objects would cost as much.
type packUsage struct {
	hitCount int64
	// indexSize is 0 until it is known. loaded is set when a lookup begins to read the file, and closed when it has finished.
	indexSize int64
	loaded    chan struct{}
}

func (r *Reader) openIndex(ctx context.Context, s *server) (_ *objectindex.Index, err error) {
	if err := r.acquireSlot(ctx, s.index.slot); err != nil {
		return nil, err
	}
	defer s.index.slot.Release(1)
	if err = r.getFailure(s); err == nil && s.index.opened == nil {
		if s.index.opened, err = catalog.OpenIndex(ctx, s.member, false); err == nil && s.index.reducesCache {
			s.index.opened.ReduceCache()
		}
		s.recordTimeout(err)
	}
	return s.index.opened, err
}

// boundary is an index that a lookup has searched. The search of slices skips those that it has.
type boundary struct {
	server *server
	// index is nil if it has a gap or is corrupt. No slice is skipped then.
	index  *objectindex.Index
	cursor objectindex.Cursor
}

// searchIndex adds the locations of l.missing in the index of s to the candidates.
//
// Hashes have no locality, so a lookup costs several KB for each. But the objects of a batch are often from a few packs, whose
// index files list them at 40 bytes each. So samples of growing size are looked up.
func (l *lookup) searchIndex(ctx context.Context, s *server) (searched boundary, err error) {
	index, err := l.reader.openIndex(ctx, s)
	if errors.Is(err, failure.ErrCorrupt) {
		return boundary{server: s}, nil
	} else if err != nil {
		return boundary{}, err
	}
	searched = boundary{s, index, index.GetCursor()}
	// In this order each prefix is a random sample. In that of whole hashes it would lie in one run, which would then be read whole.
	// The first and the last object of a scan come first, since the others lie between them.
	pending := slices.Clone(l.missing)
	if len(pending) > 2 {
		pending[1], pending[len(pending)-1] = pending[len(pending)-1], pending[1]
		slices.SortStableFunc(pending[2:], func(a, b object.Hash) int { return bytes.Compare(a[4:], b[4:]) })
	}
	for sampleCount := firstSampleCount; len(pending) > 0; sampleCount *= 4 {
		if len(pending) <= 2*sampleCount || l.expectsScattered(ctx, len(pending)) || l.isStrict || l.needsEveryCopy {
			sampleCount = len(pending)
		}
		sample := pending[:sampleCount]
		pending = pending[sampleCount:]
		locations, err := l.lookUpHashes(ctx, &searched, index, sample)
		if err != nil {
			return boundary{}, err
		}
		if l.store != nil && len(pending) > 0 {
			var isStored map[object.Hash]bool
			if isStored, err = l.readNeighbors(ctx, locations, len(pending)); err != nil {
				return boundary{}, err
			}
			pending = slices.DeleteFunc(pending, func(hash object.Hash) bool { return isStored[hash] })
			locations = deleteFlagged(locations, sliceutil.Map(sample, func(hash object.Hash) bool { return isStored[hash] }))
		}
		if !l.isStrict && len(l.missing) >= minBulkCount {
			if err := l.readPackIndexes(ctx, s, index, locations, len(pending)); err != nil {
				return boundary{}, err
			}
		}
		pending = slices.DeleteFunc(pending, func(hash object.Hash) bool {
			_, found := l.findUntried(hash)
			return found
		})
	}
	return searched, nil
}

// expectsScattered reports whether count objects are to be looked up together, and without pack indexes.
func (l *lookup) expectsScattered(ctx context.Context, count int) bool {
	return count <= maxScatteredCount && (l.isScattered.Load() || object.HasScatteredReads(ctx))
}

// readNeighbors reads the records between the members of sample that are close together in one slice, and stores those that l needs. A slice
// has its records in key order, so those are most of the pendingCount other objects of a scan. It leaves corrupt ones to their lookups.
func (l *lookup) readNeighbors(ctx context.Context, sample [][]objectindex.Location, pendingCount int) (map[object.Hash]bool, error) {
	hits := map[slice.Address][]objectindex.Location{}
	for _, locations := range sample {
		if len(locations) > 0 && locations[0].Length > 0 {
			address := catalog.GetPartialAddress(locations[0])
			hits[address] = append(hits[address], locations[0])
		}
	}
	var mutex sync.Mutex
	var extents []*Extent
	isStored := map[object.Hash]bool{}
	for _, hash := range l.missing {
		isStored[hash] = false
	}
	for address, locations := range hits {
		slices.SortFunc(locations, func(a, b objectindex.Location) int { return cmp.Compare(a.Offset, b.Offset) })
		first, last := locations[0], locations[len(locations)-1]
		length := last.Offset + int64(last.Length) - first.Offset
		if len(locations) < minHitCount || length > min(int64((len(locations)-1)*pendingCount/len(sample))*maxNeighborCost, maxBatchSize) {
			continue
		}
		extents = append(extents, &Extent{Address: address, Offset: first.Offset, Length: length, Consume: func(data []byte) (err error) {
			for entry := range pack.ScanRecords(data) {
				mutex.Lock()
				if wasStored, isNeeded := isStored[entry.Hash]; isNeeded && !wasStored && err == nil {
					isStored[entry.Hash], err = l.storeRecord(entry.Hash, first, data[entry.Offset:][:entry.Length])
				}
				mutex.Unlock()
			}
			return err
		}})
	}
	err := l.reader.Read(ctx, extents)
	l.missing = slices.DeleteFunc(l.missing, func(hash object.Hash) bool { return isStored[hash] })
	return isStored, err
}

// lookUpHashes adds candidates, and removes the index from searched if it may lack some.
func (l *lookup) lookUpHashes(ctx context.Context, searched *boundary, index *objectindex.Index, hashes []object.Hash) (locations [][]objectindex.Location, err error) {
	if l.needsEveryCopy {
		locations, err = index.Lookup(ctx, searched.cursor, hashes)
	} else {
		locations, err = index.LookupAny(ctx, searched.cursor, hashes)
	}
	if _, hasGap := errors.AsType[*objectindex.IncompleteError](err); hasGap || errors.Is(err, failure.ErrCorrupt) {
		searched.index, err = nil, nil
	}
	for position, found := range locations {
		l.addCandidate(hashes[position], found...)
	}
	return locations, err
}

// readPackIndexes reads the index file of each pack in sample for which that is cheaper than lookups. pendingCount objects of the batch
// remain. The hits of earlier batches count too, since a scan of a tree requests few nodes at a time.
func (l *lookup) readPackIndexes(ctx context.Context, s *server, index *objectindex.Index, sample [][]objectindex.Location, pendingCount int) error {
	hitCounts := map[codec.ID]int64{}
	var packs []codec.ID
	for _, locations := range sample {
		if len(locations) > 0 {
			if hitCounts[locations[0].Pack]++; hitCounts[locations[0].Pack] == 1 {
				packs = append(packs, locations[0].Pack)
			}
		}
	}
	// The nodes of a merge come from each lab's packs. Their index files would save few bytes, and cost round trips on each level.
	if len(sample) >= minScatteredPackCount {
		l.isScattered.Store(len(packs) >= minScatteredPackCount)
	}
	if l.expectsScattered(ctx, len(sample)+pendingCount) {
		return nil
	}
	lookupCost := min(int64(index.GetStats().MaxRunsPerHash)*runSearchCost, index.GetUncachedBytes()/int64(max(pendingCount, 1)))
	group, ctx := errgroup.WithContext(ctx)
	// Among many packs, most requests only learn that a file is too large. So more run at once, and share the same memory.
	count := min(max(len(packs)/4, maxPackIndexCount), maxRequestCount)
	group.SetLimit(count)
	// The entries of a larger file would not fit in the finder.
	maxSize := min(int64(pipeline.SelectBufferSize(maxPackIndexSize, maxPackIndexSize/32)*maxPackIndexCount/count), pack.GetTableSize(l.locationLimit))
	for _, packID := range packs {
		usage := l.updateUsage(packID, func(usage *packUsage) { usage.hitCount += hitCounts[packID] })
		// A single hit may be chance.
		savedBytes := lookupCost * (usage.hitCount + (hitCounts[packID]-1)*int64(pendingCount)/int64(len(sample)))
		if usage.loaded != nil || (usage.hitCount >= minHitCount && savedBytes > max(usage.indexSize, firstSampleCount*runSearchCost)) {
			group.Go(func() error {
				return l.readPackIndex(ctx, s, packID, min(savedBytes, maxSize))
			})
		}
	}
	return group.Wait()
}

// readPackIndex adds the tables in the index file of a pack, if that has at most maxSize bytes. It waits for a concurrent lookup that does so.
func (l *lookup) readPackIndex(ctx context.Context, s *server, packID codec.ID, maxSize int64) error {
	indexPath, usage := s.member.Files.GetPacks().GetPackPath(packID, packstore.IndexSuffix), l.updateUsage(packID, func(*packUsage) {})
	if usage.indexSize == 0 {
		info, err := s.member.Client.Stat(ctx, indexPath)
		if errors.Is(err, fs.ErrNotExist) {
			info.Size = math.MaxInt64
		} else if err != nil {
			return err
		}
		usage.indexSize = info.Size
	}
	loaded := make(chan struct{})
	defer close(loaded)
	usage = l.updateUsage(packID, func(current *packUsage) {
		if current.indexSize = usage.indexSize; current.loaded == nil && current.indexSize <= maxSize {
			current.loaded = loaded
		}
	})
	if usage.loaded == loaded {
		data, err := s.member.Client.ReadImmutable(ctx, indexPath, 0, usage.indexSize)
		if l.addTables(decodePackIndex(data)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	} else if usage.loaded != nil {
		select {
		case <-usage.loaded:
		case <-ctx.Done():
		}
	}
	return nil
}

func (f *finder) updateUsage(packID codec.ID, update func(*packUsage)) packUsage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	usage := f.packs[packID]
	update(&usage)
	f.packs[packID] = usage
	return usage
}
