package rules

import (
	"fmt"
	"slices"
	"strings"
)

// This file merges the strategies Log and RecordSet. A record is its text, so an edit is a deletion and an addition.

// recordSequence names each record by its text and occurrence.
type recordSequence = sequence[textRecord]

func nameRecords(records []textRecord) *recordSequence {
	named, repeatCounts := &recordSequence{elements: make(map[string]*textRecord, len(records))}, map[string]int{}
	for index := range records {
		if text := records[index].getContent().text; !named.addElement(text, &records[index]) {
			repeatCounts[text]++
			named.addElement(formatRowName(text, 1+repeatCounts[text]), &records[index])
		}
	}
	return named
}

func (r *Rule) mergeLog(lines versions[*lineList], writer *recordWriter) error {
	start := r.compileRecordStart()
	texts := mapVersions(lines, func(list *lineList) recordText { return splitRecords(list, start) })
	source, isClean := selectVersion(mapVersions(texts, func(text recordText) content { return text.header.getContent() }))
	if !isClean {
		return fmt.Errorf("both sides changed the lines before the first match of record_start %q", r.RecordStart)
	}
	writer.writeLines(texts[source].header, 0)

	// The records with which all versions start need no names, which makes appends cheap.
	commonCount := 0
	for ; !slices.ContainsFunc(texts[:], func(text recordText) bool {
		return commonCount == len(text.records) ||
			!slices.Equal(text.records[commonCount].getTextsWithGap(), texts[baseIndex].records[commonCount].getTextsWithGap())
	}); commonCount++ {
		record := &texts[leftIndex].records[commonCount]
		writer.writeLines(record, record.gapStart)
	}
	if writer.hasRecord = commonCount > 0; !writer.hasRecord {
		writer.writeFirstGap(texts, nil)
	}
	records := mapVersions(texts, func(text recordText) *recordSequence { return nameRecords(text.records[commonCount:]) })
	for _, side := range sideIndexes {
		if err := checkLastRecord(records, side); err != nil {
			return err
		}
	}
	names, err := r.mergeRecordNames(records)
	for _, name := range names {
		found := findVersions(records, name)
		writer.writeRecord(found, findKeepingSide(found))
	}
	writer.writeTrailer(texts)
	return err
}

// checkLastRecord refuses a last record of side that may be a partial copy of a record that side lacks: a prefix without
// a line break, or the first lines of a record that the other side added. The other side may complete a record of the base.
func checkLastRecord(records versions[*recordSequence], side int) error {
	base, own, other := records[baseIndex], records[side], records[getOtherSide(side)]
	if len(own.names) == 0 {
		return nil
	}
	lastName := own.names[len(own.names)-1]
	last, text, missing := own.elements[lastName], getRowKey(lastName), listUnshared(base, own)
	if !base.hasElement(lastName) {
		missing = append(missing, listUnshared(other, own)...)
	}
	for _, name := range missing {
		switch rest, isPrefix := strings.CutPrefix(getRowKey(name), text); {
		case !isPrefix || rest == "":
		case last.lines.terminators[last.end-1] == "":
			return newTextTruncationError(text, side)
		case rest[0] == '\n' && !base.hasElement(name) && !other.hasElement(lastName):
			return fmt.Errorf("one side ends in the record %.40q, and the other added a record that continues it", text)
		}
	}
	return nil
}

