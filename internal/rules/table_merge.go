package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// tableMerger writes the merge of three tables.
type tableMerger struct {
	tables    versions[*table]
	delimiter byte
	// columns has every column of a side, deleted ones included, in the merged order.
	columns []mergedColumn
	// hasMergedLayout is set for a table whose rows can be copied, since it has the merged columns and delimiter.
	hasMergedLayout versions[bool]
	hasMixedDialect bool
	writer          lineWriter
	conflicts       *conflictList
}

type mergedColumn struct {
	name     string
	versions versions[*column]
}

// cell is the content of one version of a cell. It is absent if that version lacks the row or the column.
type cell struct {
	value     string
	isPresent bool
}

func (r *Rule) mergeTables(texts versions[string], conflicts *conflictList) (string, error) {
	m := &tableMerger{conflicts: conflicts}
	for index, text := range texts {
		var err error
		if m.tables[index], err = r.parseTable(text); err != nil {
			return "", fmt.Errorf("%s is not a usable table: %w", []string{"the base", "one side", "one side"}[index], err)
		}
	}
	if err := checkCellCount(m.tables[leftIndex], m.tables[rightIndex]); err != nil {
		return "", err
	}
	m.mergeLayout()
	m.writePreamble()
	if !r.IsHeaderless {
		m.writeHeader()
	}
	rows := mapVersions(m.tables, func(t *table) *sequence[record] { return &t.rows })
	for _, key := range mergeOrder(rows) {
		m.writeRow(key, findVersions(rows, key))
	}
	source, _ := selectVersion(mapVersions(m.tables, func(t *table) string { return t.trailer }))
	m.writeBlankLines(m.tables[source].trailer, source)
	return m.writer.finishText(), m.conflicts.getError()
}

// checkCellCount bounds the work on the rows and columns of two tables.
func checkCellCount(left, right *table) error {
	rowCount, columnCount := max(len(left.rows.names), len(right.rows.names)), max(len(left.columns.names), len(right.columns.names))
	if int64(rowCount)*int64(columnCount) > maxCellCount {
		return fmt.Errorf("%d rows of %d columns are more than %d cells, the limit of a rule", rowCount, columnCount, maxCellCount)
	}
	return nil
}

func (m *tableMerger) mergeLayout() {
	baseDelimiter := m.tables[baseIndex].delimiter
	m.delimiter = mergeStyle(mapVersions(m.tables, func(t *table) byte { return cmp.Or(t.delimiter, baseDelimiter) }))
	m.writer.style = mergeLineStyles(mapVersions(m.tables, func(t *table) lineStyle { return t.style }))
	columns := mapVersions(m.tables, func(t *table) *sequence[column] { return &t.columns })
	var keptNames []string
	for _, name := range mergeOrder(columns) {
		m.columns = append(m.columns, mergedColumn{name, findVersions(columns, name)})
		if !isDeleted(findVersions(columns, name)) {
			keptNames = append(keptNames, name)
		}
	}
	for index, t := range m.tables {
		m.hasMergedLayout[index] = t.delimiter == m.delimiter && slices.Equal(t.columns.names, keptNames)
		m.hasMixedDialect = m.hasMixedDialect || t.delimiter != 0 && t.delimiter != m.delimiter
	}
}

// writePreamble merges the lines above the header as one unit, whatever their line terminators.
func (m *tableMerger) writePreamble() {
	source, isClean := selectVersion(mapVersions(m.tables, func(t *table) string {
		return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(t.preamble)
	}))
	if !isClean {
		m.conflicts.addDispute("both sides changed the lines above the header")
	}
	for rest := m.tables[source].preamble; rest != ""; {
		var line, terminator string
		line, terminator, rest = cutLine(rest)
		m.writer.writeLine(line, terminator, m.tables[source].style)
	}
}

func (m *tableMerger) writeBlankLines(text string, source int) {
	t := m.tables[source]
	for text != "" {
		var line, terminator string
		line, terminator, text = cutLine(text)
		m.writer.writeLine(strings.ReplaceAll(line, string(t.delimiter), string(m.delimiter)), terminator, t.style)
	}
}

