package rules

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// maxPreambleLineCount bounds the title and comment lines above a header.
	maxPreambleLineCount = 10_000
	// sampleLineCount is the number of lines or rows from which a property of a table is inferred.
	sampleLineCount = 1000
	// maxHeaderContinuation bounds the bytes of a header after a line break in a quoted name.
	maxHeaderContinuation = 16 << 10
	// commentMarkers holds the characters with which instruments start a comment line.
	commentMarkers = "#!%"
)

// tableStart is where the header of a table is, or its first row if it has no header.
type tableStart struct {
	offset    int
	delimiter byte
	// otherHeaders holds the cells of other lines that name the key columns, and so could be a header too.
	otherHeaders [][]string
}

// sourceLine is a line that may be a header.
type sourceLine struct {
	offset int
	text   string
	// extended is text with what follows it, in case a quoted cell contains a line break.
	extended string
}

// iterateLeadingLines yields the lines of text that can be a header, with their indexes.
func iterateLeadingLines(text string) iter.Seq2[int, sourceLine] {
	return func(yield func(int, sourceLine) bool) {
		for index, offset := 0, 0; offset < len(text) && index <= maxPreambleLineCount; index++ {
			line, terminator, _ := cutLine(text[offset:])
			end := offset + len(line) + len(terminator)
			if !yield(index, sourceLine{offset, line, text[offset:min(len(text), end+maxHeaderContinuation)]}) {
				return
			}
			offset = end
		}
	}
}

// splitNames returns the trimmed values of the line's cells, or nil if it is malformed.
func (l sourceLine) splitNames(delimiter byte) []string {
	names, _, _, _ := scanRecord(nil, l.extended, delimiter)
	for index, cell := range names {
		names[index] = decodeName(cell)
	}
	return names
}

// getNext returns the following line, for splitNames.
func (l sourceLine) getNext() sourceLine {
	_, _, rest := cutLine(l.extended)
	return sourceLine{extended: rest}
}

func (l sourceLine) isComment() bool {
	return l.text != "" && strings.ContainsAny(l.text[:1], commentMarkers)
}

// countNames returns the number of names that are not empty.
func countNames(names []string) int {
	count := 0
	for _, name := range names {
		if name != "" {
			count++
		}
	}
	return count
}

func (r *Rule) listDelimiters() []byte {
	if r.Delimiter != 0 {
		return []byte{r.Delimiter}
	}
	return []byte(",;\t|")
}

func newDelimiterError(first, second byte) error {
	return fmt.Errorf("the delimiter could be %q or %q; set delimiter in the rule", first, second)
}

func (r *Rule) namesKeyColumns() bool {
	return !r.IsHeaderless && !r.HasKeyNumbers && countNames(r.KeyColumns) > 0
}

// findStart locates the header by the names of the key columns or, without names, by the shape of the rows.
func (r *Rule) findStart(text string) (tableStart, error) {
	if !r.namesKeyColumns() {
		return r.inferStart(text)
	}
	var best *headerCandidate
	var allHeaders [][]string
	longestKey := slices.MaxFunc(r.KeyColumns, func(a, b string) int { return len(a) - len(b) })
	keyPrefix, _, _ := strings.Cut(strings.ToLower(longestKey), `"`)
	for index, line := range iterateLeadingLines(text) {
		if best != nil && index > best.lineIndex+sampleLineCount {
			break
		}
		if best != nil && !strings.Contains(strings.ToLower(line.text), keyPrefix) {
			continue
		}
		candidate, err := r.matchHeader(line, index)
		if err != nil && best == nil {
			return tableStart{}, err
		}
		if candidate == nil {
			continue
		}
		allHeaders = append(allHeaders, candidate.names)
		if best == nil || candidate.supersedes(best) {
			best = candidate
		}
	}
	if best == nil {
		return tableStart{}, r.newMissingKeyError(text)
	}
	best.otherHeaders = slices.DeleteFunc(allHeaders, func(names []string) bool {
		return slices.Equal(names, best.names)
	})
	return best.tableStart, nil
}

func (r *Rule) newMissingKeyError(text string) error {
	hint := ""
	switch {
	case !utf8.ValidString(text) && !isASCII(strings.Join(r.KeyColumns, "")):
		hint = "; the table is not in UTF-8, so give the key as a column number"
	case r.IsHeaderless || r.HasKeyNumbers:
	case countLineBreaks(text) > maxPreambleLineCount:
		hint = fmt.Sprintf(" after at most %d title lines", maxPreambleLineCount)
	case r.KeyColumns[0] != "" && strings.Contains(text, r.KeyColumns[0]):
		hint = `; check key and delimiter in the rule (aligned columns need delimiter = "whitespace")`
	}
	return fmt.Errorf("no header has the key columns %q%s", r.KeyColumns, hint)
}

// headerCandidate is a line that names every key column.
type headerCandidate struct {
	tableStart
	lineIndex  int
	names      []string
	keyIndexes []int
	isComment  bool
	// spansNextLine is set if the next line has as many cells.
	spansNextLine bool
}

// matchHeader returns nil unless line names every key column. It prefers a delimiter that splits the line.
func (r *Rule) matchHeader(line sourceLine, lineIndex int) (*headerCandidate, error) {
	var match *headerCandidate
	for _, delimiter := range r.listDelimiters() {
		names := line.splitNames(delimiter)
		keyIndexes, hasKey := r.findKeyIndexes(names)
		if !hasKey || match != nil && len(names) == 1 {
			continue
		}
		if match != nil && len(match.names) > 1 {
			return nil, newDelimiterError(match.delimiter, delimiter)
		}
		match = &headerCandidate{
			tableStart: tableStart{offset: line.offset, delimiter: delimiter},
			lineIndex:  lineIndex, names: names, keyIndexes: keyIndexes, isComment: line.isComment(),
			spansNextLine: measureContent(line.getNext().splitNames(delimiter)) == measureContent(names),
		}
	}
	return match, nil
}

// supersedes reports whether c is the header, and earlier a title line that happens to name the key columns.
// Otherwise c is a row, a repetition of the header or a footer.
func (c *headerCandidate) supersedes(earlier *headerCandidate) bool {
	surplus := countNames(c.names) - countNames(earlier.names)
	hasSameKeyIndexes := slices.Equal(c.keyIndexes, earlier.keyIndexes)
	switch {
	case slices.Equal(c.names, earlier.names) || c.isComment && !earlier.isComment:
		return false
	case slices.ContainsFunc(c.names, isMeasurement):
		return hasSameKeyIndexes && surplus > 0
	case earlier.isComment && !c.isComment:
		return true
	case hasSameKeyIndexes:
		return surplus >= 0 || c.spansNextLine && !earlier.spansNextLine
	}
	return surplus > 0
}

// findKeyIndexes returns the indexes of the key columns among names. A name matches exactly, or else in
// another case, or else after the marker of a header that is written as a comment.
func (r *Rule) findKeyIndexes(names []string) (indexes []int, hasAll bool) {
	for _, keyColumn := range r.KeyColumns {
		index := slices.Index(names, keyColumn)
		if index < 0 {
			index = slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, keyColumn) })
		}
		if index < 0 && strings.EqualFold(strings.TrimLeft(getCell(names, 0), commentMarkers+"/* "), keyColumn) {
			index = 0
		}
		if index < 0 {
			return nil, false
		}
		indexes = append(indexes, index)
	}
	return indexes, true
}
