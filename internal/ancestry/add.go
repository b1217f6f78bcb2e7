package ancestry

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// recentSegmentCount segments are searched for a commit before its object is downloaded.
	recentSegmentCount = 8
	// Of a line of local commits, up to sampleCount are searched at once.
	sampleCount = 32
	// parentsPerCommit parents take about the memory of a commit.
	parentsPerCommit = 16
)

var (
	errTooStale        = errors.New("the ancestry index lacks too many commits")
	errWrongGeneration = errors.New("the generation number of a commit does not match those of its parents")
	errTooManyChains   = failure.Errorf(failure.ErrInvalid, "the ancestry index needs more than %d chains", maxChainCount)
)

// additions are the commits that follow those of the files.
type additions struct {
	added       []*node
	addedClocks []byte
	addedStarts []byte
	// Index.mutex also guards addedForks, and maxAddedChain, which is the highest chain in added.
	addedForks    []byte
	maxAddedChain uint32
	// tips has the last position of each chain, or 0 if that is unknown. Only a builder reads those of the files.
	tips []uint32
	// isUnstored has commits that the files certainly lack.
	isUnstored map[object.Hash]bool
	maxTime    int64
}

// findNodes returns the node of each of hashes. It adds the commits that the index lacks, and fails if it then has more than limit
// added ones.
func (x *Index) findNodes(ctx context.Context, hashes []object.Hash, limit int) ([]*node, error) {
	getNodes := func() []*node {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		return sliceutil.Map(hashes, func(hash object.Hash) *node { return x.nodesByHash[hash] })
	}
	if nodes := getNodes(); !slices.Contains(nodes, nil) {
		return nodes, nil
	} else if err := x.addSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer x.addSlot.Release(1)
	commits, rest, err := x.readUnindexed(ctx, hashes, limit-len(x.added))
	if len(rest) > 0 {
		err = errTooStale
	} else if err == nil {
		_, err = x.addCommits(ctx, commits, math.MaxInt)
	}
	return getNodes(), err
}

// unindexedCommit has the fields of a commit that the index needs. A message can have 1 MiB.
type unindexedCommit struct {
	hash             object.Hash
	Parents          []object.Hash
	Generation, Time int64
}

func newUnindexedCommit(hash object.Hash, commit *object.Commit) unindexedCommit {
	return unindexedCommit{hash, commit.Parents, commit.Generation, commit.Time}
}

// readUnindexed returns the ancestors of heads, inclusive, that the index lacks. It is breadth-first, and begins no further level once it has
// limit commits. The others are then the unindexed commits in rest and their ancestors.
func (x *Index) readUnindexed(ctx context.Context, heads []object.Hash, limit int) (commits []unindexedCommit, rest []object.Hash, _ error) {
	isVisited := map[object.Hash]bool{}
	isSettled := func(hash object.Hash) bool {
		found := isVisited[hash] || x.isKnown(hash)
		isVisited[hash] = true
		return found
	}
	for level, lookahead := slices.Clone(heads), 1; ; {
		if level = slices.DeleteFunc(level, isSettled); len(level) == 0 {
			return commits, nil, nil
		}
		if unknown := slices.DeleteFunc(slices.Clone(level), func(hash object.Hash) bool { return x.isUnstored[hash] }); len(unknown) > 0 {
			if err := x.searchFiles(ctx, unknown, lookahead/len(unknown)); err != nil {
				return nil, nil, err
			}
			lookahead = min(2*lookahead, 1024)
		}
		if level = slices.DeleteFunc(level, func(hash object.Hash) bool { return !x.isUnstored[hash] }); limit <= 0 {
			return commits, level, nil
		}
		var next, aboveFiles []object.Hash
		for _, hash := range level {
			commit, err := object.ReadCommit(ctx, x.commits, hash)
			if err != nil {
				return nil, nil, err
			}
			commits, next = append(commits, newUnindexedCommit(hash, commit)), append(next, commit.Parents...)
			limit -= 1 + len(commit.Parents)/parentsPerCommit
			if len(commit.Parents) == 1 && commit.Generation-1 > x.maxGeneration && x.commits.NeedsDownload(commit.Parents[0]) {
				aboveFiles = append(aboveFiles, commit.Parents[0])
			}
		}
		if level = next; len(aboveFiles) > 0 {
			x.commits.PrefetchHistory(ctx, aboveFiles, x.maxGeneration+1)
		}
	}
}

