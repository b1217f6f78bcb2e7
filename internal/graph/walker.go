package graph

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// The marks that a search propagates from children to parents.
const (
	markLeft  = 1 << iota // reachable from the left commits
	markRight             // reachable from the right commits
	markStale             // reachable from a common ancestor that was already found
	markLimit
)

// entry is a commit that waits to be visited.
type entry struct {
	// key is the commit's id, below its generation if the walker orders by generation.
	key   uint64
	marks uint32
	// origin is a caller's value that is propagated with markRight.
	origin uint32
}

func (e entry) getID() uint32 { return uint32(e.key) }

// walker visits commits children first, so a commit's marks are final when it is popped. A commit
// may be queued several times; its entries have equal keys and are popped together, which makes a
// visited set unnecessary.
//
// The id of an indexed commit is its position. Unindexed commits get the ids after those, and
// require ordering by generation.
type walker struct {
	graph          *Graph
	index          *snapshot
	isByGeneration bool
	queue          []entry // binary max-heap; container/heap would allocate for each entry
	countByMarks   [markLimit]int
	unindexed      []*unindexedCommit // generation 0 means unknown; nil parents mean not read
	unindexedIDs   map[object.Hash]uint32
	parentIDs      []uint32
	prefetcher     historyPrefetcher
	lastGeneration uint32 // of the last commit that was read
}

// getIDs returns the ids of hashes, reading those commits whose generation is not known yet.
func (w *walker) getIDs(ctx context.Context, ids []uint32, hashes []object.Hash) ([]uint32, error) {
	var unread []*unindexedCommit
	for _, hash := range hashes {
		id := w.getID(hash)
		ids = append(ids, id)
		if commit := w.getUnindexed(id); commit != nil && commit.generation == 0 {
			unread = append(unread, commit)
		}
	}
	return ids, w.readCommits(ctx, unread)
}

func (w *walker) getID(hash object.Hash) uint32 {
	id, found := w.unindexedIDs[hash]
	if !found {
		id, found = w.index.findPosition(hash)
	}
	if !found {
		if w.unindexedIDs == nil {
			w.unindexedIDs, w.isByGeneration = map[object.Hash]uint32{}, true
		}
		id = w.index.getCommitCount() + uint32(len(w.unindexed))
		w.unindexedIDs[hash] = id
		w.unindexed = append(w.unindexed, &unindexedCommit{hash: hash})
	}
	return id
}

// getUnindexed returns nil for an indexed commit.
func (w *walker) getUnindexed(id uint32) *unindexedCommit {
	if count := w.index.getCommitCount(); id >= count {
		return w.unindexed[id-count]
	}
	return nil
}

func (w *walker) getHash(id uint32) object.Hash {
	if commit := w.getUnindexed(id); commit != nil {
		return commit.hash
	}
	return w.index.getHash(id)
}

func (w *walker) getGeneration(id uint32) uint32 {
	if commit := w.getUnindexed(id); commit != nil {
		return commit.generation
	}
	return w.index.getGeneration(id)
}

func (w *walker) getKey(id uint32) uint64 {
	if w.isByGeneration {
		return uint64(w.getGeneration(id))<<32 | uint64(id)
	}
	return uint64(id)
}

func (w *walker) readCommits(ctx context.Context, commits []*unindexedCommit) error {
	hashes := make([]object.Hash, len(commits))
	for index, commit := range commits {
		hashes[index] = commit.hash
	}
	if err := w.prefetcher.prefetch(ctx, w.graph.reader, hashes, w.lastGeneration); err != nil {
		return err
	}
	for _, commit := range commits {
		read, err := w.graph.readCommit(ctx, commit.hash)
		if err != nil {
			return err
		}
		if commit.generation != 0 && commit.generation != read.generation {
			return newGenerationError(commit.hash)
		}
		*commit, w.lastGeneration = *read, read.generation
	}
	return nil
}

// readParents sets w.parentIDs to the parents of the commit id.
func (w *walker) readParents(ctx context.Context, id uint32) (err error) {
	if commit := w.getUnindexed(id); commit == nil {
		w.parentIDs = w.index.appendParents(w.parentIDs[:0], id)
	} else {
		w.parentIDs, err = w.getUnindexedParentIDs(ctx, commit)
	}
	return err
}

// pushParents queues the parents of child with its marks.
func (w *walker) pushParents(ctx context.Context, child entry) error {
	if err := w.readParents(ctx, child.getID()); err != nil {
		return err
	}
	for _, id := range w.parentIDs {
		// Only damage breaks this order, and the query is then repeated.
		if key := w.getKey(id); key < child.key {
			w.push(entry{key, child.marks, child.origin})
		}
	}
	return nil
}

func (w *walker) getUnindexedParentIDs(ctx context.Context, commit *unindexedCommit) ([]uint32, error) {
	if commit.parents == nil {
		batch := []*unindexedCommit{commit}
		for _, queued := range w.queue {
			other := w.getUnindexed(queued.getID())
			if other != nil && other.parents == nil && other.generation == commit.generation && !slices.Contains(batch, other) {
				batch = append(batch, other)
			}
		}
		if err := w.readCommits(ctx, batch); err != nil {
			return nil, err
		}
	}
	if len(commit.parents) == 1 {
		// The generation of an only parent is implied, so it is read only if it is expanded.
		if parent := w.getUnindexed(w.getID(commit.parents[0])); parent != nil && parent.generation == 0 {
			parent.generation = commit.generation - 1
		}
	}
	ids, err := w.getIDs(ctx, w.parentIDs[:0], commit.parents)
	if err != nil {
		return nil, err
	}
	var maximum uint32
	for _, id := range ids {
		maximum = max(maximum, w.getGeneration(id))
	}
	if commit.generation != maximum+1 {
		return nil, newGenerationError(commit.hash)
	}
	return ids, nil
}

func (w *walker) push(added entry) {
	w.countByMarks[added.marks]++
	index := len(w.queue)
	w.queue = append(w.queue, added)
	for ; index > 0 && w.queue[(index-1)/2].key < added.key; index = (index - 1) / 2 {
		w.queue[index] = w.queue[(index-1)/2]
	}
	w.queue[index] = added
}

// pop removes every entry of the next commit, and returns their union.
func (w *walker) pop() entry {
	union := entry{key: w.queue[0].key}
	for len(w.queue) > 0 && w.queue[0].key == union.key {
		top := w.queue[0]
		w.countByMarks[top.marks]--
		union.marks |= top.marks
		union.origin = max(union.origin, top.origin)

		length := len(w.queue) - 1
		last, index := w.queue[length], 0
		for child := 1; child < length; index, child = child, 2*child+1 {
			if child+1 < length && w.queue[child+1].key > w.queue[child].key {
				child++
			}
			if w.queue[child].key <= last.key {
				break
			}
			w.queue[index] = w.queue[child]
		}
		w.queue[index] = last
		w.queue = w.queue[:length]
	}
	return union
}

// hasLiveEntry reports whether an entry with mark, and without markStale, is queued.
func (w *walker) hasLiveEntry(mark uint32) bool {
	return w.countByMarks[mark]+w.countByMarks[markLeft|markRight] > 0
}
