package graph

import (
	"context"
	"math/bits"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// maxConcurrentQueryCount bounds concurrent queries, which in a lazy clone mostly wait for the link.
	maxConcurrentQueryCount = 64
	// pageLength is the number of positions for which a sweep allocates states at once, and after which it checks whether it may end.
	pageLength = 1024
)

// Opponents selects the heads against which FindBasesOfEach searches.
type Opponents int

// The values of Opponents. The first head has none, except for AllOthers.
const (
	AllOthers Opponents = iota
	EarlierHeads
	FirstHead
)

func (o Opponents) selectHeads(heads []object.Hash, index int) []object.Hash {
	switch o {
	case EarlierHeads:
		return heads[:index]
	case FirstHead:
		return heads[:min(index, 1)]
	}
	return slices.Concat(heads[:index], heads[index+1:])
}

// FindBasesOfEach returns FindMergeBasesOfSets of each of heads and its opponents. For indexed heads that takes one pass in all, where
// a search for each would cost the number of heads times the commits of a fleet.
func (g *Graph) FindBasesOfEach(ctx context.Context, heads []object.Hash, opponents Opponents) ([][]object.Hash, error) {
	if !g.hasGap() {
		if bases, _ := runQuery(g, func(index *snapshot) ([][]object.Hash, error) { return index.sweepBases(heads, opponents), nil }); bases != nil {
			return bases, nil
		}
	}
	return findEach(heads, opponents, func(head, others []object.Hash) ([]object.Hash, error) {
		return g.FindMergeBasesOfSets(ctx, others, head)
	})
}

// findEach calls find concurrently for each of heads that has opponents.
func findEach(heads []object.Hash, opponents Opponents, find func(head, others []object.Hash) ([]object.Hash, error)) ([][]object.Hash, error) {
	return mapConcurrently(sliceutil.ListIndexes(heads), func(index int) ([]object.Hash, error) {
		if others := opponents.selectHeads(heads, index); len(others) > 0 {
			return find(heads[index:index+1], others)
		}
		return nil, nil
	})
}

// headSet has a bit for each head.
type headSet []uint64

// sweepState is immutable. reached has the heads that contain a commit, and covered those that share one of its descendants with an opponent.
type sweepState struct {
	reached, covered headSet
	// next is the state that the commit gives its parents, once that is known.
	next *sweepState
}

func (a headSet) containsSet(b headSet) bool {
	for index, word := range b {
		if word&^a[index] != 0 {
			return false
		}
	}
	return true
}

func joinSets(a, b headSet) headSet {
	joined := slices.Clone(a)
	for index, word := range b {
		joined[index] |= word
	}
	return joined
}

func joinStates(a, b *sweepState) *sweepState {
	switch {
	case a == nil || a == b || b.reached.containsSet(a.reached) && b.covered.containsSet(a.covered):
		return b
	case a.reached.containsSet(b.reached) && a.covered.containsSet(b.covered):
		return a
	}
	return &sweepState{reached: joinSets(a.reached, b.reached), covered: joinSets(a.covered, b.covered)}
}

// getNext returns s with every head covered that shares the commit with an opponent.
func (s *sweepState) getNext(opponents Opponents) *sweepState {
	if s.next == nil {
		shared := slices.Clone(s.reached)
		first := slices.IndexFunc(shared, func(word uint64) bool { return word != 0 })
		if shared[first] &= shared[first] - 1; opponents == AllOthers && slices.Max(shared) != 0 {
			shared = s.reached
		} else if opponents == FirstHead && s.reached[0]&1 == 0 {
			clear(shared)
		}
		if s.next = s; !s.covered.containsSet(shared) {
			s.next = &sweepState{reached: s.reached, covered: shared}
		}
	}
	return s.next
}

// sweepBases is FindBasesOfEach by one pass over descending positions. It returns nil unless all heads are indexed.
func (s *snapshot) sweepBases(heads []object.Hash, opponents Opponents) [][]object.Hash {
	pages, wordCount := make([]*[pageLength]*sweepState, s.getCommitCount()/pageLength+1), len(heads)/64+1
	addState := func(position uint32, state *sweepState) {
		if pages[position/pageLength] == nil {
			pages[position/pageLength] = new([pageLength]*sweepState)
		}
		slot := &pages[position/pageLength][position%pageLength]
		*slot = joinStates(*slot, state)
	}
	for index, head := range heads {
		position, isIndexed := s.findPosition(head)
		if !isIndexed {
			return nil
		}
		state := &sweepState{reached: make(headSet, wordCount), covered: make(headSet, wordCount)}
		state.reached[index/64] = 1 << (index % 64)
		addState(position, state)
	}
	bases := make([][]object.Hash, len(heads))
	var parents []uint32
	// The check for the end reads all pending states, so it runs after 1, 2, 4, ... pages.
	for pageIndex, visitedCount := len(pages)-1, uint(0); pageIndex >= 0; pageIndex-- {
		page := pages[pageIndex]
		if page == nil {
			continue
		}
		for offset := pageLength - 1; offset >= 0; offset-- {
			state, position := page[offset], uint32(pageIndex*pageLength+offset)
			if state == nil {
				continue
			}
			next := state.getNext(opponents)
			for index := 0; index < wordCount && next != state; index++ {
				for word := next.covered[index] &^ state.covered[index]; word != 0; word &= word - 1 {
					head := 64*index + bits.TrailingZeros64(word)
					bases[head] = append(bases[head], s.getHash(position))
				}
			}
			parents = s.appendParents(parents[:0], position)
			for _, parent := range parents {
				addState(min(parent, position), next) // Only damage breaks the order, and the query is then repeated.
			}
		}
		pages[pageIndex] = nil
		if visitedCount++; bits.OnesCount(visitedCount) == 1 && !mayHaveBase(pages[:pageIndex], wordCount, opponents) {
			break
		}
	}
	for _, hashes := range bases {
		slices.SortFunc(hashes, object.Hash.Compare)
	}
	return bases
}

// mayHaveBase reports whether, for some head, both that and an opponent reach a commit of pages that is not covered for it.
func mayHaveBase(pages []*[pageLength]*sweepState, wordCount int, opponents Opponents) bool {
	own, opposed := make(headSet, wordCount), make(headSet, wordCount)
	for _, page := range pages {
		for offset := 0; page != nil && offset < pageLength; offset++ {
			if state := page[offset]; state != nil {
				shared, isFirst := state.getNext(opponents).covered, true
				for index, word := range state.reached {
					// An opponent of a head is any other one, or an earlier one, in reached.
					others := ^word | shared[index]
					if opponents == EarlierHeads && isFirst {
						others, isFirst = ^(word ^ (word - 1)), word == 0
					} else if opponents == FirstHead && state.reached[0]&1 == 0 {
						others = 0
					}
					own[index], opposed[index] = own[index]|word&^state.covered[index], opposed[index]|others&^state.covered[index]
				}
			}
		}
	}
	for index := range own {
		if own[index]&opposed[index] != 0 {
			return true
		}
	}
	return false
}