// searchFiles puts each of hashes into x.nodesByHash or x.isUnstored. It does the same for most of up to lookahead local ancestors of each, so
// that a long line of unpushed commits takes few round trips.
func (x *Index) searchFiles(ctx context.Context, hashes []object.Hash, lookahead int) error {
	// The bounds of the segments apply only to a commit whose object is local, so that comes second for the others.
	recent := slices.Clone(x.segments[max(len(x.segments)-recentSegmentCount, 0):])
	slices.Reverse(recent)
	for lookahead = max(lookahead, 1); ; lookahead = 1 {
		var keys, absent []object.Hash
		var candidates [][]*segment
		var lines [][]unindexedCommit
		for _, hash := range hashes {
			if x.commits.NeedsDownload(hash) {
				keys, absent, candidates = append(keys, hash), append(absent, hash), append(candidates, recent)
				continue
			}
			line, err := x.readLine(ctx, hash, lookahead)
			if err != nil {
				return err
			}
			lines = append(lines, line)
			for sample := range slices.Chunk(line, getSampleDistance(line)) {
				keys, candidates = append(keys, sample[0].hash), append(candidates, slices.DeleteFunc(slices.Clone(x.segments), func(s *segment) bool {
					return sample[0].Generation > s.maxGeneration || sample[0].Time > s.maxTime
				}))
			}
		}
		if err := x.searchSegments(ctx, keys, candidates); err != nil {
			return err
		}
		for _, line := range lines {
			// The files have every ancestor of their commits, so they lack each descendant of a sample that they lack.
			for index, end := 0, 0; index < len(line) && !x.isKnown(line[index].hash); index += getSampleDistance(line) {
				for ; end <= index; end++ {
					x.isUnstored[line[end].hash] = true
				}
			}
		}
		hashes = slices.DeleteFunc(absent, x.isKnown)
		if err := x.commits.Prefetch(ctx, hashes); err != nil || len(hashes) == 0 {
			return err
		} else if index := slices.IndexFunc(hashes, x.commits.NeedsDownload); index >= 0 {
			return object.NewMissingError(hashes[index])
		}
	}
}

func (x *Index) isKnown(hash object.Hash) bool {
	_, found := lookUp(x, x.nodesByHash, hash)
	return found
}

func getSampleDistance(line []unindexedCommit) int {
	return (len(line) + sampleCount - 1) / sampleCount
}

// readLine returns up to count local commits from hash on, of which each but the last has the next as its only parent.
func (x *Index) readLine(ctx context.Context, hash object.Hash, count int) (line []unindexedCommit, _ error) {
	for {
		commit, err := object.ReadCommit(ctx, x.commits, hash)
		if err != nil {
			return nil, err
		}
		line = append(line, newUnindexedCommit(hash, commit))
		if len(line) == count || len(commit.Parents) != 1 || x.isKnown(commit.Parents[0]) || x.commits.NeedsDownload(commit.Parents[0]) {
			return line, nil
		}
		hash = commit.Parents[0]
	}
}

// addCommits adds commits, whose other parents are in x.nodesByHash. Their positions follow their times, as far as the ancestry permits.
// It ends early once the added clocks exceed maxClockSize.
func (x *Index) addCommits(ctx context.Context, commits []unindexedCommit, maxClockSize int) (isComplete bool, _ error) {
	slices.SortFunc(commits, compareCommits)
	times := make(map[object.Hash]int64, len(commits))
	var joined []*node
	for _, commit := range commits {
		times[commit.hash] = commit.Time
		for _, hash := range commit.Parents {
			times[commit.hash] = max(times[commit.hash], times[hash])
			if parent, found := lookUp(x, x.nodesByHash, hash); found && (len(commit.Parents) > 1 || !x.isTip(parent)) {
				joined = append(joined, parent)
			}
		}
	}
	slices.SortStableFunc(commits, func(a, b unindexedCommit) int { return cmp.Compare(times[a.hash], times[b.hash]) })
	err := x.readClocks(ctx, joined)
	var invalid error // An invalid commit excludes only its descendants.
	for ; len(commits) > 0 && err == nil && len(x.addedClocks) <= maxClockSize; commits = commits[1:] {
		if err = x.addCommit(ctx, commits[0]); errors.Is(err, errWrongGeneration) {
			invalid, err = err, nil
		}
	}
	return len(commits) == 0 && err == nil, cmp.Or(err, invalid)
}

