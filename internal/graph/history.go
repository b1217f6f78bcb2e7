package graph

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// unindexedCommit is what the graph keeps of a commit object.
type unindexedCommit struct {
	hash       object.Hash
	generation uint32
	time       int64
	parents    []object.Hash
}

func (g *Graph) readCommit(ctx context.Context, hash object.Hash) (*unindexedCommit, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	commit, err := object.ReadCommit(ctx, g.reader, hash)
	if err != nil {
		return nil, err
	}
	if commit.Generation > math.MaxInt32 {
		return nil, newGenerationError(hash)
	}
	return &unindexedCommit{hash, uint32(commit.Generation), commit.Time, commit.Parents}, nil
}

func newGenerationError(hash object.Hash) error {
	return failure.Errorf(failure.ErrCorrupt, "the generation number of commit %s does not match those of its parents or children", hash)
}

// history is the unindexed part of the ancestry of some heads.
type history struct {
	commits []*unindexedCommit // parents first
	// frontier lists, once each, the heads and parents at which reading stopped.
	frontier []object.Hash
	// gapDigest identifies the gaps with which the commits were read.
	gapDigest uint32
}

// readHistory reads the ancestors of heads, level by level, up to the commits that are indexed or in
// stops, and checks their generation numbers.
func (g *Graph) readHistory(ctx context.Context, index *snapshot, heads []object.Hash, stops map[object.Hash]bool) (*history, error) {
	result := &history{}
	generations := map[object.Hash]uint32{} // 0 for a commit that was not read and is not indexed
	gaps := map[object.Hash]*unindexedCommit{}
	var level, nextLevel []object.Hash
	var prefetcher historyPrefetcher
	var lastGeneration uint32
	discover := func(hashes []object.Hash) {
		for _, hash := range hashes {
			if _, isSeen := generations[hash]; isSeen {
				continue
			}
			generations[hash] = 0
			position, isIndexed := index.findPosition(hash)
			if isIndexed {
				generations[hash] = index.getGeneration(position)
			}
			if isIndexed || stops[hash] {
				result.frontier = append(result.frontier, hash)
			} else {
				nextLevel = append(nextLevel, hash)
			}
		}
	}
	for discover(heads); len(nextLevel) > 0; {
		level, nextLevel = nextLevel, level[:0]
		err := prefetcher.prefetch(ctx, g.reader, level, lastGeneration)
		if err != nil && (!errors.Is(err, failure.ErrCorrupt) || !slices.ContainsFunc(level, g.losses.IsGap)) {
			return nil, err
		}
		for _, hash := range level {
			commit, err := g.readCommitOrGap(ctx, hash)
			if err != nil {
				return nil, err
			}
			if commit.generation == 0 {
				gaps[hash] = commit
			}
			generations[hash], lastGeneration = commit.generation, cmp.Or(commit.generation, lastGeneration)
			result.commits = append(result.commits, commit)
			discover(commit.parents)
		}
	}

	result.gapDigest = g.losses.GetGapDigest()
	setGapGenerations(gaps, generations)
	for _, commit := range result.commits {
		var maximum uint32
		hasUnreadParent := false
		for _, parent := range commit.parents {
			generation := generations[parent]
			maximum, hasUnreadParent = max(maximum, generation), hasUnreadParent || generation == 0
		}
		if commit.generation <= maximum || commit.generation != maximum+1 && !hasUnreadParent && !slices.ContainsFunc(commit.parents, g.losses.IsGap) {
			return nil, newGenerationError(commit.hash)
		}
	}
	slices.Reverse(result.commits) // nearly sorted, and exactly so for a linear history
	slices.SortStableFunc(result.commits, func(a, b *unindexedCommit) int { return cmp.Compare(a.generation, b.generation) })
	return result, nil
}

// sortByTime orders the commits by their time, raised to that of their ancestors, and still parents
// first. Recent commits then have the highest positions, and a search among them ends early even if
// their branches differ greatly in length.
func (h *history) sortByTime() {
	if len(h.commits) < 2 {
		return
	}
	times := make(map[object.Hash]int64, len(h.commits))
	for _, commit := range h.commits {
		for _, parent := range commit.parents {
			commit.time = max(commit.time, times[parent])
		}
		times[commit.hash] = commit.time
	}
	slices.SortFunc(h.commits, func(a, b *unindexedCommit) int {
		if order := cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.generation, b.generation)); order != 0 {
			return order
		}
		return a.hash.Compare(b.hash)
	})
}

// assignPositions returns the nodes that extend index by h. It returns false if index lacks a parent.
func (h *history) assignPositions(index *snapshot) ([]node, bool) {
	nodes := make([]node, 0, len(h.commits))
	positions := make(map[object.Hash]uint32, len(h.commits))
	for _, commit := range h.commits {
		parents, hasNewParent := make([]uint32, len(commit.parents)), false
		for parentIndex, parent := range commit.parents {
			position, found := positions[parent]
			if found {
				hasNewParent = true
			} else if position, found = index.findPosition(parent); !found {
				return nil, false
			}
			parents[parentIndex] = position
		}
		if !hasNewParent {
			if _, isIndexed := index.findPosition(commit.hash); isIndexed {
				continue
			}
		}
		positions[commit.hash] = index.getCommitCount() + uint32(len(nodes))
		nodes = append(nodes, node{commit.hash, commit.generation, parents})
	}
	return nodes, true
}

func (h *history) appendHashes(hashes []object.Hash) []object.Hash {
	for _, commit := range h.commits {
		hashes = append(hashes, commit.hash)
	}
	return hashes
}
