package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxColumnCount bounds the cells of a record, and maxCellCount the product of rows and columns, which
// short rows can make much larger than the text.
const (
	maxColumnCount = 100_000
	maxCellCount   = MaxValueSize
)

// The name of a row is its key cells joined by rowKeySeparator. A later row with the same key also has
// occurrencePrefix and its number. Text contains no NUL, and key cells are trimmed, so names are unambiguous.
const (
	rowKeySeparator  = "\x00"
	occurrencePrefix = "\x00 "
)

type column struct {
	index int
	text  string // the header cell
}

// table is one version of a CSV or TSV value. Cells are split only for the rows that need it.
type table struct {
	tableStart
	rule       *Rule
	style      lineStyle
	preamble   string // the lines above the header
	header     *record
	columns    sequence[column]
	keyIndexes []int
	rows       sequence[record]
	trailer    string // blank records after the last row

	// repeatCounts holds the number of rows of each key that several rows have.
	repeatCounts map[string]int
	// extraColumnCount is the number of columns past the end of the header. longRowError locates the last one.
	extraColumnCount int
	longRowError     error
	// isRagged is set if the records differ in their number of cells.
	isRagged bool
}

func formatRowName(key string, occurrence int) string {
	if occurrence == 1 {
		return key
	}
	return key + occurrencePrefix + strconv.Itoa(occurrence)
}

func getRowKey(name string) string {
	key, _, _ := strings.Cut(name, occurrencePrefix)
	return key
}

// locateCell returns the location of a cell, or of the row if columnName is empty.
func (r *Rule) locateCell(rowName, columnName string) Location {
	key, number, isRepeated := strings.Cut(rowName, occurrencePrefix)
	location := Location{Row: strings.Split(key, rowKeySeparator), Column: columnName}
	if len(r.KeyColumns) == 0 {
		location.Row[0] = cmp.Or(number, "1")
	} else if isRepeated {
		location.Occurrence, _ = strconv.Atoi(number) // formatRowName wrote it
	}
	return location
}

// getRowName is the inverse of locateCell.
func (r *Rule) getRowName(location Location) string {
	key := strings.Join(location.Row, rowKeySeparator)
	if len(r.KeyColumns) > 0 {
		return formatRowName(key, max(location.Occurrence, 1))
	}
	number, _ := strconv.Atoi(location.Row[0]) // locateCell wrote it
	return formatRowName(strings.TrimPrefix(key, location.Row[0]), number)
}

// splitCells returns the exact text of the cells of a row, or nil if row is nil.
func (t *table) splitCells(row *record) []string {
	if row == nil {
		return nil
	}
	cells := make([]string, 0, len(t.columns.names))
	cells, _, _, _ = scanRecord(cells, row.text, t.delimiter) // parseTable has checked the row
	return cells
}

// parseTables parses a base and one or two sides. With a space as the delimiter, the first version that has a run
// of spaces decides for all whether that is padding or empty cells.
func (r *Rule) parseTables(texts ...string) ([]*table, error) {
	for _, text := range texts {
		if r.Delimiter != ' ' || !hasPadding(text) {
			continue
		}
		alignedRule := *r
		alignedRule.Delimiter = whitespaceDelimiter
		aligned, alignedErr := alignedRule.parseTable(text)
		delimited, err := r.parseTable(text)
		if err == nil && !hasPadding(text[delimited.offset:]) {
			continue
		}
		if alignedErr == nil && (err != nil || delimited.extraColumnCount > 0 || !aligned.isRagged) {
			return alignedRule.parseEachTable(texts)
		}
		break
	}
	return r.parseEachTable(texts)
}

func hasPadding(text string) bool {
	return strings.HasPrefix(text, " ") || strings.Contains(text, "\n ") || strings.Contains(text, "  ")
}

func (r *Rule) parseEachTable(texts []string) ([]*table, error) {
	var tables []*table
	rowCount, columnCount := 0, 0
	for index, text := range texts {
		parsed, err := r.parseTable(text)
		if err != nil {
			return nil, newTableError(index, err)
		}
		tables = append(tables, parsed)
		rowCount = max(rowCount, len(parsed.rows.names))
		columnCount = max(columnCount, len(parsed.columns.names))
	}
	if int64(rowCount)*int64(columnCount) > maxCellCount {
		return nil, fmt.Errorf("%d rows of %d columns are more than %d cells, the limit of a rule",
			rowCount, columnCount, maxCellCount)
	}
	return tables, nil
}

func newTableError(versionIndex int, err error) error {
	subject := "one side"
	if versionIndex == baseIndex {
		subject = "the base"
	}
	return versionError{fmt.Errorf("%s is not a usable table: %w", subject, err), versionIndex}
}

