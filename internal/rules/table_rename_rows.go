package rules

import (
	"iter"
	"slices"
	"strings"
	"unicode"
)

// maxShortGapLength is the number of replaced rows up to which equal values in two of them are no coincidence.
const maxShortGapLength = 8

// renameCandidate is a row that only the base has, or only the side.
type renameCandidate struct {
	name string
	// keyHash and valuesHash are equal for all spellings of the row's key and of its other cells.
	keyHash, valuesHash uint64
	isPaired            bool
}

func (c *renameCandidate) getKeyHash() uint64    { return c.keyHash }
func (c *renameCandidate) getValuesHash() uint64 { return c.valuesHash }

func (r rowReader) listCandidates(names []string) []*renameCandidate {
	candidates, pointers := make([]renameCandidate, len(names)), make([]*renameCandidate, len(names))
	for index, name := range names {
		keyHash := hashCells([]string{getKeyFingerprint(name)})
		candidates[index] = renameCandidate{name: name, keyHash: keyHash, valuesHash: r.hashValues(name)}
		pointers[index] = &candidates[index]
	}
	return pointers
}

// candidateGap is a gap of rows.
type candidateGap struct{ base, side []*renameCandidate }

func (g candidateGap) getShorterLength() int { return min(len(g.base), len(g.side)) }

func (g candidateGap) listUnpaired() candidateGap {
	filterRows := func(rows []*renameCandidate) []*renameCandidate {
		return slices.DeleteFunc(slices.Clone(rows), func(row *renameCandidate) bool { return row.isPaired })
	}
	return candidateGap{filterRows(g.base), filterRows(g.side)}
}

// isCoincidence reports whether pairs are too few to show that the rows of g got other keys.
func (g candidateGap) isCoincidence(pairs []candidatePair) bool {
	return g.getShorterLength() > max(maxShortGapLength, 2*len(pairs))
}

type candidatePair struct{ base, side *renameCandidate }

func (p candidatePair) hasSimilarKey() bool   { return hasSimilarKey(p.base.name, p.side.name) }
func (p candidatePair) hasRespelledKey() bool { return isKeyRespelled(p.base.name, p.side.name) }

// rowRenameFinder pairs the rows that a side deleted with those that it added under another key.
type rowRenameFinder struct {
	base, side rowReader
	renames    renameSet
}

func (p *tablePair) findRowRenames() error {
	gaps, unshared := listGaps(&p.base.rows, &p.side.rows)
	if !unshared.isReplacement() || len(p.base.keyIndexes) == 0 {
		return nil
	}
	finder := rowRenameFinder{renames: p.rowRenames}
	finder.base, finder.side = p.newRowReaders(getFingerprint)
	candidateGaps := mapSlice(gaps, func(names *gap) candidateGap {
		return candidateGap{finder.base.listCandidates(names.baseNames), finder.side.listCandidates(names.sideNames)}
	})
	var all candidateGap
	for _, rows := range candidateGaps {
		all.base, all.side = append(all.base, rows.base...), append(all.side, rows.side...)
	}
	finder.pairUnique(all, (*renameCandidate).getKeyHash, candidatePair.hasRespelledKey)
	for _, rows := range candidateGaps {
		if err := finder.pairInPosition(rows.listUnpaired()); err != nil {
			return err
		}
	}
	finder.pairUnique(all.listUnpaired(), (*renameCandidate).getValuesHash, finder.isMovedRename)
	return nil
}

// addRenames records pairs, which were found among rows. Of a coincidence, it records only the similar keys.
func (f *rowRenameFinder) addRenames(rows candidateGap, pairs []candidatePair) {
	for _, pair := range pairs {
		if getRowKey(pair.base.name) == getRowKey(pair.side.name) {
			continue // matchRepeatedRows found that these are different rows
		}
		found := rename{pair.base.name, pair.side.name, probable}
		if pair.hasRespelledKey() {
			found.confidence = certain
		} else if rows.isCoincidence(pairs) && !pair.hasSimilarKey() {
			continue
		}
		f.renames[found.baseName] = found
		pair.base.isPaired, pair.side.isPaired = true, true
	}
}

// pairUnique pairs, at any position, a base row and a side row that are the only ones with some hash.
func (f *rowRenameFinder) pairUnique(
	rows candidateGap, getHash func(*renameCandidate) uint64, isRename func(candidatePair) bool,
) {
	var pairs []candidatePair
	for oldIndex, newIndex := range iterateUniquePairs(mapSlice(rows.base, getHash), mapSlice(rows.side, getHash)) {
		if pair := (candidatePair{rows.base[oldIndex], rows.side[newIndex]}); isRename(pair) {
			pairs = append(pairs, pair)
		}
	}
	f.addRenames(rows, pairs)
}

// iterateUniquePairs yields the two indexes of each hash that oldHashes and newHashes both have exactly once.
func iterateUniquePairs(oldHashes, newHashes []uint64) iter.Seq2[int, int] {
	// Sorting needs less time and memory than a map of all hashes.
	newUnique, oldIndexes := listUniqueHashes(newHashes), map[uint64]int{}
	for _, hash := range listUniqueHashes(oldHashes) {
		if _, isShared := slices.BinarySearch(newUnique, hash); isShared {
			oldIndexes[hash] = 0
		}
	}
	for index, hash := range oldHashes {
		if _, isShared := oldIndexes[hash]; isShared {
			oldIndexes[hash] = index
		}
	}
	return func(yield func(oldIndex, newIndex int) bool) {
		for newIndex, hash := range newHashes {
			if oldIndex, isShared := oldIndexes[hash]; isShared && !yield(oldIndex, newIndex) {
				return
			}
		}
	}
}

