package rules

import (
	"errors"
	"fmt"
	"strings"
)

// whitespaceDelimiter stands for any run of spaces and tabs, as between aligned columns. The text of a cell
// then includes the padding before it. The value is part of the rules digest.
const whitespaceDelimiter byte = 0xff

const paddingCharacters = " \t"

// record is a header or row. encoding/csv cannot parse it, since it discards the exact text.
type record struct {
	text, terminator string
	// blankLines is the text of the records without content that precede this one.
	blankLines string
}

// getSeparator returns the text between two cells.
func getSeparator(delimiter byte) string {
	if delimiter == whitespaceDelimiter {
		return ""
	}
	return string(delimiter)
}

func isLineBreak(character byte) bool { return character == '\n' || character == '\r' }

// findDelimiter returns the index of the first delimiter or line break at or after start, or len(text).
func findDelimiter(text string, start int, delimiter byte) int {
	alternative := delimiter
	if delimiter == whitespaceDelimiter {
		delimiter, alternative = ' ', '\t'
	}
	for start < len(text) && text[start] != delimiter && text[start] != alternative && !isLineBreak(text[start]) {
		start++
	}
	return start
}

// findQuotedEnd returns the index after the quote that closes the one at start, or -1.
func findQuotedEnd(text string, start int) int {
	for start < len(text) && text[start] == '"' {
		length := strings.IndexByte(text[start+1:], '"')
		if length < 0 {
			return -1
		}
		start += length + 2
	}
	return start
}

// measureCell returns the length of the first cell of text. A quote is special only at the start of a cell,
// after any padding.
func measureCell(text string, delimiter byte) (int, error) {
	start := 0
	for start < len(text) && text[start] != delimiter &&
		(text[start] == ' ' || text[start] == '\t' && delimiter == whitespaceDelimiter) {
		start++
	}
	if start == len(text) || text[start] != '"' {
		return findDelimiter(text, start, delimiter), nil
	}
	quotedEnd := findQuotedEnd(text, start)
	end := findDelimiter(text, max(start, quotedEnd), delimiter)
	switch {
	case quotedEnd >= 0 && strings.Trim(text[quotedEnd:end], " ") == "":
		return end, nil
	case delimiter == '\t' || delimiter == whitespaceDelimiter:
		// Most writers of these formats never quote, so the quote is part of the value.
		return findDelimiter(text, start, delimiter), nil
	case quotedEnd < 0 || strings.ContainsAny(text[:quotedEnd], "\r\n"):
		return 0, errors.New("a quoted cell has no closing quote")
	}
	return end, nil
}

// scanRecord appends the exact text of each cell of the first record of text to cells.
func scanRecord(cells []string, text string, delimiter byte) (_ []string, scanned record, rest string, err error) {
	for start := 0; ; {
		length, err := measureCell(text[start:], delimiter)
		if err != nil {
			return nil, scanned, "", err
		}
		end := start + length
		if delimiter != whitespaceDelimiter || strings.Trim(text[start:end], paddingCharacters) != "" {
			cells = append(cells, text[start:end])
		}
		if len(cells) > maxColumnCount {
			return nil, scanned, "", fmt.Errorf("the row has more than %d cells", maxColumnCount)
		}
		if end == len(text) || isLineBreak(text[end]) {
			scanned.text = text[:end]
			_, scanned.terminator, rest = cutLine(text[end:])
			return cells, scanned, rest, nil
		}
		start = end
		if delimiter != whitespaceDelimiter {
			start++
		}
	}
}

// unquoteCell returns the text between the quotes of a cell, if all of it is quoted.
func unquoteCell(text string) (value string, isQuoted bool) {
	trimmed := strings.Trim(text, " ")
	if !strings.HasPrefix(trimmed, `"`) || findQuotedEnd(trimmed, 0) != len(trimmed) {
		return text, false
	}
	return strings.ReplaceAll(trimmed[1:len(trimmed)-1], `""`, `"`), true
}

// decodeCell returns the value of a cell from scanRecord.
func decodeCell(text string, delimiter byte) string {
	if delimiter == whitespaceDelimiter {
		text = strings.TrimLeft(text, paddingCharacters)
	}
	value, _ := unquoteCell(text)
	return value
}

// encodeCell returns the text of a cell, which is quoted only if it has to be.
func encodeCell(value string, delimiter byte) string {
	startsWithQuote := strings.HasPrefix(strings.TrimLeft(value, " "), `"`)
	if !startsWithQuote && findDelimiter(value, 0, delimiter) == len(value) {
		return value
	}
	return `"` + strings.ReplaceAll(value, `"`, `""`) + `"`
}

// decodeName returns the value of a header or key cell, without surrounding white space.
func decodeName(text string) string {
	value, _ := unquoteCell(strings.TrimSpace(text))
	return strings.TrimSpace(value)
}

// measureContent returns the number of cells up to the last one that is not blank.
func measureContent(cells []string) int {
	count := len(cells)
	for count > 0 && decodeName(cells[count-1]) == "" {
		count--
	}
	return count
}

// getCell returns an empty cell past the end of a short row.
func getCell(cells []string, index int) string {
	if index < len(cells) {
		return cells[index]
	}
	return ""
}
