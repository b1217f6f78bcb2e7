package rules

import "errors"

// Commit hashes depend on the exact output of this file, including its limits and its choice among
// equally short edit scripts. That is why it uses no library: see journal/merge-rules.md.
const (
	// maxSearchDepth is the number of edits after which a search settles for the furthest point reached.
	maxSearchDepth = 4096
	// maxDiffStepCount bounds the work of one diff to a few seconds.
	maxDiffStepCount = 400_000_000
)

var errTooDifferent = errors.New("a version moves or changes too many repeated lines or rows to be compared")

// hunk replaces old[oldStart:oldEnd] with new[newStart:newEnd].
type hunk struct{ oldStart, oldEnd, newStart, newEnd int }

func (h hunk) getOldCount() int { return h.oldEnd - h.oldStart }
func (h hunk) getNewCount() int { return h.newEnd - h.newStart }

// precedes reports whether h lies before other. Neither of two insertions at one index does.
func (h hunk) precedes(other hunk) bool {
	return h.oldEnd <= other.oldStart && h.oldStart < other.oldEnd
}

// overlaps reports whether two hunks replace a common line, or insert at one position.
func (h hunk) overlaps(other hunk) bool { return !h.precedes(other) && !other.precedes(h) }

// trimEnds removes pairs of elements from the start and then from the end of h, while isMatch accepts them.
func (h hunk) trimEnds(isMatch func(oldIndex, newIndex int) bool) hunk {
	for h.getOldCount() > 0 && h.getNewCount() > 0 && isMatch(h.oldStart, h.newStart) {
		h.oldStart++
		h.newStart++
	}
	for h.getOldCount() > 0 && h.getNewCount() > 0 && isMatch(h.oldEnd-1, h.newEnd-1) {
		h.oldEnd--
		h.newEnd--
	}
	return h
}

// splitHunks divides each hunk that keeps the number of lines into one hunk for each line.
func splitHunks(hunks ...hunk) []hunk {
	var split []hunk
	for _, change := range hunks {
		if change.getOldCount() != change.getNewCount() {
			split = append(split, change)
			continue
		}
		for offset := range change.getOldCount() {
			oldIndex, newIndex := change.oldStart+offset, change.newStart+offset
			split = append(split, hunk{oldIndex, oldIndex + 1, newIndex, newIndex + 1})
		}
	}
	return split
}

// diffSide is one of the two sequences of a diff. Equal elements have equal IDs.
type diffSide struct {
	ids       []int32
	isChanged []bool
}

// diffSequences returns the hunks that turn oldElements into newElements, in order. It uses Myers's
// algorithm in linear space.
func diffSequences[T comparable](oldElements, newElements []T) ([]hunk, error) {
	ids := make(map[T]int32, len(oldElements))
	oldSide, newSide := newDiffSide(oldElements, ids), newDiffSide(newElements, ids)

	whole := trimCommonEnds(oldSide.ids, newSide.ids, hunk{0, len(oldElements), 0, len(newElements)})
	oldIndexes, oldShared := oldSide.selectShared(whole.oldStart, whole.oldEnd, newSide, len(ids))
	newIndexes, newShared := newSide.selectShared(whole.newStart, whole.newEnd, oldSide, len(ids))
	search := newEditSearch(oldShared, newShared)
	if err := search.findEdits(hunk{0, len(oldShared), 0, len(newShared)}); err != nil {
		return nil, err
	}
	for _, edit := range search.edits {
		for _, index := range oldIndexes[edit.oldStart:edit.oldEnd] {
			oldSide.isChanged[index] = true
		}
		for _, index := range newIndexes[edit.newStart:edit.newEnd] {
			newSide.isChanged[index] = true
		}
	}

	oldSide.normalizeRuns(newSide)
	newSide.normalizeRuns(oldSide)
	return listHunks(oldSide, newSide), nil
}

func newDiffSide[T comparable](elements []T, ids map[T]int32) diffSide {
	side := diffSide{make([]int32, len(elements)), make([]bool, len(elements))}
	for index, element := range elements {
		id, isKnown := ids[element]
		if !isKnown {
			id = int32(len(ids))
			ids[element] = id
		}
		side.ids[index] = id
	}
	return side
}

