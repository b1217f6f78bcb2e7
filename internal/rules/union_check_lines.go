package rules

import (
	"fmt"
	"slices"
	"sync"
)

// This file refuses a result in which a deleted line may have returned, or a line that both sides added is doubled.

// maxComparisonCount bounds the pairs of deleted and inserted lines that checkSimilarLines compares.
const maxComparisonCount = 4 << 20

// The positions of an edit among the entries of the base.
const (
	beforeEntries = iota
	amongEntries
	afterEntries
	positionCount
)

// entryIndex describes the lines of a text by their results of getLeadingWord.
type entryIndex struct {
	firstIndexes map[string]int
	isRepeated   map[string]bool
}

func indexEntries(texts []string) entryIndex {
	entries := entryIndex{map[string]int{}, map[string]bool{}}
	for index, text := range texts {
		if !hasLetterOrDigit(text) {
			continue
		}
		word := getLeadingWord(text)
		if _, isKnown := entries.firstIndexes[word]; isKnown {
			entries.isRepeated[word] = true
		} else {
			entries.firstIndexes[word] = index
		}
	}
	return entries
}

// findEntryRange returns the lines of texts from the first to the last one whose leading word repeats.
func findEntryRange(texts []string) (entryRange lineRange) {
	entries := indexEntries(texts)
	for index, text := range texts {
		if hasLetterOrDigit(text) && entries.isRepeated[getLeadingWord(text)] {
			if entryRange.end == 0 {
				entryRange.start = index
			}
			entryRange.end = index + 1
		}
	}
	return entryRange
}

// checkDeletedLines refuses a result if neither side has kept a line, and one inserted a similar one elsewhere, which may
// be a move and an edit. It accepts the rotation of a log, which deletes entries at one end and inserts them at the other.
func (m *unionMerger) checkDeletedLines() error {
	baseTexts := m.lines[baseIndex].texts
	getEntryRange := sync.OnceValue(func() lineRange { return findEntryRange(baseTexts) })
	getPosition := func(change hunk) int {
		if entries := getEntryRange(); entries.end > 0 && change.oldStart <= entries.start {
			return beforeEntries
		} else if entries.end > 0 && change.oldEnd >= entries.end {
			return afterEntries
		}
		return amongEntries
	}
	for _, side := range sideIndexes {
		var deleted, inserted [positionCount][]int
		for _, change := range m.splitRevisions(m.lines[side].hunks, side) {
			if change.getNewCount() > 0 && m.isRevision(side, change) {
				continue
			}
			for index := change.oldStart; index < change.oldEnd; index++ {
				if m.counts[baseTexts[index]] == (versions[int32]{baseIndex: 1}) && hasLetterOrDigit(baseTexts[index]) {
					deleted[getPosition(change)] = append(deleted[getPosition(change)], index)
				}
			}
			for index := change.newStart; index < change.newEnd; index++ {
				if count := m.counts[m.lines[side].texts[index]]; count[baseIndex]+count[getOtherSide(side)] == 0 {
					inserted[getPosition(change)] = append(inserted[getPosition(change)], index)
				}
			}
		}
		for from := range positionCount {
			for to := range positionCount {
				if from != to && from != amongEntries && to != amongEntries {
					continue
				}
				if err := m.checkSimilarLines(side, deleted[from], inserted[to]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkSimilarLines refuses a line of side, at one of newIndexes, that is similar to a line of the base at one of oldIndexes.
func (m *unionMerger) checkSimilarLines(side int, oldIndexes, newIndexes []int) error {
	if len(newIndexes) > 0 && len(oldIndexes) > maxComparisonCount/len(newIndexes) {
		return errTooDifferent
	}
	for _, oldIndex := range oldIndexes {
		for _, newIndex := range newIndexes {
			if m.isSimilar(side, oldIndex, newIndex) {
				return fmt.Errorf("one side deleted or changed the line %.40q, and the other may have moved it and changed it to %.40q",
					m.lines[baseIndex].texts[oldIndex], m.lines[side].texts[newIndex])
			}
		}
	}
	return nil
}

// checkCommonAdditions refuses a list that has a line twice because the sides added it at different positions, unless a
// record may start between the two. That is a parent, or a line whose leading word repeats and first occurs before that line's.
func (m *unionMerger) checkCommonAdditions() error {
	if !m.isList {
		return nil
	}
	texts, firstIndexes, lastBaseIndex := m.writtenTexts, map[string]int{}, -1
	getRecordStarts := sync.OnceValue(func() []int { return findPossibleRecordStarts(texts) })
	for index, text := range texts {
		first, isSeen := firstIndexes[text]
		switch count := m.counts[text]; {
		case count[baseIndex] > 0:
			lastBaseIndex = index
		case min(count[leftIndex], count[rightIndex]) == 0 || !hasLetterOrDigit(text):
		case !isSeen:
			firstIndexes[text] = index
		case lastBaseIndex > first && getRecordStarts()[index] < first:
			return fmt.Errorf("both sides inserted %.40q at different positions, which may be one entry or two", text)
		}
	}
	return nil
}

// findPossibleRecordStarts returns, for each of texts, the index of the last line before it that may start its record, or noParent.
func findPossibleRecordStarts(texts []string) []int {
	type candidate struct{ index, rank int }
	var candidates []candidate // in ascending order of both
	starts, entries := parseOutline(texts, selectHeadingPredicate(texts)).parents, indexEntries(texts)
	for index, text := range texts {
		if !hasLetterOrDigit(text) {
			continue
		}
		word := getLeadingWord(text)
		rank := entries.firstIndexes[word]
		count, _ := slices.BinarySearchFunc(candidates, rank, func(line candidate, rank int) int { return line.rank - rank })
		if count > 0 {
			starts[index] = max(starts[index], candidates[count-1].index)
		}
		if entries.isRepeated[word] {
			candidates = append(candidates[:count], candidate{index, rank})
		}
	}
	return starts
}
