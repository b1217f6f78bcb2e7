package download

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/slice"
)

const (
	// maxLocationCount and maxCommitLinkCount bound the memory of a finder to about 64 MiB.
	maxLocationCount   = 400_000
	maxCommitLinkCount = 1 << 16
	// maxLinkedCommitsSize bounds the commits of a slice that are read because one of them is needed, and maxSiblingCommitsSize
	// those that are read because a second one may be.
	maxLinkedCommitsSize  = 16 << 10
	maxSiblingCommitsSize = 256 << 10
)

// finder is what the lookups of one Downloader have learned. It is replaced once it is full.
type finder struct {
	// listHeads returns the seen heads, newest first.
	listHeads func() []Target
	// local, if not nil, has the commits of the seen heads.
	local object.Reader
	// isStrict and skipsOtherRefs are those of Options.
	isStrict, skipsOtherRefs bool
	// locationLimit bounds the length of locations.
	locationLimit int
	// isFull is set once a table has not been kept.
	isFull atomic.Bool
	// isScattered is set if the last sample of the object index has led to many packs.
	isScattered atomic.Bool

	mutex     sync.Mutex
	locations map[codec.ID][]objectindex.Location
	// commitLinks has a slice for some commits, by their abbreviations.
	commitLinks map[codec.ID]Target
	// uploadsByPart has the last slice of the upload of some parts with commits.
	uploadsByPart map[sliceID]slice.Address
	// childLocations has, for the parents of the commits that were found by hash, the location of their child.
	childLocations map[object.Hash]objectindex.Location
	packs          map[codec.ID]packUsage

	// searchSlot guards the search, which all lookups continue in turn.
	searchSlot *semaphore.Weighted
	search
}

func newFinder(listHeads func() []Target, local object.Reader, isStrict bool) *finder {
	return &finder{
		listHeads: listHeads, local: local, isStrict: isStrict, searchSlot: semaphore.NewWeighted(1),
		search:    search{isVisited: map[sliceID]bool{}, isUnanswered: map[sliceID]bool{}, isExhausted: map[boundary]bool{}, walkedCounts: map[boundary]int{}},
		locations: map[codec.ID][]objectindex.Location{}, commitLinks: map[codec.ID]Target{}, packs: map[codec.ID]packUsage{},
		locationLimit: pipeline.SelectBufferSize(maxLocationCount, maxLocationCount/8), childLocations: map[object.Hash]objectindex.Location{}, uploadsByPart: map[sliceID]slice.Address{},
	}
}

// getLocations returns the known locations of hash, which are read-only.
func (f *finder) getLocations(hash object.Hash) []objectindex.Location {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.locations[slice.Abbreviate(hash)]
}

// addTables keeps the entries of tables. If the finder is full, only l gets those that it needs.
func (l *lookup) addTables(tables []*Table) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var isMissing map[object.Hash]bool
	for _, t := range tables {
		if isMissing == nil && len(l.locations)+len(t.Entries) > l.locationLimit {
			l.isFull.Store(true)
			isMissing = map[object.Hash]bool{}
			for _, hash := range l.missing {
				isMissing[hash.Abbreviate()] = true
			}
		}
		for _, entry := range t.Entries {
			key, location := slice.Abbreviate(entry.Hash), catalog.GetLocation(t.Address, entry)
			if isMissing == nil && !slices.Contains(l.locations[key], location) {
				l.locations[key] = append(l.locations[key], location)
			} else if isMissing[entry.Hash.Abbreviate()] {
				l.addCandidate(entry.Hash, location)
			}
		}
	}
}

func (f *finder) addCommitLinks(targets []Target) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.commitLinks) > pipeline.SelectBufferSize(maxCommitLinkCount, maxCommitLinkCount/4) {
		clear(f.commitLinks)
		clear(f.uploadsByPart)
	}
	for _, target := range targets {
		if !target.IsPart() && !target.Address.IsZero() {
			f.commitLinks[target.Commit] = target
		} else if target.Address.CommitLength > 0 {
			f.uploadsByPart[getSliceID(target.Address)] = target.upload
		}
	}
}

// replaceParts replaces each part among targets by its upload, if that is known. Only the upload links to the other commits.
func (f *finder) replaceParts(targets []Target) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, target := range targets {
		targets[index].Address = cmp.Or(f.uploadsByPart[getSliceID(target.Address)], target.Address)
	}
}

// getCommitLinks returns the known links to commits among hashes.
func (f *finder) getCommitLinks(hashes []object.Hash) (targets []Target) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, hash := range hashes {
		if target, found := f.commitLinks[slice.Abbreviate(hash)]; found {
			target.Head = hash
			targets = append(targets, target)
		}
	}
	return targets
}

func (f *finder) addChildLocation(record []byte, location objectindex.Location) {
	_, body, _ := pack.DecodeRecord(record)
	commit, err := object.DecodeCommit(body)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := 0; err == nil && index < len(commit.Parents) && len(f.childLocations) < maxCommitLinkCount; index++ {
		f.childLocations[commit.Parents[index]] = location
	}
}

// readChildSlices reads the commits and links of the slices that have a child of one of l.missing. The parent is in such a slice, or a
// link names it, so a walk of the history needs the index only for its first commit.
func (l *lookup) readChildSlices(ctx context.Context) error {
	locations := map[object.Hash]objectindex.Location{}
	l.mutex.Lock()
	for _, hash := range l.missing {
		if _, isLinked := l.commitLinks[slice.Abbreviate(hash)]; l.cache != nil && !isLinked && l.childLocations[hash].Length > 0 {
			locations[hash] = l.childLocations[hash]
			delete(l.childLocations, hash)
		}
	}
	l.mutex.Unlock()
	targets, err := l.reader.readMarkers(ctx, locations)
	if err != nil {
		return err
	}
	return l.readCommitsOf(ctx, targets, maxSiblingCommitsSize)
}

// readLinkedCommits reads those of l.missing that are commits with a known link. A walk of the history thus takes one request for a
// commit, and no table.
func (l *lookup) readLinkedCommits(ctx context.Context) error {
	if l.cache == nil {
		return nil
	}
	return l.readCommitsOf(ctx, l.getCommitLinks(l.missing), maxLinkedCommitsSize)
}

// readCommitsOf stores the commits of those of targets that have at most maxSize bytes of them, once in each lookup.
func (l *lookup) readCommitsOf(ctx context.Context, targets []Target, maxSize int64) error {
	l.commitWalk.Add(slices.DeleteFunc(targets, func(t Target) bool { return t.Address.CommitLength > maxSize })...)
	if targets = l.commitWalk.TakeRound(maxRoundCount); len(targets) == 0 {
		return nil
	}
	links, _, err := readCommits(ctx, l.reader, targets, func(commits []slice.Record) error { return storeRecords(commits, l.cache.WriteRecord) })
	l.addCommitLinks(links)
	l.totalCount -= len(l.missing)
	l.missing = slices.DeleteFunc(l.missing, func(hash object.Hash) bool {
		found, _ := l.cache.Has(hash)
		return found
	})
	l.totalCount += len(l.missing)
	return err
}