// listUniqueHashes returns those of hashes that occur once, in ascending order.
func listUniqueHashes(hashes []uint64) []uint64 {
	sorted, unique := slices.Clone(hashes), make([]uint64, 0, len(hashes))
	slices.Sort(sorted)
	for index, hash := range sorted {
		if (index == 0 || sorted[index-1] != hash) && (index == len(sorted)-1 || sorted[index+1] != hash) {
			unique = append(unique, hash)
		}
	}
	return unique
}

// pairInPosition pairs the rows of one gap. It skips a long gap whose rows are unrelated at both ends.
func (f *rowRenameFinder) pairInPosition(rows candidateGap) error {
	if rows.getShorterLength() == 0 {
		return nil
	}
	if rows.getShorterLength() > sampleLineCount {
		isUnrelated := func(sample candidateGap) bool {
			pairs, err := f.listPairsInPosition(sample)
			return err == nil && sample.isCoincidence(pairs)
		}
		first := candidateGap{rows.base[:sampleLineCount], rows.side[:sampleLineCount]}
		last := candidateGap{rows.base[len(rows.base)-sampleLineCount:], rows.side[len(rows.side)-sampleLineCount:]}
		if isUnrelated(first) && isUnrelated(last) {
			return nil
		}
	}
	pairs, err := f.listPairsInPosition(rows)
	f.addRenames(rows, pairs)
	return err
}

// listPairsInPosition pairs the rows that have equal values, and then similar rows between those.
func (f *rowRenameFinder) listPairsInPosition(rows candidateGap) (pairs []candidatePair, _ error) {
	getHash := (*renameCandidate).getValuesHash
	hunks, err := diffSequences(mapSlice(rows.base, getHash), mapSlice(rows.side, getHash))
	if err != nil {
		return nil, err
	}
	pairRanges := func(ranges []hunk, acceptsAll bool) {
		for _, paired := range ranges {
			for offset := range min(paired.getOldCount(), paired.getNewCount()) {
				pair := candidatePair{rows.base[paired.oldStart+offset], rows.side[paired.newStart+offset]}
				if acceptsAll || f.hasSimilarValues(pair.base.name, pair.side.name) || pair.hasSimilarKey() {
					pairs = append(pairs, pair)
				}
			}
		}
	}
	pairRanges(listMatches(hunks, len(rows.base), len(rows.side)), false)
	// If half of the rows only got another key, then so did the edited rows between them.
	pairRanges(hunks, 2*len(pairs) >= len(rows.base))
	return pairs, nil
}

// isMovedRename reports whether two rows with equal values at different positions are one row. With numbers or
// times as keys, they are more likely an expired sample and a new one.
func (f *rowRenameFinder) isMovedRename(pair candidatePair) bool {
	isSerial := isMeasurement(getRowKey(pair.base.name)) && isMeasurement(getRowKey(pair.side.name))
	return pair.hasSimilarKey() || !isSerial && countNames(f.base.readValues(pair.base.name)) > 0
}

// hasSimilarValues reports whether the side row keeps most of the values of the base row.
func (f *rowRenameFinder) hasSimilarValues(baseName, sideName string) bool {
	keptCount, distinctCount := countKeptValues(f.base.readValues(baseName), f.side.readValues(sideName))
	return 2*keptCount > distinctCount
}

func splitRowKey(name string) []string { return strings.Split(getRowKey(name), rowKeySeparator) }

func getKeyFingerprint(name string) string {
	if !strings.Contains(name, rowKeySeparator) {
		return getFingerprint(name)
	}
	return strings.Join(mapSlice(splitRowKey(name), getFingerprint), rowKeySeparator)
}

// isKeyRespelled reports whether two row keys differ only in the spelling of numbers and dates.
func isKeyRespelled(baseName, sideName string) bool {
	return slices.EqualFunc(splitRowKey(baseName), splitRowKey(sideName), func(baseCell, sideCell string) bool {
		return baseCell == sideCell || isRespelled(baseCell, sideCell)
	})
}

// hasSimilarKey reports whether one row key looks like a correction of the other: it has the same numbers,
// and differs in case, in punctuation, or in up to two adjacent letters of a word.
func hasSimilarKey(baseName, sideName string) bool {
	const maxCorrectionLength, minKeptLength = 2, 3
	baseKey, sideKey := getRowKey(baseName), getRowKey(sideName)
	if !slices.Equal(digitsPattern.FindAllString(baseKey, -1), digitsPattern.FindAllString(sideKey, -1)) {
		return isKeyRespelled(baseName, sideName)
	}
	listLetters := func(key string) []rune {
		characters := []rune(strings.ToLower(key))
		return slices.DeleteFunc(characters, func(character rune) bool { return !unicode.IsLetter(character) })
	}
	baseLetters, sideLetters := listLetters(baseKey), listLetters(sideKey)
	correction := trimCommonEnds(baseLetters, sideLetters, hunk{0, len(baseLetters), 0, len(sideLetters)})
	length := max(correction.getOldCount(), correction.getNewCount())
	return length == 0 || length <= maxCorrectionLength && len(baseLetters)-correction.getOldCount() >= minKeptLength
}
