package reuse

import (
	"context"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// No index maps a value to its keys, so a search reads the ancestors' trees. Each of its stages may read a number of
// bytes that follows what a success would save, and how likely that is. A candidate is old if the clone has stored it
// before the commit's parent, or lacks it. An ordinary push has no old candidate, so its search ends almost at once.
const (
	// minCandidateBytes is the size of the unmatched values below which a search ends.
	minCandidateBytes = 256
	// maxCandidateCount bounds the objects of one commit that are searched for.
	maxCandidateCount = 1 << 19
	// absentRecordSize is the assumed size of an object that a lazy clone lacks.
	absentRecordSize = 16 << 10

	// A likely search may read Finder.extraReadBytes, and likelyReadFactor times the size of its candidates.
	initialExtraReadBytes = 8 << 20
	likelyReadFactor      = 16
	// Any search may read minReadBytes, and the size of its candidates over unlikelyReadDivisor.
	minReadBytes        = 16 << 10
	unlikelyReadDivisor = 32
	maxReadBytes        = 256 << 20
)

// Store is a local object store, whose Read never downloads.
type Store interface {
	object.Reader
	// LocateRecord returns the size of an object's record, and a position that is higher for later records.
	LocateRecord(hash object.Hash) (position int64, size int, found bool)
}

// Finder finds the paths for the commits of one upload.
type Finder struct {
	store Store
	// reader also downloads what store lacks. It reads only what the upload's own walk of a commit does.
	reader object.Reader
	// extraReadBytes is halved by each search that leaves an old candidate unmatched, which bounds the total waste. At 0,
	// no stored candidate counts as old: an import of many commits stores new values before the parents of their commits.
	extraReadBytes  int64
	remainingLength int
}

// NewFinder returns a Finder that searches store. reader supplies the nodes and chunk lists that commits add.
func NewFinder(store Store, reader object.Reader) *Finder {
	return &Finder{store: store, reader: reader, extraReadBytes: initialExtraReadBytes, remainingLength: MaxTotalPathLength}
}

// FindPath returns objects that commit adds to its parent's tree although an ancestor has them, and the path that proves
// it. Both are empty unless that saves bytes. It ignores the objects for which isSent returns true.
func (f *Finder) FindPath(ctx context.Context, hash object.Hash, isSent func(object.Hash) bool,
) (path Path, isReused map[object.Hash]bool, err error) {
	commit, err := object.ReadCommit(ctx, f.reader, hash)
	if err != nil || len(commit.Parents) != 1 { // a merge adds only the values that it has computed
		return nil, nil, err
	}
	s := newSearch(f)
	parent, err := object.ReadCommit(ctx, f.reader, commit.Parents[0])
	if err == nil {
		err = s.addCandidates(ctx, commit, parent, isSent)
	}
	if err == nil {
		err = s.runStages(ctx, commit, parent)
	}
	if s.oldBytes >= minCandidateBytes {
		f.extraReadBytes /= 2
	}
	if err != nil || len(s.path) == 0 {
		return nil, nil, err
	}
	// The closure check makes the same call, so it accepts whatever is omitted here.
	isReused = map[object.Hash]bool{}
	savedBytes := 0
	err = s.path.VisitReachable(ctx, f.store, hash, func(reached object.Hash) {
		if found, isCandidate := s.candidates[reached]; isCandidate && !isReused[reached] {
			isReused[reached] = true
			savedBytes += int(found.size) + object.HashSize
		}
	})
	if err != nil || savedBytes <= len(s.path)*object.HashSize {
		return nil, nil, failure.Ignore(err, failure.ErrCorrupt)
	}
	f.remainingLength -= len(s.path)
	return s.path, isReused, nil
}

// addCandidates adds the first objects that commit adds to the tree of parent.
func (s *search) addCandidates(ctx context.Context, commit, parent *object.Commit, isSent func(object.Hash) bool) error {
	parentPosition, _, _ := s.store.LocateRecord(commit.Parents[0])
	err := tree.WalkAdded(ctx, s.reader, commit.Tree, []object.Hash{parent.Tree}, func(hash object.Hash, kind object.Kind) error {
		if _, isListed := s.candidates[hash]; isListed || isSent(hash) {
			return nil
		}
		if len(s.candidates) == maxCandidateCount {
			return errLimitReached
		}
		added := candidate{size: absentRecordSize, isOld: true, isUnmatched: kind != object.KindNode}
		if position, size, found := s.store.LocateRecord(hash); found {
			added.size, added.isOld = int32(size), position < parentPosition && s.extraReadBytes > 0
		}
		s.candidates[hash] = added
		s.hasChunkLists = s.hasChunkLists || kind == object.KindChunkList
		if added.isUnmatched {
			s.addUnmatchedBytes(int64(added.size), added.isOld)
		}
		return nil
	})
	return failure.Ignore(err, errLimitReached)
}