// mergeRecordNames applies the additions and deletions of both sides.
func (r *Rule) mergeRecordNames(records versions[*recordSequence]) ([]string, error) {
	base, isSet := records[baseIndex], r.Strategy == RecordSet
	added := mapVersions(records, func(side *recordSequence) []string { return listUnshared(side, base) })
	if !isSet {
		if err := checkCommonAdditions(records, added); err != nil {
			return nil, err
		}
	}
	for _, side := range sideIndexes {
		if other := getOtherSide(side); hasPrefix(records[other].names, base.names) {
			return slices.Concat(records[side].names, slices.DeleteFunc(added[other], records[side].hasElement)), nil
		}
	}
	hasEqualAdditions := slices.Equal(added[leftIndex], added[rightIndex])
	for _, side := range sideIndexes {
		other := records[getOtherSide(side)]
		isMoved := findMovedRecords(base, other)
		if r.isForChange && len(added[side]) == 0 { // No record replaces a deleted one, so the move matters only if it may be a second addition.
			isMoved = findOvertakenRecords(base, other)
		}
		for _, name := range listUnshared(base, records[side]) {
			switch text := getRowKey(name); {
			case !isSet && !hasEqualAdditions && !other.hasElement(name):
				return nil, fmt.Errorf(`both sides changed or deleted the record %.40q; set merge = "set" if records are never edited`, text)
			case name != text:
				return nil, fmt.Errorf("one side changed or deleted one of several records %.40q, and the other did not only append; "+
					"set record_start if the line is part of a record", text)
			case isMoved[name] && !r.ignoresMoves:
				return nil, fmt.Errorf("one side changed or deleted the record %.40q, and the other moved it or added it again", text)
			}
		}
	}
	return slices.DeleteFunc(mergeLogOrder(records), func(name string) bool { return isDeleted(findVersions(records, name)) }), nil
}

// checkCommonAdditions refuses a record that both sides added, unless the additions of one side start with all those of
// the other, in the same positions. Otherwise the record may stand for one event or for two.
func checkCommonAdditions(records versions[*recordSequence], added versions[[]string]) error {
	left, right := records[leftIndex], records[rightIndex]
	if !slices.ContainsFunc(added[leftIndex], right.hasElement) {
		return nil
	}
	isContinued := hasPrefix(added[leftIndex], added[rightIndex]) || hasPrefix(added[rightIndex], added[leftIndex])
	rightNames := listShared(right, left)
	for index, name := range listShared(left, right) {
		if !records[baseIndex].hasElement(name) && (!isContinued || rightNames[index] != name) {
			return fmt.Errorf(`both sides added %.40q among different records; set record_start if the line is part of a record, `+
				`or merge = "set" if equal records are one`, getRowKey(name))
		}
	}
	return nil
}

// findMovedRecords returns the records of base that side has in another order relative to any other of them.
func findMovedRecords(base, side *recordSequence) map[string]bool {
	isMoved, baseNames, sideNames := map[string]bool{}, listShared(base, side), listShared(side, base)
	// isPending has the names that only one of the two lists has had so far.
	isPending := map[string]bool{}
	for index := range baseNames {
		if len(isPending) == 0 && baseNames[index] == sideNames[index] {
			continue
		}
		isMoved[baseNames[index]] = true
		for _, name := range []string{baseNames[index], sideNames[index]} {
			if isPending[name] = !isPending[name]; !isPending[name] {
				delete(isPending, name)
			}
		}
	}
	return isMoved
}

// findOvertakenRecords returns the records of base that side has after one that followed them in base.
func findOvertakenRecords(base, side *recordSequence) map[string]bool {
	isOvertaken, names, maxIndex := map[string]bool{}, listShared(side, base), -1
	for position, index := range findIndexes(base.names, names) {
		isOvertaken[names[position]], maxIndex = index < maxIndex, max(maxIndex, index)
	}
	return isOvertaken
}

// mergeLogOrder returns the names of both sides in their merged order. Unless a side reordered the base, a record that replaces
// another takes the position of the replaced record.
func mergeLogOrder(records versions[*recordSequence]) []string {
	base, left, right := records[baseIndex], records[leftIndex], records[rightIndex]
	if !keepsOrder(base, left) || !keepsOrder(base, right) {
		return slices.Clone(mergeOrder(records))
	}
	// The records of the base have the odd positions.
	positions := make(map[string]int, len(base.names))
	for index, name := range base.names {
		positions[name] = 2*index + 1
	}
	for _, side := range records[leftIndex:] {
		nextIndex, position := 0, 0
		for _, name := range side.names {
			if base.hasElement(name) {
				nextIndex, position = positions[name]/2+1, positions[name]+1
				continue
			}
			if nextIndex < len(base.names) && !side.hasElement(base.names[nextIndex]) {
				nextIndex, position = nextIndex+1, 2*nextIndex+1
			}
			if _, isCommon := positions[name]; !isCommon {
				positions[name] = position
			}
			position = max(position, positions[name])
		}
	}
	names := slices.Concat(left.names, listUnshared(right, left))
	slices.SortStableFunc(names, func(a, b string) int { return positions[a] - positions[b] })
	return names
}