func (r *Rule) parseTable(text string) (*table, error) {
	t := &table{rule: r, repeatCounts: map[string]int{}}
	if text == "" {
		return t, nil
	}
	start, err := r.findStart(text)
	if err != nil {
		return nil, err
	}
	t.tableStart, t.preamble = start, text[:start.offset]
	cells, header, rest, err := scanRecord(nil, text[start.offset:], t.delimiter)
	if err != nil {
		return nil, newLineError(t.preamble, err)
	}
	t.style = lineStyle{header.terminator, hasFinalNewline(text)}
	if r.IsHeaderless {
		rest = text[start.offset:]
		cells = listColumnNumbers(len(cells))
	} else {
		t.header = &header
		cells = t.splitHeader()
	}

	names := mapSlice(cells, decodeName)
	if r.HasKeyNumbers {
		names = listColumnNumbers(len(cells))
	}
	var hasKey bool
	if t.keyIndexes, hasKey = r.findKeyIndexes(names); !hasKey {
		return nil, r.newMissingKeyError(text)
	}
	if err := t.parseRows(text, rest, len(cells)); err != nil {
		return nil, err
	}
	cells = append(cells, make([]string, t.extraColumnCount)...)
	if r.IsHeaderless {
		cells = listColumnNumbers(len(cells))
	}
	t.addColumns(cells)
	return t, nil
}

// splitHeader returns the exact text of the header's cells. A comment marker before aligned names is no column.
func (t *table) splitHeader() []string {
	cells := t.splitCells(t.header)
	if t.delimiter != whitespaceDelimiter || len(cells) < 2 || strings.Trim(cells[0], commentMarkers) != "" {
		return cells
	}
	if slices.Contains(t.rule.KeyColumns, cells[0]) {
		return cells
	}
	return slices.Replace(cells, 0, 2, cells[0]+cells[1])
}

func listColumnNumbers(count int) []string {
	numbers := make([]string, count)
	for index := range numbers {
		numbers[index] = strconv.Itoa(index + 1)
	}
	return numbers
}

// formatColumnName distinguishes the columns that have the same title in the header.
func formatColumnName(title string, occurrence int) string {
	switch {
	case title == "":
		return fmt.Sprintf("(unnamed %d)", occurrence)
	case occurrence > 1:
		return fmt.Sprintf("%s (%d)", title, occurrence)
	}
	return title
}

func (t *table) addColumns(headerCells []string) {
	counts := map[string]int{}
	for index, cell := range headerCells {
		title := decodeName(cell)
		counts[title]++
		for !t.columns.addElement(formatColumnName(title, counts[title]), &column{index, cell}) {
			counts[title]++
		}
	}
}

// parseRows reads the records of rest, which is the end of text.
func (t *table) parseRows(text, rest string, headerCellCount int) (err error) {
	expectedCount := min(countLineBreaks(rest)+1, maxElementCount)
	t.rows = sequence[record]{make([]string, 0, expectedCount), make(map[string]*record, expectedCount)}
	records := make([]record, 0, expectedCount) // one allocation for all rows
	var cells []string
	longestRowStart := 0
	for blankStart := len(text) - len(rest); rest != ""; {
		start := len(text) - len(rest)
		var row record
		if cells, row, rest, err = scanRecord(cells[:0], rest, t.delimiter); err != nil {
			return newLineError(text[:start], err)
		}
		end, width := len(text)-len(rest), measureContent(cells)
		if width == 0 {
			t.trailer = text[blankStart:end]
			continue
		}
		if len(t.rows.names) == maxElementCount {
			return newCountError("rows")
		}
		if width > headerCellCount+t.extraColumnCount {
			t.extraColumnCount, longestRowStart = width-headerCellCount, start
		}
		t.isRagged = t.isRagged || len(cells) != headerCellCount
		row.blankLines, t.trailer = t.trailer, ""
		blankStart = end
		records = append(records, row)
		t.addRow(&records[len(records)-1], cells)
	}
	if t.extraColumnCount > 0 {
		t.longRowError = newLineError(text[:longestRowStart], fmt.Errorf(
			"the row has %d cells, but the table has %d columns", headerCellCount+t.extraColumnCount, headerCellCount))
	}
	return nil
}

func (t *table) addRow(row *record, cells []string) {
	key := ""
	for position, index := range t.keyIndexes {
		if position > 0 {
			key += rowKeySeparator
		}
		key += decodeName(getCell(cells, index))
	}
	if !t.rows.addElement(key, row) {
		t.repeatCounts[key] = max(t.repeatCounts[key], 1) + 1
		t.rows.addElement(formatRowName(key, t.repeatCounts[key]), row)
	}
}

func countLineBreaks(text string) int {
	return cmp.Or(strings.Count(text, "\n"), strings.Count(text, "\r"))
}

// newLineError locates err at the line that follows the text before.
func newLineError(before string, err error) error {
	return fmt.Errorf("line %d: %w", 1+countLineBreaks(before), err)
}