func (m *tableMerger) writeHeader() {
	var cells []string
	for _, merged := range m.columns {
		if !isDeleted(merged.versions) {
			cells = append(cells, m.convertCell(mergeStyle(mapVersions(merged.versions, func(version *column) string {
				return cmp.Or(version, merged.versions[leftIndex], merged.versions[rightIndex]).text
			}))))
		}
	}
	m.writer.writeLine(strings.Join(cells, string(m.delimiter)), "", lineStyle{})
}

// convertCell quotes the text of a cell if it comes from another dialect and holds the merged delimiter.
func (m *tableMerger) convertCell(text string) string {
	if m.hasMixedDialect && strings.IndexByte(text, m.delimiter) >= 0 && decodeCell(text) == text {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}

func (m *tableMerger) writeRow(key string, rows versions[*record]) {
	// A row is copied if only one version of its text is new, and all versions agree on its layout.
	source, isCopied := selectVersion(mapVersions(rows, func(row *record) string { return cmp.Or(row, &record{}).text }))
	for index, row := range rows {
		isCopied = isCopied && (row == nil || m.hasMergedLayout[index])
	}
	var text string
	if !isCopied {
		text = m.mergeCells(formatRowKey(key), rows)
	}
	if isDeleted(rows) {
		return
	}
	if isCopied {
		text = rows[source].text
	}
	blankSource, _ := selectVersion(mapVersions(rows, func(row *record) string { return cmp.Or(row, &record{}).blankLines }))
	m.writeBlankLines(cmp.Or(rows[blankSource], &record{}).blankLines, blankSource)
	m.writer.writeLine(text, rows[source].terminator, m.tables[source].style)
}

// mergeCells returns the text of a merged row. For a deleted row it only records the conflicts.
func (m *tableMerger) mergeCells(rowName string, rows versions[*record]) string {
	var rowCells versions[[]string]
	for index, row := range rows {
		if row != nil {
			rowCells[index] = m.tables[index].splitCells(row)
		}
	}
	var merged []string
	for _, column := range m.columns {
		var texts versions[string]
		var cells versions[cell]
		for index, version := range column.versions {
			if version != nil && rows[index] != nil {
				texts[index] = getCell(rowCells[index], version.index)
				cells[index] = cell{decodeCell(texts[index]), true}
			}
		}
		source, isClean := selectVersion(cells)
		switch {
		case m.hasMixedDialect && hasOtherDecimalSeparator(cells):
			m.conflicts.addConflict("row %.80q, column %.80q: the versions use different decimal separators", rowName, column.name)
		case isDeleted(rows) || isDeleted(column.versions):
			// Only the side that kept the row or column has the cell.
			kept := cmp.Or(cells[leftIndex], cells[rightIndex])
			if kept.isPresent && kept.value != cells[baseIndex].value {
				m.conflicts.addConflict("row %.80q, column %.80q was deleted on one side (or its row key or column was renamed) and set to %.40q on the other", rowName, column.name, kept.value)
			}
		case !isClean:
			left, right := cells[leftIndex].value, cells[rightIndex].value
			m.conflicts.addDispute("row %.80q, column %.80q was changed to both %.40q and %.40q", rowName, column.name, min(left, right), max(left, right))
		case source == baseIndex:
			// The value is unchanged, but one side may have changed its quoting.
			if requoted, isClean := selectVersion(texts); isClean {
				source = requoted
			}
		}
		if !isDeleted(column.versions) {
			merged = append(merged, m.convertCell(texts[source]))
		}
	}
	return strings.Join(merged, string(m.delimiter))
}

// hasOtherDecimalSeparator reports whether two versions of a cell spell one number as 1.5 and as 1,5.
// A merge would then mix both spellings in one table.
func hasOtherDecimalSeparator(cells versions[cell]) bool {
	for _, withComma := range cells {
		withPoint := strings.Replace(withComma.value, ",", ".", 1)
		if withPoint != withComma.value && slices.Contains(cells[:], cell{withPoint, true}) {
			if _, err := strconv.ParseFloat(withPoint, 64); err == nil {
				return true
			}
		}
	}
	return false
}