// selectShared returns the elements from start to end that other has too, and marks the rest as changed.
func (s diffSide) selectShared(start, end int, other diffSide, idCount int) (indexes []int, ids []int32) {
	isInOther := make([]bool, idCount)
	for _, id := range other.ids {
		isInOther[id] = true
	}
	for index := start; index < end; index++ {
		if isInOther[s.ids[index]] {
			indexes = append(indexes, index)
			ids = append(ids, s.ids[index])
		} else {
			s.isChanged[index] = true
		}
	}
	return indexes, ids
}

func trimCommonEnds[T comparable](oldIDs, newIDs []T, area hunk) hunk {
	return area.trimEnds(func(oldIndex, newIndex int) bool { return oldIDs[oldIndex] == newIDs[newIndex] })
}

// findRunEnd returns the index of the first unchanged element at or after start.
func (s diffSide) findRunEnd(start int) int {
	for start < len(s.ids) && s.isChanged[start] {
		start++
	}
	return start
}

func listHunks(oldSide, newSide diffSide) []hunk {
	var hunks []hunk
	for oldIndex, newIndex := 0, 0; oldIndex <= len(oldSide.ids); {
		next := hunk{oldIndex, oldSide.findRunEnd(oldIndex), newIndex, newSide.findRunEnd(newIndex)}
		if next.getOldCount() > 0 || next.getNewCount() > 0 {
			hunks = append(hunks, next)
		}
		oldIndex, newIndex = next.oldEnd+1, next.newEnd+1
	}
	return hunks
}

// listMatches returns the ranges between hunks, in which the two sequences are equal.
func listMatches(hunks []hunk, oldCount, newCount int) []hunk {
	var matches []hunk
	var previous hunk
	for _, next := range hunks {
		matches = append(matches, hunk{previous.oldEnd, next.oldStart, previous.newEnd, next.newStart})
		previous = next
	}
	return append(matches, hunk{previous.oldEnd, oldCount, previous.newEnd, newCount})
}

// changedRun is a maximal range of changed elements, after matchCount unchanged ones.
type changedRun struct {
	side                   diffSide
	start, end, matchCount int
}

// shiftBackward moves the run by one element if that describes the same edit, and joins a run that it meets.
func (r *changedRun) shiftBackward() bool {
	if r.start == 0 || r.side.ids[r.start-1] != r.side.ids[r.end-1] {
		return false
	}
	r.side.isChanged[r.start-1], r.side.isChanged[r.end-1] = true, false
	r.end--
	r.matchCount--
	for r.start > 0 && r.side.isChanged[r.start-1] {
		r.start--
	}
	return true
}

// shiftForward is the inverse of shiftBackward.
func (r *changedRun) shiftForward() bool {
	if r.end == len(r.side.ids) || r.side.ids[r.start] != r.side.ids[r.end] {
		return false
	}
	r.side.isChanged[r.start], r.side.isChanged[r.end] = false, true
	r.start++
	r.matchCount++
	r.end = r.side.findRunEnd(r.end)
	return true
}

// normalizeRuns chooses among the positions that repeated elements allow a run of changes: the last one
// opposite a change of other, which makes the two one replacement, or else the last one.
func (s diffSide) normalizeRuns(other diffSide) {
	otherHasRun := make([]bool, len(other.ids)+1) // by the number of unchanged elements before the run
	for index, matchCount := 0, 0; index < len(other.ids); matchCount++ {
		otherHasRun[matchCount] = other.isChanged[index]
		index = other.findRunEnd(index) + 1
	}
	for run := (changedRun{side: s}); run.start < len(s.ids); run.matchCount++ {
		run.end = s.findRunEnd(run.start)
		canBeReplacement := false
		for previousLength := 0; previousLength != run.end-run.start; {
			previousLength = run.end - run.start
			for run.shiftBackward() {
			}
			canBeReplacement = otherHasRun[run.matchCount]
			for run.shiftForward() {
				canBeReplacement = canBeReplacement || otherHasRun[run.matchCount]
			}
		}
		for canBeReplacement && !otherHasRun[run.matchCount] {
			run.shiftBackward()
		}
		run.start = run.end + 1
	}
}
