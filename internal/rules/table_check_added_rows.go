package rules

import (
	"fmt"
	"slices"
	"strings"
)

// This file finds new or rewritten rows that would mean something else in the result than on their side.

// checkAddedHeaders refuses a side that added a header with other columns, if the other side added or moved rows. Those
// could be written below it.
func (p *tablePair) checkAddedHeaders(other *tablePair) error {
	if p.side.header == nil || p.side.rule.IsHeaderless {
		return nil
	}
	titles, rule := mapSlice(p.side.splitHeader(), decodeName), p.side.rule
	if rule.HasKeyNumbers {
		rule = &Rule{KeyColumns: mapSlice(p.side.keyIndexes, func(index int) string { return getCell(titles, index) })}
		if strings.ContainsAny(strings.Join(rule.KeyColumns, ""), decimalDigits) {
			return nil // the inferred header may be a row
		}
	}
	if !rule.namesKeyColumns() {
		return nil
	}
	for _, name := range listUnshared(&p.side.rows, &p.base.rows) {
		row := p.side.rows.elements[name]
		cells := mapSlice(p.side.splitCells(row), decodeName)
		keyIndexes, hasKeyTitles := rule.findKeyIndexes(cells)
		if !hasKeyTitles || other.side.rows.hasElement(name) || p.side.getLineFingerprint(row.text) == p.side.getLineFingerprint(p.side.header.text) {
			continue
		}
		// A cell of another column may equal the key's title.
		hasOtherTitle := slices.ContainsFunc(titles, func(title string) bool {
			index := slices.Index(cells, title)
			return title != "" && index >= 0 && !slices.Contains(keyIndexes, index)
		})
		hasOtherShape := len(cells) != len(titles) && !strings.ContainsAny(row.text, decimalDigits)
		if !slices.Equal(keyIndexes, p.side.keyIndexes) && !hasOtherTitle && !hasOtherShape {
			continue
		}
		isOwn := func(name string) bool { return !p.side.rows.hasElement(name) }
		if !slices.ContainsFunc(listUnshared(&other.side.rows, &p.base.rows), isOwn) &&
			keepsOrder(&p.base.rows, &other.side.rows) {
			return nil
		}
		return fmt.Errorf("one side added the header %.80q with other columns, and the other added or moved rows", row.text)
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
	_, otherSide := other.newRowReaders(normalizeCell)
	ownerNames := map[cell]string{} // has no value that several rows share, or that a kept row has
	for _, name := range deletedNames {
		for index, value := range base.readValues(name) {
			ownerNames[cell{index, value}] = name
		}
	}
	for _, name := range p.base.rows.names {
		for index, value := range base.readValues(name) {
			if ownerNames[cell{index, value}] != name {
				delete(ownerNames, cell{index, value})
			}
		}
	}
	for _, name := range listUnshared(&p.side.rows, &p.base.rows) {
		values := side.readValues(name)
		if other.side.rows.hasElement(name) && slices.Equal(values, otherSide.readValues(name)) {
			continue
		}
		for index, value := range values {
			owner, isOwned := ownerNames[cell{index, value}]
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

func isCommentRow(text string, delimiter byte) bool {
	return (sourceLine{text: text}).isComment() && text[0] != delimiter
}

// checkCommentMarker refuses text, the merge of rows, if it turns a side's comment into a row, or the reverse.
func (m *tableMerger) checkCommentMarker(rows versions[*record], text string) error {
	isComment := isCommentRow(text, m.delimiter)
	isSameKind := func(index int) bool {
		return rows[index] != nil && isCommentRow(rows[index].text, m.tables[index].delimiter) == isComment
	}
	for _, side := range sideIndexes {
		if rows[side] == nil || isSameKind(side) || isSameKind(getOtherSide(side)) && !isSameKind(baseIndex) {
			continue
		}
		if m.hasMarkersInData = m.hasMarkersInData || m.hasMovedCommentMarker(); !m.hasMarkersInData {
			return fmt.Errorf("one side changed the columns, which would turn the other side's line %.80q "+
				"from a comment into a row, or the reverse", rows[side].text)
		}
	}
	return nil
}

// hasMovedCommentMarker reports whether a side moved a cell of the base such as "#N/A" from or to the first column.
func (m *tableMerger) hasMovedCommentMarker() bool {
	base := m.tables[baseIndex]
	for _, side := range m.tables[leftIndex:] {
		for _, name := range listShared(&base.rows, &side.rows) {
			cells, sideCells := base.splitCells(base.rows.elements[name]), side.splitCells(side.rows.elements[name])
			isMoved := func(from, to []string) bool {
				return len(from) > 1 && len(to) > 1 && (sourceLine{text: from[0]}).isComment() && slices.Index(to, from[0]) > 0
			}
			if isMoved(cells, sideCells) || isMoved(sideCells, cells) {
				return true
			}
		}
	}
	return false
}

// hasShiftedCell reports whether the padding of one of cells, a row of aligned columns, may skip a column of the header.
func (t *table) hasShiftedCell(cells []string) bool {
	titles, cellEnd, titleEnd := t.splitHeader(), 0, 0
	measurePadding := func(text string) int { return len(text) - len(strings.TrimLeft(text, paddingCharacters)) }
	for index, cell := range cells {
		cellEnd, titleEnd = cellEnd+len(cell), titleEnd+len(getCell(titles, index))
		if measurePadding(cell) > 1 && (strings.Contains(cell, "\t") || cellEnd > titleEnd+measurePadding(getCell(titles, index+1))) {
			return true
		}
	}
	return false
}

// getQuantityPattern matches a number with a decimal comma, and perhaps a symbol, thousands separators or a unit, as in "<1.234,5 mV".
var getQuantityPattern = compileOnFirstUse(`^([^\d,"]*[ =])?[^\pL\d,"]*(\d+|[1-9]\d{0,2}([.'\pZ]\d{3})+),\d+(/?[^\d.,:/-][^,]*)?$`)

// mixesUnnamedCells reports whether the sides' rows differ before and after their comma, and neither the rule's key nor an
// edit of the header shows that its comma separates two titles.
func (m *tableMerger) mixesUnnamedCells(rows versions[*record]) bool {
	leftWhole, leftFraction, _ := strings.Cut(rows[leftIndex].text, ",")
	rightWhole, rightFraction, _ := strings.Cut(rows[rightIndex].text, ",")
	return leftWhole != rightWhole && leftFraction != rightFraction && len(m.rule.KeyColumns) == 0 &&
		slices.Equal(m.tables[leftIndex].columns.names, m.tables[rightIndex].columns.names)
}

// checkMergedRow refuses text, the merge of rows cell by cell, if those were comments or single numbers.
func (m *tableMerger) checkMergedRow(rows versions[*record], text string) error {
	if err := m.checkCommentMarker(rows, text); err != nil {
		return err
	}
	isNumber := func(row *record) bool {
		_, isNumber := parseNumber(strings.TrimRight(row.getContent().text, "% "), ',')
		return isNumber || getQuantityPattern().MatchString(row.getContent().text)
	}
	// The rows have no space after their comma, so one with a space is part of a title.
	header := m.tables[baseIndex].header
	mayBeOneColumn := header == nil || isNumber(header) || !strings.Contains(strings.ReplaceAll(header.text, ", ", ""), ",")
	if m.rule.Delimiter == 0 && m.delimiter == ',' && isNumber(rows[leftIndex]) && isNumber(rows[rightIndex]) &&
		(mayBeOneColumn || m.mixesUnnamedCells(rows)) && text != rows[leftIndex].text && text != rows[rightIndex].text {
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
		isAmbiguous := !slices.Equal(names, otherNames) && !hasPrefix(otherNames, baseNames)
		for index := max(len(cells[baseIndex]), 1); index < min(len(cells[side]), len(cells[other])); index++ {
			text, otherText := cells[side][index], cells[other][index]
			isAmbiguous = isAmbiguous || text != otherText && decodeName(text) == decodeName(otherText) &&
				(m.tables[side].hasShiftedCell(cells[side]) || m.tables[other].hasShiftedCell(cells[other]))
		}
		if isAmbiguous {
			return versionError{fmt.Errorf("one side wrote the short row %.80q, and columns separated by white space "+
				"do not show which cell it lacks", records[side].text), side}
		}
	}
	return nil
}