func (x *Index) isTip(n *node) bool { return x.tips[n.chain] == n.position }

func (x *Index) addCommit(ctx context.Context, commit unindexedCommit) error {
	n, parents := &node{hash: commit.hash, position: uint32(x.GetCommitCount()) + uint32(len(x.added)) + 1, runLength: 1}, []*node{}
	for _, hash := range commit.Parents {
		if parent, found := lookUp(x, x.nodesByHash, hash); found {
			n.generation, n.time, parents = max(n.generation, parent.generation), max(n.time, parent.time), append(parents, parent)
		}
	}
	if n.generation++; len(parents) < len(commit.Parents) || int64(n.generation) != commit.Generation || commit.Generation > math.MaxInt32 {
		return errWrongGeneration
	}
	if len(parents) == 1 && x.isTip(parents[0]) {
		n.chain, n.clock, n.runLength, n.beforeRun, n.origin = parents[0].chain, parents[0].clock, parents[0].runLength+1, parents[0].beforeRun, parents[0].origin
	} else if err := x.startRun(ctx, n, parents); err != nil {
		return err
	} else {
		x.addedStarts = appendRunStart(x.addedStarts, n, parents)
	}
	n.time = cmp.Or(commit.Time, n.time)
	x.tips[n.chain], x.added, x.maxTime = n.position, append(x.added, n), max(x.maxTime, commit.Time)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.addForks(n, parents)
	x.nodesByHash[n.hash], x.nodesByPosition[n.position] = n, n
	return nil
}

// startRun sets the chain and the clock of n. Any chain whose tip is an ancestor would be correct, so the choice only saves bytes.
//
// A pull continues the parent with the older clock, since all labs that pull one commit then share a clock. Any other commit takes
// the chain that has been idle longest, so that short-lived branches do not add chains.
func (x *Index) startRun(ctx context.Context, n *node, parents []*node) error {
	ancestors, err := x.joinClocks(ctx, parents, -1)
	chain := len(x.tips)
	for candidate, position := range ancestors {
		if position > 0 && position == x.tips[candidate] && (chain == len(x.tips) || position < x.tips[chain]) {
			chain = candidate
		}
	}
	if tips := slices.DeleteFunc(slices.Clone(parents), func(parent *node) bool { return !x.isTip(parent) }); len(tips) > 0 && len(parents) == 2 {
		chain = int(slices.MinFunc(tips, func(a, b *node) int { return cmp.Compare(a.clock.offset, b.clock.offset) }).chain)
	}
	if err == nil {
		ancestors, err = x.joinClocks(ctx, parents, chain)
	}
	if err != nil {
		return err
	} else if chain == maxChainCount {
		return errTooManyChains
	} else if chain == len(x.tips) {
		x.tips = append(x.tips, 0)
	}
	if n.chain, n.beforeRun = uint32(chain), x.tips[chain]; len(parents) > 1 {
		n.origin = n.position
	} else if len(parents) == 1 {
		n.origin = parents[0].position
	}
	encoded := ancestors.encode()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if n.clock = x.clockRanges[string(encoded)]; n.clock.length == 0 && len(encoded) > 0 {
		n.clock = clockRange{x.last.clockStart + x.last.clockSize + int64(len(x.addedClocks)), int64(len(encoded))}
		x.addedClocks, x.clocks[n.clock], x.clockRanges[string(encoded)] = append(x.addedClocks, encoded...), ancestors, n.clock
	}
	return nil
}
