package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// This file finds the edits of one side that cannot be combined with the other's cell by cell.

// checkSide returns the reason why the whole table of pair cannot be merged with that of other.
func checkSide(pair, other *tablePair, written, otherWritten notations) error {
	return cmp.Or(
		pair.checkLongRows(),
		pair.checkKeyNumbers(),
		pair.checkShiftedColumns(),
		pair.checkOtherHeaders(),
		pair.checkDuplicatedKeys(),
		pair.checkReplacements(other),
		pair.checkDecimalSeparators(other, written, otherWritten),
		pair.checkDateFormats(written, otherWritten),
		pair.checkDateOrder(written, otherWritten),
		pair.checkRespelledKeys(other),
		pair.checkNumericKeys(other),
		pair.checkRenumberedRows(other),
		pair.checkSections(other),
	)
}

// checkLongRows refuses a row that is longer than both the header and the base's rows. An unquoted delimiter
// has then shifted its cells.
func (p *tablePair) checkLongRows() error {
	isWider := len(p.side.columns.names) > len(p.base.columns.names)
	if len(p.base.rows.names) > 0 && isWider && p.side.extraColumnCount > p.base.extraColumnCount {
		return fmt.Errorf("one side is not a usable table: %w", p.side.longRowError)
	}
	return nil
}

// checkKeyNumbers refuses a side in which a column number of the rule means another column than in the base.
func (p *tablePair) checkKeyNumbers() error {
	if !p.side.rule.HasKeyNumbers || p.side.header == nil {
		return nil
	}
	for _, index := range p.base.keyIndexes {
		baseName, sideName := p.base.columns.names[index], p.side.columns.names[index]
		if baseName != sideName && (p.side.columns.hasElement(baseName) || p.base.columns.hasElement(sideName)) {
			return fmt.Errorf("one side moved or deleted key column %d, %.80q", index+1, baseName)
		}
	}
	return nil
}

// checkShiftedColumns refuses a side that has the values of one column in another, if columns are known only by
// number or by an inferred header.
func (p *tablePair) checkShiftedColumns() error {
	if p.side.rule.namesKeyColumns() {
		return nil
	}
	baseValues, sideValues := p.sampleColumns()
	baseNames := p.base.columns.names
	for index, name := range p.side.columns.names {
		hasValuesOf := func(baseName string) bool { return isMostlyEqual(baseValues[baseName], sideValues[name]) }
		hasNewTitle := !p.side.rule.IsHeaderless && !p.base.columns.hasElement(name)
		if hasNewTitle || hasValuesOf(name) {
			continue
		}
		first, end := max(0, index-maxComparedColumnCount), min(len(baseNames), index+maxComparedColumnCount)
		for _, source := range baseNames[min(first, end):end] {
			isKept := p.side.columns.hasElement(source) && isMostlyEqual(baseValues[source], sideValues[source])
			if !isKept && hasValuesOf(source) {
				return fmt.Errorf("one side moved the values of column %.80q to column %.80q, "+
					"which renumbers the columns; name the key column in a header", source, name)
			}
		}
	}
	return nil
}

// checkOtherHeaders refuses a side that rearranged a second line that could be the header.
func (p *tablePair) checkOtherHeaders() error {
	if !slices.Equal(p.base.columns.names, p.side.columns.names) {
		return nil // the cells of every row moved with their columns
	}
	for index := range min(len(p.base.otherHeaders), len(p.side.otherHeaders)) {
		baseNames, sideNames := p.base.otherHeaders[index], p.side.otherHeaders[index]
		sorted := slices.Sorted(slices.Values(baseNames))
		for position, name := range sideNames {
			_, isInBase := slices.BinarySearch(sorted, name)
			if isInBase && name != "" && !isMeasurement(name) && getCell(baseNames, position) != name &&
				getCell(sideNames, slices.Index(baseNames, name)) != name {
				return fmt.Errorf("the header is ambiguous: "+
					"one side moved %.80q in a second line that names the key", name)
			}
		}
	}
	return nil
}

// checkDuplicatedKeys refuses a second row for a key of a base whose keys are all unique, since that is
// usually a mistake. Empty keys and times are exempt: a clock repeats when daylight saving time ends.
func (p *tablePair) checkDuplicatedKeys() error {
	if len(p.base.repeatCounts) > 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(p.side.repeatCounts)) {
		cells := splitRowKey(key)
		if p.base.rows.hasElement(key) && countNames(cells) > 0 && !slices.ContainsFunc(cells, isTime) {
			return fmt.Errorf("one side added a duplicate row key %.80q", formatRowKey(key))
		}
	}
	return nil
}

// checkReplacements refuses a row without a unique key if it is not known what either side made of it.
func (p *tablePair) checkReplacements(other *tablePair) error {
	if len(p.replacements) == 0 {
		return nil
	}
	for _, name := range p.base.rows.names {
		replacement := p.replacements[name]
		isSameEdit := replacement != movedRow && other.replacements[name] == replacement
		if replacement != "" && !other.side.rows.hasElement(name) && !isSameEdit {
			return fmt.Errorf("both sides changed the rows around %s, which have no unique key",
				p.side.rule.locateCell(name, ""))
		}
	}
	return nil
}
