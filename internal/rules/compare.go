package rules

import (
	"cmp"
	"fmt"
	"path"
	"strings"
)

// Difference is a cell, field or line that differs between two versions of a value.
type Difference struct {
	// Row and Column locate a cell. Row holds the cells of the key columns, or the row's number. Without Row,
	// Old and New are the names of a column: a key column with a new title, or one that a table without rows gained
	// or lost. Any other renamed column is deleted and added.
	Row    []string `json:"row,omitempty"`
	Column string   `json:"column,omitempty"`
	// Occurrence is 2 for the second row with the same key, and so on. It is 0 for the first.
	Occurrence int `json:"occurrence,omitempty"`
	// Field locates a JSON field, as a JSON Pointer. It is nil for a cell or a line.
	Field *string `json:"field,omitempty"`
	// Old and New are nil where the version lacks the cell, field or line. For a field they are JSON.
	Old *string `json:"old"`
	New *string `json:"new"`
}

// FindForComparison returns the rule of key. Without one, the extension .json, .csv or .tsv selects a fallback, which
// keys a table by its first column. The fallback is never used to merge.
func (s Set) FindForComparison(key string) *Rule {
	if rule := s.Find(key); rule != nil {
		return rule
	}
	switch strings.ToLower(path.Ext(key)) {
	case ".json":
		return &Rule{Strategy: JSON}
	case ".csv":
		return &Rule{Strategy: CSV, KeyColumns: []string{"1"}, HasKeyNumbers: true}
	case ".tsv":
		return &Rule{Strategy: TSV, Delimiter: '\t', KeyColumns: []string{"1"}, HasKeyNumbers: true}
	}
	return nil
}

// Compare returns the differences in content between two versions. It ignores formatting, and the order of
// rows, columns and fields. An error says why a version cannot be read under r.
func (r *Rule) Compare(oldData, newData []byte) ([]Difference, error) {
	oldText, newText, err := decodePair(oldData, newData)
	if err != nil {
		return nil, err
	}
	switch r.Strategy {
	case JSON:
		return r.compareJSON(oldText, newText)
	case CSV, TSV:
		return r.compareTables(oldText, newText)
	default:
		return compareLines(oldText, newText)
	}
}

// FindEditedElements maps a name for each cell, field, record or setting that differs between two versions to its old
// content, which is empty only if it was absent. The result is nil only if r cannot read a version.
func (r *Rule) FindEditedElements(oldData, newData []byte) map[string]string {
	elements := map[string]string{}
	if r.IsText() {
		changes, err := r.countRecordChanges(oldData, newData)
		if err != nil {
			return nil
		}
		for record, change := range changes {
			name := strings.Clone(cmp.Or(record.name, record.text)) // a substring would keep the value in memory
			if change < 0 {
				elements[name] = "=" + record.text
			} else if elements[name] == "" {
				elements[name] = ""
			}
		}
		return elements
	}
	differences, err := r.Compare(oldData, newData)
	if err != nil {
		return nil
	}
	for _, difference := range differences {
		row := difference.Row
		if r.IsNumeric {
			row = mapSlice(row, getFingerprint)
		}
		name := fmt.Sprintf("%q %d %q %s", row, difference.Occurrence, difference.Column, newContent(difference.Field).text)
		if elements[name] = ""; difference.Old != nil {
			elements[name] = "=" + *difference.Old
		}
	}
	return elements
}

// AreEqualContents reports whether two contents that FindEditedElements has returned differ at most in the spelling of a number. r may be nil.
func (r *Rule) AreEqualContents(first, second string) bool {
	return first == second || r != nil && r.IsNumeric && first != "" && second != "" && normalizeCell(first[1:]) == normalizeCell(second[1:])
}
