package download

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

// maxIndexAttemptCount bounds the lookups of one server, each of which needs another change of its index.
const maxIndexAttemptCount = 4

// errRejectedCopy makes a read continue with the other files and the other server, since a wrong delta can pass its checksum.
var errRejectedCopy = failure.Errorf(failure.ErrCorrupt, "the copy was rejected")

// lookup is the search for a batch of objects. It tries, in this order:
//
//  1. the tables that earlier lookups have read;
//  2. the slices of the seen heads that the hashes suggest;
//  3. the object index, and the index file of each pack that has many of the objects;
//  4. the slices behind the seen heads that the object index lacks, nearest first;
//  5. those behind the other heads.
//
// So only an object of no seen head has a cost that depends on other clients' pushes.
type lookup struct {
	*finder
	reader *Reader
	// cache, if not nil, gets all commits of a slice of which one is needed.
	cache backend.Cache
	// store gets each intact record, concurrently. If it is nil, located gets a location of each object instead.
	store   objectcache.StoreFunc
	located map[object.Hash]objectindex.Location

	missing    []object.Hash
	totalCount int
	// candidates has locations of this lookup that the finder does not keep, by the abbreviation of their hash.
	candidateMutex sync.Mutex
	candidates     map[object.Hash][]objectindex.Location
	commitWalk     Walk
	isTried        map[objectindex.Entry]bool
	// hasCorruptCopy is set if a location of one of missing has no intact record, or if a slice could not be searched.
	hasCorruptCopy bool
	// needsEveryCopy is set once the first copy of an object has failed. The index is then searched in every run.
	needsEveryCopy bool
}

// run passes copies of each of hashes to l.store until that accepts one, and leaves the others in l.missing.
func (l *lookup) run(ctx context.Context, hashes []object.Hash) error {
	if l.cache == nil || !object.HasScatteredReads(ctx) {
		return l.setMissing(hashes).searchAll(ctx)
	}
	// The slices that are known for some of the objects have few of the others, which therefore do not wait for them.
	hinted, unhinted := l.splitByHints(ctx, hashes)
	other := (&lookup{finder: l.finder, reader: l.reader, cache: l.cache, store: l.store}).setMissing(unhinted)
	var group errgroup.Group
	group.Go(func() error { return other.searchServers(ctx) })
	err := cmp.Or(l.setMissing(hinted).searchAll(ctx), group.Wait())
	l.missing, l.hasCorruptCopy = append(l.missing, other.missing...), l.hasCorruptCopy || other.hasCorruptCopy
	return err
}

func (l *lookup) setMissing(hashes []object.Hash) *lookup {
	l.missing, l.candidates, l.isTried = slices.Clone(hashes), map[object.Hash][]objectindex.Location{}, map[objectindex.Entry]bool{}
	l.totalCount = len(hashes)
	return l
}

// splitByHints returns those of hashes for which step 1 or 2 knows a slice, and the others.
func (l *lookup) splitByHints(ctx context.Context, hashes []object.Hash) (hinted, unhinted []object.Hash) {
	if !l.searchSlot.TryAcquire(1) {
		return hashes, nil
	}
	defer l.searchSlot.Release(1)
	l.addReferences(ctx, l.listHeads())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, hash := range hashes {
		_, isLinked := l.commitLinks[slice.Abbreviate(hash)]
		if _, isSuggested := l.headsByReference[hash]; isLinked || isSuggested || l.childLocations[hash].Length > 0 || l.locations[slice.Abbreviate(hash)] != nil {
			hinted = append(hinted, hash)
		} else {
			unhinted = append(unhinted, hash)
		}
	}
	return hinted, unhinted
}

func (l *lookup) searchAll(ctx context.Context) error {
	if err := l.readChildSlices(ctx); err != nil {
		return err
	}
	if err := l.readCandidates(ctx); err != nil || len(l.missing) == 0 {
		return err
	}
	if err := l.readLinkedCommits(ctx); err != nil {
		return err
	}
	if err := l.searchSuggestedHeads(ctx); err != nil {
		return err
	}
	return l.searchServers(ctx)
}

