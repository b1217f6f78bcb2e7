package rules

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Element is a cell of a table, a JSON field that has no fields itself, or a line of any other text.
type Element struct {
	Location
	Value string
}

// ElementMatch relates an element to an older version. OldIndex is its index in VisitElements of that version, or -1.
type ElementMatch struct {
	OldIndex int32
	IsEqual  bool
}

// VisitElements visits the elements of data in their order. An empty value has none. An error says why r cannot read data.
func (r *Rule) VisitElements(data []byte, visit func(Element)) error {
	text, _, err := decodeText(data)
	if err != nil || text == "" {
		return err
	}
	switch {
	case r.IsTable():
		parsed, err := r.parseLoneTable(text)
		if err != nil {
			return err
		}
		for _, rowName := range parsed.rows.names {
			cells, location := parsed.splitCells(parsed.rows.elements[rowName]), r.locateCell(rowName, "")
			for _, location.Column = range parsed.columns.names {
				visit(Element{location, parsed.getValue(cells, parsed.columns.elements[location.Column]).text})
			}
		}
	case r.Strategy == JSON:
		err = visitLeaves(text, func(pointer string, leaf *jsonValue) {
			visit(Element{Location{Field: &pointer}, formatJSON(leaf.text)})
		})
	default:
		lines, err := parseLines(text)
		if err != nil {
			return err
		}
		for index, line := range lines.texts {
			visit(Element{Location{Lines: []int{index + 1, index + 1}}, line})
		}
	}
	return err
}

// ListLineEnds returns the offset in data after each line that VisitElements visits under a rule for text. It returns nil if data is
// unreadable, or is UTF-16.
func ListLineEnds(data []byte) (ends []int) {
	text, mark, err := decodeText(data)
	if err != nil || mark == markUTF16LE || mark == markUTF16BE {
		return nil
	}
	for text != "" {
		if len(ends) == maxElementCount {
			return nil
		}
		_, _, text = cutLine(text)
		ends = append(ends, len(data)-len(text))
	}
	return ends
}

func (r *Rule) parseLoneTable(text string) (*table, error) {
	tables, err := r.parseTables(text)
	if err != nil {
		return nil, err
	}
	return tables[0], nil
}

// visitLeaves visits the values of the JSON document text that have no members. An empty text has none.
func visitLeaves(text string, visit func(pointer string, leaf *jsonValue)) error {
	documents, err := parseDocuments(text)
	var visitValue func(jsontext.Pointer, *jsonValue)
	visitValue = func(pointer jsontext.Pointer, parent *jsonValue) {
		if !parent.isObject() || len(parent.members.names) == 0 {
			visit(string(pointer), parent)
			return
		}
		for _, name := range parent.members.names {
			visitValue(appendName(pointer, name), parent.members.elements[name])
		}
	}
	if err == nil && text != "" {
		visitValue("", documents[baseIndex])
	}
	return err
}

// MatchElements returns a match for each element of newData. It matches rows and compares values as Compare does.
func (r *Rule) MatchElements(oldData, newData []byte) (matches []ElementMatch, _ error) {
	oldText, newText, err := decodePair(oldData, newData)
	if err != nil || newText == "" {
		return nil, err
	}
	switch {
	case r.IsTable():
		return r.matchCells(oldText, newText)
	case r.Strategy == JSON:
		var oldLeaves []*jsonValue
		numbers := map[string]int{}
		oldErr := visitLeaves(oldText, func(pointer string, leaf *jsonValue) {
			oldLeaves = append(oldLeaves, leaf)
			numbers[pointer] = len(oldLeaves)
		})
		err = visitLeaves(newText, func(pointer string, leaf *jsonValue) {
			index := numbers[pointer] - 1
			matches = append(matches, ElementMatch{int32(index), index >= 0 && r.isSameJSON(oldLeaves[index], leaf)})
		})
		return matches, cmp.Or(oldErr, err)
	}
	return r.matchLines(oldText, newText)
}

