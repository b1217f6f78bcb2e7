package rules

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Difference is a cell, field or line that differs between two versions of a value.
type Difference struct {
	// Row and Column locate a cell. Row holds the cells of the key columns.
	Row    []string `json:"row,omitempty"`
	Column string   `json:"column,omitempty"`
	// Field locates a JSON field, as a JSON Pointer. It is nil for a cell or a line.
	Field *string `json:"field,omitempty"`
	// Old and New are nil where the version lacks the cell, field or line. For a field they are JSON.
	Old *string `json:"old"`
	New *string `json:"new"`
}

// FindForComparison is Find, but falls back on the extension of key: .json, .csv or .tsv. A table
// is then keyed by its first column. The fallback is never used to merge.
func (s Set) FindForComparison(key string) *Rule {
	if rule := s.Find(key); rule != nil {
		return rule
	}
	switch strings.ToLower(path.Ext(key)) {
	case ".json":
		return &Rule{Strategy: JSON}
	case ".csv":
		return &Rule{Strategy: CSV}
	case ".tsv":
		return &Rule{Strategy: TSV, Delimiter: '\t'}
	}
	return nil
}

// Compare returns the differences in content between two versions. It ignores order and formatting.
// An error says why a version cannot be read under r.
func (r *Rule) Compare(oldData, newData []byte) ([]Difference, error) {
	texts, _, err := decodeVersions(nil, oldData, newData)
	if err != nil {
		return nil, err
	}
	switch oldText, newText := texts[leftIndex], texts[rightIndex]; r.Strategy {
	case JSON:
		return compareParsed(oldText, newText, parseJSON, func(oldValue, newValue *jsonValue) ([]Difference, error) {
			return appendFieldDifferences(nil, "", oldValue, newValue), nil
		})
	case CSV, TSV:
		return compareParsed(oldText, newText, r.parseTable, compareTables)
	default:
		return compareParsed(oldText, newText, parseLines, compareLines)
	}
}

func compareParsed[T any](oldText, newText string, parse func(string) (T, error), compare func(T, T) ([]Difference, error)) ([]Difference, error) {
	oldParsed, oldErr := parse(oldText)
	newParsed, newErr := parse(newText)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	return compare(oldParsed, newParsed)
}

func listAllNames[T any](oldSequence, newSequence *sequence[T]) []string {
	return mergeOrder(versions[*sequence[T]]{oldSequence, oldSequence, newSequence})
}

func compareLines(oldLines, newLines *sequence[textLine]) (differences []Difference, _ error) {
	for _, name := range listAllNames(oldLines, newLines) {
		if oldLine, newLine := oldLines.elements[name], newLines.elements[name]; oldLine == nil {
			differences = append(differences, Difference{New: &newLine.text})
		} else if newLine == nil {
			differences = append(differences, Difference{Old: &oldLine.text})
		}
	}
	return differences, nil
}

func appendFieldDifferences(differences []Difference, pointer jsontext.Pointer, oldValue, newValue *jsonValue) []Difference {
	if oldValue.getText() == newValue.getText() {
		return differences
	}
	if oldValue.isObject() && newValue.isObject() {
		for _, name := range listAllNames(oldValue.members, newValue.members) {
			differences = appendFieldDifferences(differences, pointer.AppendToken(name), oldValue.members.elements[name], newValue.members.elements[name])
		}
		return differences
	}
	oldText, newText := oldValue.getCanonicalText(), newValue.getCanonicalText()
	if oldText == newText {
		return differences
	}
	return append(differences, Difference{
		Field: new(string(pointer)), Old: cell{oldText, oldValue != nil}.getPointer(), New: cell{newText, newValue != nil}.getPointer(),
	})
}

func (c cell) getPointer() *string {
	if !c.isPresent {
		return nil
	}
	return &c.value
}

func compareTables(oldTable, newTable *table) (differences []Difference, _ error) {
	if err := checkCellCount(oldTable, newTable); err != nil {
		return nil, err
	}
	columnNames := listAllNames(&oldTable.columns, &newTable.columns)
	hasSameLayout := oldTable.delimiter == newTable.delimiter && slices.Equal(oldTable.columns.names, newTable.columns.names)
	for _, key := range listAllNames(&oldTable.rows, &newTable.rows) {
		if oldRow, newRow := oldTable.rows.elements[key], newTable.rows.elements[key]; hasSameLayout && oldRow != nil && newRow != nil && oldRow.text == newRow.text {
			continue
		}
		oldCells, newCells := oldTable.decodeRow(key, columnNames), newTable.decodeRow(key, columnNames)
		for index, name := range columnNames {
			if oldCells[index] != newCells[index] {
				differences = append(differences, Difference{
					Row: strings.Split(key, rowKeySeparator), Column: name, Old: oldCells[index].getPointer(), New: newCells[index].getPointer(),
				})
			}
		}
		if len(differences) > maxElementCount {
			return nil, fmt.Errorf("more than %d cells differ", maxElementCount)
		}
	}
	return differences, nil
}

func (t *table) decodeRow(key string, columnNames []string) []cell {
	cells := make([]cell, len(columnNames))
	if row := t.rows.elements[key]; row != nil {
		texts := t.splitCells(row)
		for index, name := range columnNames {
			if column := t.columns.elements[name]; column != nil {
				cells[index] = cell{decodeCell(getCell(texts, column.index)), true}
			}
		}
	}
	return cells
}
