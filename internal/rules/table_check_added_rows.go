package rules

import (
	"fmt"
	"slices"
	"strings"
)

// This file finds new or rewritten rows that would mean something else in the result than on their side.

// checkAddedHeaders refuses a side that added a header with other columns, if the other side added rows. Those could
// be written below it.
func (p *tablePair) checkAddedHeaders(other *tablePair) error {
	isOwn := func(name string) bool { return !p.side.rows.hasElement(name) }
	if !p.side.rule.namesKeyColumns() || !slices.ContainsFunc(listUnshared(&other.side.rows, &p.base.rows), isOwn) {
		return nil
	}
	for _, name := range listUnshared(&p.side.rows, &p.base.rows) {
		row := p.side.rows.elements[name]
		_, isHeader := p.side.rule.findKeyIndexes(mapSlice(p.side.splitCells(row), decodeName))
		if isHeader && !other.side.rows.hasElement(name) && p.side.getLineFingerprint(row.text) != p.side.getLineFingerprint(p.side.header.text) {
			return fmt.Errorf("one side added the header %.80q with other columns, and the other added rows", row.text)
		}
	}
	return nil
}

// checkReturningRows refuses a new row without a unique key that may be a moved and edited one which the other side
// deleted. It has a value that only that row had, in its first column or among mostly equal cells.
func (p *tablePair) checkReturningRows(other *tablePair) error {
	deletedNames := slices.DeleteFunc(listUnshared(&p.base.rows, &p.side.rows), func(name string) bool {
		return other.side.rows.hasElement(name) || !p.hasRepeatedKey(name)
	})
	if len(deletedNames) == 0 || p.isCombined {
		return nil
	}
	type cell struct {
		index int
		value string
	}
	base, side := p.newRowReaders(normalizeCell)
	ownerNames := map[cell]string{} // empty if several rows, or a kept one, have the value
	for _, name := range deletedNames {
		for index, value := range base.readValues(name) {
			ownerNames[cell{index, value}] = name + "\n"
		}
	}
	for _, name := range p.base.rows.names {
		for index, value := range base.readValues(name) {
			if ownerNames[cell{index, value}] != name+"\n" {
				delete(ownerNames, cell{index, value})
			}
		}
	}
	for _, name := range listUnshared(&p.side.rows, &p.base.rows) {
		values := side.readValues(name)
		for index, value := range values {
			owner, isOwned := strings.CutSuffix(ownerNames[cell{index, value}], "\n")
			if isOwned && value != "" && len(values) > 1 && getRowKey(owner) == p.side.getKey(name) &&
				p.side.rows.elements[name].getContent() != other.side.rows.elements[name].getContent() &&
				(index == 0 && len(p.base.keyIndexes) == 0 || isMostlyEqual(values, base.readValues(owner))) {
				return p.side.rule.newUnkeyedRowError(owner)
			}
		}
	}
	return nil
}

// checkFilledRows refuses a new row without a unique key that the sides have after different numbers of blank rows.
// They may have filled two of those.
func (m *tableMerger) checkFilledRows(name string, rows versions[*record]) error {
	if rows[baseIndex] == nil && rows[leftIndex] != nil && rows[rightIndex] != nil &&
		countBlankRows(rows[leftIndex].blankLines) != countBlankRows(rows[rightIndex].blankLines) &&
		(len(m.rule.KeyColumns) == 0 || m.pairs[leftIndex].hasRepeatedKey(name)) {
		return fmt.Errorf("the sides added %.80q and %.80q after different numbers of blank rows, which may be one row or two",
			rows[leftIndex].text, rows[rightIndex].text)
	}
	return nil
}

// checkMergedRow refuses text, the merge of rows cell by cell, if those were comments or single numbers.
func (m *tableMerger) checkMergedRow(rows versions[*record], text string) error {
	isData := func(row *record) bool { return row != nil && !(sourceLine{text: row.text}).isComment() }
	if kept := rows[findKeepingSide(rows)]; !slices.ContainsFunc(rows[leftIndex:], isData) && isData(&record{text: text}) {
		return fmt.Errorf("one side changed the columns, which would turn the other side's comment %.80q into a row", kept.text)
	}
	isNumber := func(row *record) bool {
		_, isNumber := parseNumber(row.getContent().text, ',')
		return isNumber
	}
	header := m.tables[baseIndex].header
	if m.rule.Delimiter == 0 && m.delimiter == ',' && header != nil && (isNumber(header) || !strings.Contains(header.text, ",")) &&
		isNumber(rows[leftIndex]) && isNumber(rows[rightIndex]) && text != rows[leftIndex].text && text != rows[rightIndex].text {
		return fmt.Errorf("the sides changed a row to %.40q and %.40q, which may be numbers with a decimal comma; set delimiter in the rule",
			rows[leftIndex].text, rows[rightIndex].text)
	}
	return nil
}

// checkShortAlignedRow refuses a short row of aligned columns whose cells may be in later columns than their number
// says, if the other side deleted or moved columns, or filled a cell equally with other padding.
func (m *tableMerger) checkShortAlignedRow(location Location, records versions[*record], cells versions[[]string]) error {
	if m.delimiter != whitespaceDelimiter || len(location.Row) == 0 {
		return nil
	}
	for _, side := range sideIndexes {
		other, names := getOtherSide(side), m.tables[side].columns.names
		if len(cells[side]) <= max(len(cells[baseIndex]), 1) || len(cells[side]) >= len(names) {
			continue
		}
		baseNames, otherNames := m.tables[baseIndex].columns.names, m.tables[other].columns.names
		isAmbiguous := !slices.Equal(names, otherNames) && !slices.Equal(baseNames, otherNames[:min(len(baseNames), len(otherNames))])
		for index := max(len(cells[baseIndex]), 1); index < min(len(cells[side]), len(cells[other])); index++ {
			text, otherText := cells[side][index], cells[other][index]
			isAmbiguous = isAmbiguous || text != otherText && decodeName(text) == decodeName(otherText)
		}
		if isAmbiguous {
			return versionError{fmt.Errorf("one side wrote the short row %.80q, and columns separated by white space "+
				"do not show which cell it lacks", records[side].text), side}
		}
	}
	return nil
}
