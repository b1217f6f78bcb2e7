package rules

import (
	"math"
	"slices"
)

// This file finds the rows on which all shortest edit scripts between two tables agree. A script inserts, deletes
// and edits whole rows, each at a cost of 1. It is independent of repeatedRowMatcher, whose result it verifies.

const (
	// absentIndex is the match of a row that every shortest script deletes.
	absentIndex = -1
	// ambiguousIndex is the match of a row on which the shortest scripts disagree.
	ambiguousIndex = -2
	// maxAlignmentArea bounds the product of the row count and the distance from the diff within which other
	// scripts are searched. That distance is at least neighborCount.
	maxAlignmentArea = 1 << 22
	infiniteCost     = math.MaxInt32 / 2
)

// alignedRow holds the IDs of a row's key, and of its key and values. An edit keeps the key.
type alignedRow struct{ keyID, contentID int32 }

// costRow holds the costs of consecutive side indexes from start, at one base index.
type costRow struct {
	start int
	costs []int32
}

func (r costRow) getCost(newIndex int) int32 {
	if newIndex < r.start || newIndex >= r.start+len(r.costs) {
		return infiniteCost
	}
	return r.costs[newIndex-r.start]
}

// getPairCost returns the cost of turning base[oldIndex] into side[newIndex].
func getPairCost(base, side []alignedRow, oldIndex, newIndex int) int32 {
	switch {
	case newIndex < 0 || newIndex >= len(side) || base[oldIndex].keyID != side[newIndex].keyID:
		return infiniteCost
	case base[oldIndex] == side[newIndex]:
		return 0
	}
	return 1
}

// alignment is what the shortest scripts between two tables agree on.
type alignment struct {
	// matches holds, for each row of the base, its index in the side, absentIndex or ambiguousIndex.
	matches []int
	// cost is that of a shortest script.
	cost int
	// isLimited is set if maxAlignmentArea has limited the search.
	isLimited bool
}

// alignRows searches the shortest scripts around hunks, which is any diff of base and side.
func alignRows(base, side []alignedRow, hunks []hunk) alignment {
	radius := computeSearchRadius(base, side, hunks)
	limit := max(neighborCount, maxAlignmentArea/(len(base)+1))
	prefixCosts := computePrefixCosts(base, side, hunks, min(radius, limit))
	return alignment{traceShortestScripts(base, side, prefixCosts), int(prefixCosts[len(base)].getCost(len(side))), radius > limit}
}

// markUnsearchedRows makes each row whose content repeats ambiguous, if the search was limited.
func (a alignment) markUnsearchedRows(base, side []alignedRow) {
	if !a.isLimited {
		return
	}
	baseCounts, sideCounts := countElements(base), countElements(side)
	for index, row := range base {
		if max(baseCounts[row], sideCounts[row]) > 1 {
			a.matches[index] = ambiguousIndex
		}
	}
}

func countElements[T comparable](elements []T) map[T]int {
	counts := make(map[T]int, len(elements))
	for _, element := range elements {
		counts[element]++
	}
	return counts
}

// computeSearchRadius returns how many rows a shortest script can be away from hunks.
func computeSearchRadius(base, side []alignedRow, hunks []hunk) int {
	cost := countEditedRows(hunks)
	for _, change := range hunks {
		for offset := range min(change.getOldCount(), change.getNewCount()) {
			if base[change.oldStart+offset].keyID != side[change.newStart+offset].keyID {
				cost++
			}
		}
	}
	// A script costs the rows of the longer table that it does not keep, plus 1 for each insertion that a deletion offsets.
	_, sharedCount := findMoves(base, side)
	longer, shorter := max(len(base), len(side)), min(len(base), len(side))
	return min(cost, longer-shorter+2*(cost-longer+sharedCount))
}

// computePrefixCosts returns the cost of turning base[:i] into side[:j], for each i and the j within radius of hunks.
func computePrefixCosts(base, side []alignedRow, hunks []hunk, radius int) []costRow {
	// The diff reaches base index i at side index entries[i]. It pairs the rows of a hunk from the start.
	entries := make([]int, 0, len(base)+2)
	for index, match := range listMatches(hunks, len(base), len(side)) {
		for offset := range match.getOldCount() {
			entries = append(entries, match.newStart+offset)
		}
		for offset := 0; index < len(hunks) && offset < hunks[index].getOldCount(); offset++ {
			entries = append(entries, min(hunks[index].newStart+offset, hunks[index].newEnd))
		}
	}
	entries = append(entries, len(side))
	rows := make([]costRow, len(base)+1)
	for oldIndex := range rows {
		start := 0
		if oldIndex > 0 {
			start = max(0, entries[oldIndex-1]-radius)
		}
		row := costRow{start, make([]int32, min(len(side), entries[oldIndex]+radius)-start+1)}
		for offset := range row.costs {
			newIndex := start + offset
			cost := int32(newIndex)
			if oldIndex > 0 {
				previous := rows[oldIndex-1]
				cost = min(infiniteCost, row.getCost(newIndex-1)+1, previous.getCost(newIndex)+1,
					previous.getCost(newIndex-1)+getPairCost(base, side, oldIndex-1, newIndex-1))
			}
			row.costs[offset] = cost
		}
		rows[oldIndex] = row
	}
	return rows
}

// traceShortestScripts follows all shortest scripts backward, and returns alignment.matches.
func traceShortestScripts(base, side []alignedRow, rows []costRow) []int {
	matches := make([]int, len(base))
	pending := []int{len(side)} // where the scripts leave the current base index, in descending order
	for oldIndex := len(base); oldIndex > 0; oldIndex-- {
		row, previous := rows[oldIndex], rows[oldIndex-1]
		var candidates, next []int
		for len(pending) > 0 {
			newIndex, cost := pending[0], row.getCost(pending[0])
			if cost == previous.getCost(newIndex)+1 {
				candidates, next = append(candidates, absentIndex), append(next, newIndex)
			}
			if cost == previous.getCost(newIndex-1)+getPairCost(base, side, oldIndex-1, newIndex-1) {
				candidates, next = append(candidates, newIndex-1), append(next, newIndex-1)
			}
			if cost == row.getCost(newIndex-1)+1 && (len(pending) == 1 || pending[1] != newIndex-1) {
				pending[0]--
			} else {
				pending = pending[1:]
			}
		}
		matches[oldIndex-1], pending = ambiguousIndex, slices.Compact(next)
		if candidates = slices.Compact(candidates); len(candidates) == 1 {
			matches[oldIndex-1] = candidates[0]
		}
	}
	return matches
}
