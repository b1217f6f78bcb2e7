package rules

import (
	"errors"
	"fmt"
	"slices"
)

// This file finds tables in which one column name does not mean the same column on both sides.

// maxComparedColumnCount bounds the distance between two columns that are compared.
const maxComparedColumnCount = 256

// sampleNames returns up to sampleLineCount evenly spaced names.
func sampleNames(names []string) (sample []string) {
	for index := 0; index < len(names); index += 1 + len(names)/sampleLineCount {
		sample = append(sample, names[index])
	}
	return sample
}

// readColumns returns the fingerprints of the cells of the named rows, by column name.
func (t *table) readColumns(rowNames []string) map[string][]string {
	values := map[string][]string{}
	for _, rowName := range rowNames {
		cells := t.splitCells(t.rows.elements[rowName])
		for index, name := range t.columns.names {
			values[name] = append(values[name], getFingerprint(decodeName(getCell(cells, index))))
		}
	}
	return values
}

// checkRepeatedColumns refuses a side that changed a header with several columns of one title, if the other side
// edited one of them or changed the header. Such columns are identified by their order.
func (p *tablePair) checkRepeatedColumns(other *tablePair) error {
	if slices.Equal(p.base.columns.names, p.side.columns.names) {
		return nil
	}
	otherNames := other.side.columns.names
	hasThirdHeader := !slices.Equal(otherNames, p.base.columns.names) && !slices.Equal(otherNames, p.side.columns.names)
	for _, name := range p.base.columns.names {
		title := p.base.columns.elements[name].getTitle()
		secondName := formatColumnName(title.text, 2)
		if !p.base.columns.hasElement(secondName) && !p.side.columns.hasElement(secondName) {
			continue
		}
		if other.isColumnEdited(name) || hasThirdHeader {
			return fmt.Errorf("one side may have rearranged the columns named %.80q, which only their order identifies, "+
				"and the other changed them or the header", title.text)
		}
	}
	return nil
}

// checkUnalignedHeaders refuses a side that changed the header, if a title need not be in the position of its cells.
// R omits the title of the first column, and a title of two words counts twice among aligned columns.
func (p *tablePair) checkUnalignedHeaders() error {
	if p.base.header == nil || slices.Equal(mapSlice(p.base.splitHeader(), decodeName), mapSlice(p.side.splitHeader(), decodeName)) {
		return nil
	}
	for _, t := range []*table{p.base, p.side} {
		spansHeader := func(name string) bool { return len(t.splitCells(t.rows.elements[name])) >= len(t.columns.names) }
		hasSurplusTitle := t.delimiter == whitespaceDelimiter && len(t.rows.names) > 0 && !slices.ContainsFunc(t.rows.names, spansHeader)
		if t.extraColumnCount > 0 || hasSurplusTitle {
			return errors.New("one side changed a header whose length differs from that of the rows, " +
				"so its titles do not identify the columns; give each column one title")
		}
	}
	return nil
}

// checkReplacedColumns refuses a side that deleted one column and added another, if the other side changed the
// header differently, or respelled the deleted cells. If that is a rename, the column could return after its
// deletion, or appear under two new names. An edit of those cells conflicts with the deletion alone.
func (p *tablePair) checkReplacedColumns(other *tablePair) error {
	names := findGap(&p.base.columns, &p.side.columns)
	otherHeader := other.side.header.getContent()
	if !names.isReplacement() || p.isCombined || otherHeader == p.side.header.getContent() {
		return nil
	}
	isContended := otherHeader != p.base.header.getContent()
	for change := range other.iterateChanges(other.getChangedRows()...) {
		isRespelling := change.after.isPresent && !p.side.rule.isEdit(change)
		isContended = isContended || isRespelling && !p.side.columns.hasElement(change.columnName)
	}
	if !isContended {
		return nil
	}
	return fmt.Errorf("one side may have renamed column %.80q to %.80q, and the other changed the header or that column",
		names.baseNames[0], names.sideNames[0])
}

// checkShiftedColumns refuses a side that has the values of one column in another. If the rule names a column
// of the header, that needs several distinct values, and an edit of the other side in one of the two columns.
func (p *tablePair) checkShiftedColumns(other *tablePair) error {
	isNamed := p.side.rule.namesKeyColumns()
	rowNames := slices.DeleteFunc(sampleNames(p.base.rows.names), func(name string) bool {
		return !p.side.rows.hasElement(name)
	})
	baseNames := p.base.columns.names
	if slices.Equal(baseNames, p.side.columns.names) && 2*len(p.getChangedRows()) <= len(rowNames) {
		return nil
	}
	baseValues, sideValues := p.base.readColumns(rowNames), p.side.readColumns(rowNames)
	isContended := func(source, target string) bool {
		distinctValues := slices.Compact(slices.Sorted(slices.Values(baseValues[source])))
		return (other.isColumnEdited(source) || other.isColumnEdited(target)) && len(distinctValues) > 1 && len(rowNames) >= minMoveCount
	}
	var suspicion error
	for index, name := range p.side.columns.names {
		hasValuesOf := func(baseName string) bool { return isMostlyEqual(baseValues[baseName], sideValues[name]) }
		hasNewTitle := !p.side.rule.IsHeaderless && !p.base.columns.hasElement(name)
		if hasNewTitle || hasValuesOf(name) {
			continue
		}
		first, end := max(0, index-maxComparedColumnCount), min(len(baseNames), index+maxComparedColumnCount)
		for _, source := range baseNames[min(first, end):end] {
			isKept := p.side.columns.hasElement(source) && isMostlyEqual(baseValues[source], sideValues[source])
			if !isKept && hasValuesOf(source) && (!isNamed || isContended(source, name)) {
				return fmt.Errorf("one side moved the values of column %.80q to column %.80q, "+
					"which renames or renumbers the columns", source, name)
			}
		}
		if p.side.rule.IsHeaderless && len(p.side.columns.names) != len(baseNames) && len(other.side.columns.names) != len(p.side.columns.names) &&
			suspicion == nil && slices.ContainsFunc(baseNames[min(index, len(baseNames)):], other.isColumnEdited) {
			suspicion = fmt.Errorf("one side changed the number of columns and most values of column %.80q, "+
				"so it may have renumbered the columns that the other side edited", name)
		}
	}
	return suspicion
}
