package rules

import (
	"slices"
	"strings"
	"unicode"
)

// rowRenameFinder pairs the rows that a side deleted with those that it added under another key.
type rowRenameFinder struct {
	base, side rowReader
	renames    renameSet
	// isPaired holds the base and side names in renames. No name is in both tables.
	isPaired map[string]bool
}

func (p *tablePair) findRowRenames() error {
	gaps, all := listGaps(&p.base.rows, &p.side.rows)
	if !all.isReplacement() || len(p.base.keyIndexes) == 0 {
		return nil
	}
	finder := rowRenameFinder{renames: p.rowRenames, isPaired: map[string]bool{}}
	finder.base, finder.side = p.newRowReaders(getFingerprint)
	finder.pairUnique(all, getKeyFingerprint, getKeyFingerprint, isKeyRespelled)
	for _, between := range gaps {
		if err := finder.pairInPosition(finder.listUnpaired(*between)); err != nil {
			return err
		}
	}
	finder.pairUnique(finder.listUnpaired(all), finder.base.readJoinedValues, finder.side.readJoinedValues,
		finder.isMovedRename)
	return nil
}

func (f *rowRenameFinder) addRename(baseName, sideName string) {
	if getRowKey(baseName) == getRowKey(sideName) {
		return // matchRepeatedRows found that these are different rows
	}
	found := rename{baseName, sideName, probable}
	if isKeyRespelled(baseName, sideName) {
		found.confidence = certain
	}
	f.renames[baseName] = found
	f.isPaired[baseName], f.isPaired[sideName] = true, true
}

func (f *rowRenameFinder) listUnpaired(rows gap) gap {
	filterNames := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return f.isPaired[name] })
	}
	return gap{filterNames(rows.baseNames), filterNames(rows.sideNames)}
}

// pairUnique pairs, at any position, a base row and a side row that are the only ones with some property.
func (f *rowRenameFinder) pairUnique(
	rows gap, getBaseProperty, getSideProperty func(string) string, isRename func(baseName, sideName string) bool,
) {
	if !rows.isReplacement() {
		return
	}
	groupNames := func(names []string, getProperty func(string) string) map[string][]string {
		groups := make(map[string][]string, len(names))
		for _, name := range names {
			property := getProperty(name)
			groups[property] = append(groups[property], name)
		}
		return groups
	}
	sideGroups := groupNames(rows.sideNames, getSideProperty)
	for property, baseNames := range groupNames(rows.baseNames, getBaseProperty) {
		sideNames := sideGroups[property]
		if len(baseNames) == 1 && len(sideNames) == 1 && isRename(baseNames[0], sideNames[0]) {
			f.addRename(baseNames[0], sideNames[0])
		}
	}
}

// pairInPosition pairs the rows of one gap that have equal values, and then similar rows between those.
func (f *rowRenameFinder) pairInPosition(rows gap) error {
	if !rows.isReplacement() {
		return nil
	}
	hunks, err := diffSequences(
		mapSlice(rows.baseNames, f.base.readJoinedValues), mapSlice(rows.sideNames, f.side.readJoinedValues))
	if err != nil {
		return err
	}
	previousCount := len(f.renames)
	pairRanges := func(ranges []hunk, isRewritten bool) {
		for _, paired := range ranges {
			for offset := range min(paired.getOldCount(), paired.getNewCount()) {
				baseName, sideName := rows.baseNames[paired.oldStart+offset], rows.sideNames[paired.newStart+offset]
				if isRewritten || f.hasSimilarValues(baseName, sideName) || hasSimilarKey(baseName, sideName) {
					f.addRename(baseName, sideName)
				}
			}
		}
	}
	pairRanges(listMatches(hunks, len(rows.baseNames), len(rows.sideNames)), false)
	// If half of the rows only got another key, then so did the edited rows between them.
	pairRanges(hunks, 2*(len(f.renames)-previousCount) >= len(rows.baseNames))
	return nil
}

// isMovedRename reports whether two rows with equal values at different positions are one row. With numbers or
// times as keys, they are more likely an expired sample and a new one.
func (f *rowRenameFinder) isMovedRename(baseName, sideName string) bool {
	isSerial := isMeasurement(getRowKey(baseName)) && isMeasurement(getRowKey(sideName))
	return hasSimilarKey(baseName, sideName) || !isSerial && countNames(f.base.readValues(baseName)) > 0
}

// hasSimilarValues reports whether the side row keeps most of the values of the base row.
func (f *rowRenameFinder) hasSimilarValues(baseName, sideName string) bool {
	keptCount, distinctCount := countKeptValues(f.base.readValues(baseName), f.side.readValues(sideName))
	return 2*keptCount > distinctCount
}

func splitRowKey(name string) []string { return strings.Split(getRowKey(name), rowKeySeparator) }

func getKeyFingerprint(name string) string {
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