func (l *lookup) searchServers(ctx context.Context) error {
	for _, s := range l.reader.servers {
		if err := l.searchServer(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// searchServer searches the index of s, and then the slices that it lacks.
func (l *lookup) searchServer(ctx context.Context, s *server) error {
	for attemptCount := 0; attemptCount < maxIndexAttemptCount && len(l.missing) > 0; attemptCount++ {
		var searched boundary
		err := l.reader.run(ctx, s, func(ctx context.Context) (err error) {
			searched, err = l.searchIndex(ctx, s)
			return err
		})
		if err == nil {
			err = l.readCandidates(ctx)
		}
		if err != nil || searched.server == nil || len(l.missing) == 0 {
			return err
		}
		if !l.needsEveryCopy && len(l.isTried) > l.totalCount-len(l.missing) { // A copy has failed.
			l.needsEveryCopy = true
			continue
		}
		// Maintenance may meanwhile have indexed a slice, which the search has then skipped.
		if err := l.searchUnindexed(ctx, searched); err != nil || searched.index == nil || searched.index.GetCursor() == searched.cursor {
			return err
		}
	}
	return nil
}

func (l *lookup) addCandidate(hash object.Hash, locations ...objectindex.Location) {
	l.candidateMutex.Lock()
	defer l.candidateMutex.Unlock()
	l.candidates[hash.Abbreviate()] = append(l.candidates[hash.Abbreviate()], locations...)
}

// findUntried returns a known location of hash that l has not read.
func (l *lookup) findUntried(hash object.Hash) (location objectindex.Location, found bool) {
	for _, location := range slices.Concat(l.getLocations(hash), l.candidates[hash.Abbreviate()]) {
		if !l.isTried[objectindex.Entry{Hash: hash, Location: location}] && location.Length > 0 {
			return location, true
		}
	}
	return objectindex.Location{}, false
}

// readCandidates reads the known locations of l.missing, one for each object at a time.
func (l *lookup) readCandidates(ctx context.Context) error {
	for {
		var extents []*Extent
		isStored := make([]bool, len(l.missing))
		for index, hash := range l.missing {
			location, found := l.findUntried(hash)
			if found {
				l.isTried[objectindex.Entry{Hash: hash, Location: location}] = true
			}
			if found && l.store == nil {
				l.located[hash], isStored[index] = location, true
			} else if found {
				extents = append(extents, &Extent{
					Address: catalog.GetPartialAddress(location), Offset: location.Offset, Length: int64(location.Length),
					Consume: func(record []byte) (err error) {
						isStored[index], err = l.storeRecord(hash, location, record)
						return err
					},
				})
			}
		}
		if len(extents) == 0 {
			l.missing = deleteFlagged(l.missing, isStored)
			return nil
		}
		err := l.reader.Read(ctx, extents)
		l.hasCorruptCopy = l.hasCorruptCopy || slices.ContainsFunc(extents, func(e *Extent) bool { return !e.IsRead })
		if l.missing = deleteFlagged(l.missing, isStored); err != nil {
			return err
		}
	}
}

// deleteFlagged removes, in place, each of items whose element of flags is set.
func deleteFlagged[T any](items []T, flags []bool) []T {
	remaining := items[:0]
	for index, item := range items {
		if !flags[index] {
			remaining = append(remaining, item)
		}
	}
	return remaining
}

func (l *lookup) storeRecord(query object.Hash, location objectindex.Location, record []byte) (isStored bool, err error) {
	hash, _ := pack.IdentifyRecord(record)
	if slice.Abbreviate(hash) != slice.Abbreviate(query) {
		return false, failure.Errorf(failure.ErrCorrupt, "object %s does not match its hash", query)
	} else if !hash.Matches(query) {
		return false, nil
	}
	if l.isStrict { // such a lookup only checks what a server has
		l.reader.session.RecordHashed(int64(len(record)))
	} else {
		l.reader.session.RecordReceived(1, int64(len(record)))
	}
	if err := l.store(hash, record); errors.Is(err, objectcache.ErrRejectedCopy) {
		return false, errRejectedCopy
	} else if err != nil {
		return false, localError{err}
	}
	if l.cache != nil && pack.GetRecordKind(record) == object.KindCommit {
		l.addChildLocation(record, location)
	}
	return true, nil
}