func (r *Rule) matchLines(oldText, newText string) (matches []ElementMatch, _ error) {
	oldLines, newLines, err := parsePair(oldText, newText, parseLines)
	if err != nil {
		return nil, err
	}
	// A diff could take an earlier, equal line for an appended one.
	isAppend := hasPrefix(newLines.texts, oldLines.texts)
	if oldCount := len(oldLines.texts); isAppend {
		newLines.hunks = []hunk{{oldCount, oldCount, oldCount, len(newLines.texts)}}
	} else if newLines.hunks, err = diffSequences(oldLines.texts, newLines.texts); err != nil {
		return nil, err
	}
	matches = slices.Repeat([]ElementMatch{{OldIndex: -1}}, len(newLines.texts))
	for _, equal := range listMatches(newLines.hunks, len(oldLines.texts), len(newLines.texts)) {
		for offset := range equal.getNewCount() {
			matches[equal.newStart+offset] = ElementMatch{int32(equal.oldStart + offset), true}
		}
	}
	if !isAppend {
		r.matchUniqueRecords(oldLines, newLines, matches)
	}
	return matches, nil
}

func (r *Rule) matchCells(oldText, newText string) ([]ElementMatch, error) {
	pair, err := r.parseTablePair(oldText, newText)
	if err != nil {
		return nil, err
	}
	base, side, hasSameLayout := pair.base, pair.side, pair.hasSameLayout()
	rowIndexes, columnIndexes := findIndexes(base.rows.names, side.rows.names), findIndexes(base.columns.names, side.columns.names)
	matches := make([]ElementMatch, 0, len(rowIndexes)*len(columnIndexes))
	for row, rowName := range side.rows.names {
		baseRow, sideRow := base.rows.elements[rowName], side.rows.elements[rowName]
		var baseCells, sideCells []string
		if !hasSameLayout || baseRow.getContent() != sideRow.getContent() {
			baseCells, sideCells = base.splitCells(baseRow), side.splitCells(sideRow)
		}
		for column, name := range side.columns.names {
			match := ElementMatch{OldIndex: -1}
			if rowIndexes[row] >= 0 && columnIndexes[column] >= 0 {
				match.OldIndex = int32(rowIndexes[row]*len(base.columns.names) + columnIndexes[column])
				match.IsEqual = sideCells == nil ||
					r.getComparable(base.getValue(baseCells, base.columns.elements[name])) == r.getComparable(side.getValue(sideCells, side.columns.elements[name]))
			}
			matches = append(matches, match)
		}
	}
	return matches, nil
}

// findIndexes returns the index of each of names in oldNames, or -1.
func findIndexes(oldNames, names []string) []int {
	numbers := make(map[string]int, len(oldNames))
	for index, name := range oldNames {
		numbers[name] = index + 1
	}
	return mapSlice(names, func(name string) int { return numbers[name] - 1 })
}

// FindElement returns the cell or JSON field at location, or nil. identity is equal for two values that r compares as equal, and
// is empty only for nil. The results keep no reference to data.
func (r *Rule) FindElement(data []byte, location Location) (value *string, identity string, _ error) {
	text, _, err := decodeText(data)
	if err != nil || text == "" {
		return nil, "", err
	}
	if location.Field != nil {
		documents, err := parseDocuments(text)
		if err != nil {
			return nil, "", err
		} else if field, _ := documents[baseIndex].findField(*location.Field); field != nil {
			return new(strings.Clone(formatJSON(field.text))), strings.Clone(field.getCanonicalText(r.IsNumeric)), nil
		}
		return nil, "", nil
	}
	parsed, err := r.parseLoneTable(text)
	if err != nil {
		return nil, "", err
	}
	row := parsed.rows.elements[r.getRowName(location)]
	for index := 0; row == nil && r.IsNumeric && index < len(parsed.rows.names); index++ {
		if name := parsed.rows.names[index]; r.IsSameRow(r.locateCell(name, ""), location) {
			row = parsed.rows.elements[name]
		}
	}
	cell := parsed.getValue(parsed.splitCells(row), parsed.columns.elements[location.Column])
	if !cell.isPresent {
		return nil, "", nil
	}
	return new(strings.Clone(cell.text)), "=" + r.getComparable(cell).text, nil
}

// IsSameRow reports whether two locations name one row.
func (r *Rule) IsSameRow(first, second Location) bool {
	return max(first.Occurrence, 1) == max(second.Occurrence, 1) && slices.EqualFunc(first.Row, second.Row, func(a, b string) bool {
		return a == b || r.IsNumeric && normalizeCell(a) == normalizeCell(b)
	})
}
