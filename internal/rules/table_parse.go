package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxPreambleLineCount bounds the title and comment lines above a header.
const maxPreambleLineCount = 100

// maxColumnCount bounds the cells of a record, and maxCellCount the product of rows and columns, which
// short rows can make much larger than the text.
const (
	maxColumnCount = 100_000
	maxCellCount   = MaxValueSize
)

// rowKeySeparator joins the cells of a row key. Text contains no NUL.
const rowKeySeparator = "\x00"

// record is a header or row. encoding/csv cannot parse it, since it discards the exact text.
type record struct {
	text, terminator string
	// blankLines is the text of the records without content that precede this one.
	blankLines string
}

type column struct {
	index int
	text  string // the header cell
}

// table is one version of a CSV or TSV value. Cells are split only for the rows that need it.
type table struct {
	delimiter byte
	style     lineStyle
	preamble  string // the lines above the header
	header    record
	columns   sequence[column]
	rows      sequence[record]
	trailer   string // blank records after the last row
}

// scanRecord appends the exact text of each cell of the first record of text to cells. A quote is
// special only at the start of a cell, after any spaces.
func scanRecord(cells []string, text string, delimiter byte) (_ []string, scanned record, rest string, err error) {
	for start := 0; ; {
		end := start
		for end < len(text) && text[end] == ' ' && delimiter != ' ' {
			end++
		}
		isQuoted := end < len(text) && text[end] == '"'
		for end < len(text) && text[end] == '"' {
			length := strings.IndexByte(text[end+1:], '"')
			if length < 0 {
				return nil, scanned, "", errors.New("a quoted cell has no closing quote")
			}
			end += length + 2
		}
		for ; end < len(text) && text[end] != delimiter && text[end] != '\r' && text[end] != '\n'; end++ {
			if isQuoted && text[end] != ' ' {
				return nil, scanned, "", errors.New("text follows the closing quote of a cell")
			}
		}
		if cells = append(cells, text[start:end]); len(cells) > maxColumnCount {
			return nil, scanned, "", fmt.Errorf("the row has more than %d cells", maxColumnCount)
		}
		if end == len(text) || text[end] != delimiter {
			scanned.text = text[:end]
			_, scanned.terminator, rest = cutLine(text[end:])
			return cells, scanned, rest, nil
		}
		start = end + 1
	}
}

// decodeCell returns the value of a cell from scanRecord.
func decodeCell(text string) string {
	if trimmed := strings.Trim(text, " "); strings.HasPrefix(trimmed, `"`) {
		return strings.ReplaceAll(trimmed[1:len(trimmed)-1], `""`, `"`)
	}
	return text
}

func decodeName(text string) string { return strings.TrimSpace(decodeCell(text)) }

func hasContent(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return decodeName(cell) != "" })
}

// splitCells returns the exact text of the cells of a row.
func (t *table) splitCells(row *record) []string {
	cells, _, _, _ := scanRecord(nil, row.text, t.delimiter) // parseTable has checked the row
	return cells
}

// findKeyIndexes returns the indexes of the key columns among names, or nil if one is missing.
func (r *Rule) findKeyIndexes(names []string) (indexes []int) {
	if len(r.KeyColumns) == 0 {
		return []int{0}
	}
	for _, keyColumn := range r.KeyColumns {
		index := slices.Index(names, keyColumn)
		if index < 0 {
			index = slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, keyColumn) })
		}
		if index < 0 {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// getColumnNames returns the names that the first record of a table gives its columns.
func (r *Rule) getColumnNames(cells []string) []string {
	names := make([]string, len(cells))
	for index, cell := range cells {
		names[index] = decodeName(cell)
		if r.IsHeaderless {
			names[index] = strconv.Itoa(index + 1)
		}
	}
	return names
}

// findHeader returns the offset of the first line that holds every key column, and its delimiter.
func (r *Rule) findHeader(text string) (offset int, delimiter byte, err error) {
	candidates := []byte(",;\t|")
	if r.Delimiter != 0 {
		candidates = []byte{r.Delimiter}
	}
	for rest, lineCount := text, 0; rest != "" && lineCount <= maxPreambleLineCount; lineCount++ {
		var matches, splitting []byte
		for _, candidate := range candidates {
			cells, _, _, err := scanRecord(nil, rest, candidate)
			if err == nil && hasContent(cells) && r.findKeyIndexes(r.getColumnNames(cells)) != nil {
				matches = append(matches, candidate)
				if len(cells) > 1 {
					splitting = append(splitting, candidate)
				}
			}
		}
		if len(splitting) > 1 {
			return 0, 0, fmt.Errorf("the delimiter could be %q or %q; set delimiter in the rule", splitting[0], splitting[1])
		}
		if len(matches) > 0 {
			return len(text) - len(rest), append(splitting, matches...)[0], nil
		}
		_, _, rest = cutLine(rest)
	}
	return 0, 0, fmt.Errorf("no header has the key columns %q", r.KeyColumns)
}

func (r *Rule) parseTable(text string) (*table, error) {
	if text == "" {
		return &table{}, nil
	}
	offset, delimiter, err := r.findHeader(text)
	if err != nil {
		return nil, err
	}
	cells, header, rest, _ := scanRecord(nil, text[offset:], delimiter) // findHeader has checked it
	t := &table{delimiter: delimiter, style: lineStyle{header.terminator, hasFinalNewline(text)}, preamble: text[:offset], header: header}
	names, unnamedCount := r.getColumnNames(cells), 0
	for index, name := range names {
		if name == "" {
			unnamedCount++
			name = fmt.Sprintf("(unnamed %d)", unnamedCount)
		}
		if !t.columns.addElement(name, &column{index, cells[index]}) {
			return nil, fmt.Errorf("the header has two columns named %.80q", name)
		}
	}
	if r.IsHeaderless {
		rest = text[offset:]
	}

	keyIndexes := r.findKeyIndexes(names)
	keyCells := make([]string, len(keyIndexes))
	for blankStart := len(text) - len(rest); rest != ""; {
		start := len(text) - len(rest)
		var row record
		if cells, row, rest, err = scanRecord(cells[:0], rest, delimiter); err != nil {
			return nil, newLineError(text[:start], err)
		}
		if !hasContent(cells) {
			t.trailer = text[blankStart : len(text)-len(rest)]
			continue
		}
		if len(cells) > len(names) && hasContent(cells[len(names):]) {
			return nil, newLineError(text[:start], fmt.Errorf("the row has %d cells, but the table has %d columns", len(cells), len(names)))
		}
		if len(t.rows.names) == maxElementCount {
			return nil, newCountError("rows")
		}
		for index, keyIndex := range keyIndexes {
			keyCells[index] = decodeName(getCell(cells, keyIndex))
		}
		row.blankLines, t.trailer, blankStart = t.trailer, "", len(text)-len(rest)
		if key := strings.Join(keyCells, rowKeySeparator); !t.rows.addElement(key, &row) {
			return nil, newLineError(text[:start], fmt.Errorf("duplicate row key %.80q", formatRowKey(key)))
		}
	}
	return t, nil
}

// getCell returns an empty cell past the end of a short row.
func getCell(cells []string, index int) string {
	if index < len(cells) {
		return cells[index]
	}
	return ""
}

func formatRowKey(key string) string { return strings.ReplaceAll(key, rowKeySeparator, ", ") }

// newLineError locates err at the line that follows the text before.
func newLineError(before string, err error) error {
	return fmt.Errorf("line %d: %w", 1+cmp.Or(strings.Count(before, "\n"), strings.Count(before, "\r")), err)
}
