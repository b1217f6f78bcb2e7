package rules

import (
	"slices"
	"strings"
	"unicode"
)

// This file orders the lines that two sides inserted at overlapping or adjacent positions.

// insertedLine is the line at index in a side, which change inserted.
type insertedLine struct {
	index  int
	change *hunk
}

// splitRevisions returns the hunks of side, with a separate one for each revised line at either end of a hunk.
// An edit of the other side then keeps its position inside a reformatted block. Two versions of the same block
// stay whole.
func (m *unionMerger) splitRevisions(changed region, side int) []hunk {
	isWhole := func(change hunk) bool { return change.oldStart == changed.start && change.oldEnd == changed.end }
	if slices.ContainsFunc(changed.hunks[leftIndex], isWhole) &&
		slices.ContainsFunc(changed.hunks[rightIndex], isWhole) {
		return changed.hunks[side]
	}
	var split []hunk
	for _, change := range changed.hunks[side] {
		middle := change.trimEnds(func(oldIndex, newIndex int) bool { return m.isSimilar(side, oldIndex, newIndex) })
		before := hunk{change.oldStart, middle.oldStart, change.newStart, middle.newStart}
		after := hunk{middle.oldEnd, change.oldEnd, middle.newEnd, change.newEnd}
		split = append(split, splitHunks(before)...)
		split = append(split, middle)
		split = append(split, splitHunks(after)...)
	}
	return split
}

func (m *unionMerger) listInserted(changed region, side int) (lines []insertedLine, texts []string) {
	for _, change := range m.splitRevisions(changed, side) {
		for index := change.newStart; index < change.newEnd; index++ {
			lines = append(lines, insertedLine{index, &change})
		}
		texts = append(texts, m.lines[side].getInserted(change)...)
	}
	return lines, texts
}

// writeRegion writes the lines that the sides inserted in a region. A run of lines that both inserted is
// written once, unless it is a common part of two different records.
func (m *unionMerger) writeRegion(changed region) error {
	left, leftTexts := m.listInserted(changed, leftIndex)
	right, rightTexts := m.listInserted(changed, rightIndex)
	hunks, err := diffSequences(leftTexts, rightTexts)
	if err != nil {
		return err
	}
	var written hunk
	for _, common := range listMatches(hunks, len(left), len(right)) {
		if common.getOldCount() == 0 {
			continue
		}
		leftRun, rightRun := left[common.oldStart:common.oldEnd], right[common.newStart:common.newEnd]
		runTexts := leftTexts[common.oldStart:common.oldEnd]
		isInRecords := m.continuesRecord(leftTexts[written.oldEnd:common.oldStart], runTexts[0]) &&
			m.continuesRecord(rightTexts[written.newEnd:common.newStart], runTexts[0])
		isIdentified := !isInRecords && slices.ContainsFunc(runTexts, m.isUnique)
		if isSameEdit(leftRun, rightRun, isIdentified) {
			m.writeInterleaved(left[written.oldEnd:common.oldStart], right[written.newEnd:common.newStart])
			m.writeInterleaved(leftRun, nil)
			written = common
		}
	}
	m.writeInterleaved(left[written.oldEnd:], right[written.newEnd:])
	return nil
}

// continuesRecord reports whether line belongs to the lines that one side inserted before it. In a text without
// repeated lines, each is an item of its own, unless one of them is marked differently, as a heading is.
func (m *unionMerger) continuesRecord(preceding []string, line string) bool {
	const maxRecordLength = 100
	return slices.ContainsFunc(preceding[max(0, len(preceding)-maxRecordLength):], func(other string) bool {
		return !m.isList || getLineMarker(other) != getLineMarker(line)
	})
}

// getLineMarker returns the indentation and punctuation with which line starts.
func getLineMarker(line string) string {
	rest := strings.TrimLeftFunc(line, func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character)
	})
	return line[:len(line)-len(rest)]
}

// isSameEdit reports whether two equal runs of lines are one edit that both sides made. Unless their text
// identifies them, one of them must be all that its side inserted at that position.
func isSameEdit(left, right []insertedLine, isIdentified bool) bool {
	isComplete := func(run []insertedLine) bool {
		first, last := run[0], run[len(run)-1]
		return first.index == first.change.newStart && last.index == last.change.newEnd-1
	}
	if left[0].change.overlaps(*right[0].change) {
		return isIdentified || isComplete(left) || isComplete(right)
	}
	// Equal replacements of two different lines are two edits.
	return isIdentified && min(left[0].change.getOldCount(), right[0].change.getOldCount()) == 0
}

// writeInterleaved writes lines in the order of their positions in the base, and left first at one position.
func (m *unionMerger) writeInterleaved(left, right []insertedLine) {
	for len(left) > 0 || len(right) > 0 {
		if len(left) == 0 || len(right) > 0 && m.isRightFirst(*left[0].change, *right[0].change) {
			right = m.writeFirstHunk(rightIndex, right)
		} else {
			left = m.writeFirstHunk(leftIndex, left)
		}
	}
}

// writeFirstHunk writes the leading lines that belong to one hunk, and returns the rest.
func (m *unionMerger) writeFirstHunk(side int, lines []insertedLine) []insertedLine {
	count := min(len(lines), lines[0].change.newEnd-lines[0].index)
	m.writeLines(side, lines[0].index, lines[0].index+count)
	return lines[count:]
}

// isRightFirst reports whether the lines of the right side's hunk go before those of the left side's.
func (m *unionMerger) isRightFirst(left, right hunk) bool {
	isOneInsertion := left.getOldCount() == 0 || right.getOldCount() == 0
	if m.isList && isOneInsertion && left.touches(right) && !m.isRevision(leftIndex, left) &&
		!m.isRevision(rightIndex, right) {
		return false // both added an item at one position, at which one also deleted items
	}
	return right.precedes(left)
}

// isRevision reports whether the first or last line of a hunk is similar to the line that it replaces.
func (m *unionMerger) isRevision(side int, change hunk) bool {
	return change.getOldCount() > 0 &&
		(m.isSimilar(side, change.oldStart, change.newStart) || m.isSimilar(side, change.oldEnd-1, change.newEnd-1))
}

// isSimilar reports whether a line of side keeps at least half of a line of the base.
func (m *unionMerger) isSimilar(side, baseLineIndex, lineIndex int) bool {
	oldText, newText := m.lines[baseIndex].texts[baseLineIndex], m.lines[side].texts[lineIndex]
	changed := trimCommonEnds([]byte(oldText), []byte(newText), hunk{0, len(oldText), 0, len(newText)})
	return 2*changed.getOldCount() <= len(oldText)
}
