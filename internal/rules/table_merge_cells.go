package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// mergeRecord returns the merged text of the row at location, or of the header if location is zero.
func (m *tableMerger) mergeRecord(
	location Location, records versions[*record], cells versions[[]string],
) (string, error) {
	if err := cmp.Or(m.checkAlignedCells(location, records, cells), m.checkShortAlignedRow(location, records, cells)); err != nil {
		return "", err
	}
	isRowRestored := m.resolver.isRestored(location)
	merged := make([]string, len(m.columns))
	for position, column := range m.columns {
		var texts versions[string]
		var values versions[content]
		for index, version := range column.versions {
			values[index] = m.tables[index].getValue(cells[index], version)
			if values[index].isPresent {
				texts[index] = getCell(cells[index], version.index)
			}
		}
		location.Column = column.name
		if isRowRestored || column.isRestored {
			merged[position] = m.convertCell(texts[baseIndex], baseIndex)
		} else {
			merged[position] = m.mergeCell(location, texts, values)
		}
		if m.delimiter == whitespaceDelimiter {
			merged[position] = alignCell(merged[position], texts, position)
		}
	}
	merged, suffix := m.mergeRecordEnd(merged, records, cells)
	for position, text := range merged {
		if m.delimiter == whitespaceDelimiter && text == "" && measureContent(merged) > position {
			location.Column = m.columns[position].name
			return "", fmt.Errorf("%s would be empty, which columns separated by white space cannot express", location)
		}
	}
	return strings.Join(merged, getSeparator(m.delimiter)) + suffix, nil
}

// checkAlignedCells refuses a row of aligned columns in which one side emptied or filled a cell before the last,
// if the other side changed that row too. The later cells would be taken for those of other columns.
func (m *tableMerger) checkAlignedCells(location Location, records versions[*record], cells versions[[]string]) error {
	if m.delimiter != whitespaceDelimiter || slices.Contains(records[:], nil) {
		return nil
	}
	if _, isChangedOnce := selectVersion(mapVersions(records, (*record).getContent)); isChangedOnce {
		return nil
	}
	countMissing := func(index int) int { return len(m.tables[index].columns.names) - len(cells[index]) }
	for _, side := range sideIndexes {
		sharedCount := min(len(cells[baseIndex]), len(cells[side]))
		if countMissing(side) != countMissing(baseIndex) && len(cells[side]) != len(cells[baseIndex]) &&
			!slices.Equal(cells[side][:sharedCount], cells[baseIndex][:sharedCount]) {
			return versionError{fmt.Errorf("one side emptied or filled a cell of %s, "+
				"and columns separated by white space do not show which", location), side}
		}
	}
	return nil
}

// mergeCell returns the text of a merged cell. texts holds the exact text of each of values.
func (m *tableMerger) mergeCell(location Location, texts versions[string], values versions[content]) string {
	source, isClean := m.selectCell(texts, values)
	if len(location.Row) == 0 && source == baseIndex && texts[leftIndex] != texts[baseIndex] {
		source = leftIndex // both sides reformatted a title
	}
	decided, isDecided := m.resolver.findDecision(location)
	if isDecided {
		// A side that already has the decided value keeps it against the edits of later heads.
		for _, index := range []int{source, leftIndex, rightIndex} {
			if values[index] == (content{decided.text, true}) {
				return m.convertCell(texts[index], index)
			}
		}
	}
	switch {
	case isDecided && (!isClean || len(location.Row) == 0):
		return encodeCell(decided.text, m.delimiter)
	case !isClean:
		verb := "changed"
		if len(location.Row) == 0 {
			verb = "renamed"
		}
		left, right := values[leftIndex].text, values[rightIndex].text
		hint := cmp.Or(describeRespelling(left, right), describeRespelling(values[baseIndex].text, left, right))
		m.resolver.addConflict(location, "was %s to both %.40q and %.40q%s", verb, min(left, right), max(left, right), hint)
	}
	return m.convertCell(texts[source], source)
}

// selectCell returns the version of a cell that the merge keeps. A change of the value wins over a change of padding or quoting.
func (m *tableMerger) selectCell(texts versions[string], values versions[content]) (source int, isClean bool) {
	for _, side := range sideIndexes {
		if values[baseIndex].isPresent && !values[side].isPresent {
			// The row or column is kept although this side deleted it.
			if other := getOtherSide(side); values[other].isPresent {
				return other, true
			}
			return baseIndex, true
		}
	}
	source, isClean = selectVersion(values)
	if !isClean {
		return selectVersion(mapVersions(values, func(value content) content {
			value.text = strings.Trim(value.text, paddingCharacters)
			return m.rule.getComparable(value)
		}))
	}
	if requoted, isRequotedOnce := selectVersion(texts); source == baseIndex && isRequotedOnce {
		return requoted, true
	}
	return source, true
}

// convertCell quotes the text of a cell of the table source, if the merged delimiter requires that.
func (m *tableMerger) convertCell(text string, source int) string {
	if m.tables[source].delimiter == m.delimiter {
		return text
	}
	if _, isQuoted := unquoteCell(text); isQuoted {
		return text
	}
	return encodeCell(text, m.delimiter)
}

// alignCell gives the merged text of an aligned cell its merged padding, which a side also changes when it
// edits the previous cell of left-aligned columns.
func alignCell(merged string, texts versions[string], position int) string {
	value := strings.TrimLeft(merged, paddingCharacters)
	if value == "" {
		return ""
	}
	padding := mergeStyle(mapVersions(texts, func(text string) string {
		text = cmp.Or(text, texts[baseIndex])
		return strings.TrimSuffix(text, strings.TrimLeft(text, paddingCharacters))
	}))
	if padding == "" && position > 0 {
		padding = " "
	}
	return padding + value
}

// mergeRecordEnd keeps a short record short, and returns the blank text past the last column of a long one.
func (m *tableMerger) mergeRecordEnd(
	merged []string, records versions[*record], cells versions[[]string],
) (_ []string, suffix string) {
	type recordEnd struct {
		isPresent, isShort bool
		suffix             string
	}
	var ends versions[recordEnd]
	for index, t := range m.tables {
		if records[index] != nil {
			cellCount := min(len(cells[index]), len(t.columns.names))
			length := len(strings.Join(cells[index][:cellCount], getSeparator(t.delimiter)))
			suffix := m.convertDelimiters(records[index].text[length:], index)
			ends[index] = recordEnd{true, cellCount < len(t.columns.names), suffix}
		}
	}
	source, _ := selectVersion(ends)
	if isDeleted(records) {
		source = findKeepingSide(records)
	}
	for ends[source].isShort && len(merged) > 1 && merged[len(merged)-1] == "" {
		column := m.columns[len(merged)-1].versions[source]
		if column != nil && column.index < len(cells[source]) {
			break
		}
		merged = merged[:len(merged)-1]
	}
	return merged, ends[source].suffix
}
