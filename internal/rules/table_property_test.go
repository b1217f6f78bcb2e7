package rules

import (
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// trackedTable is a table whose rows and columns keep a numeric identity through any rename or rewrite.
type trackedTable struct {
	rows, columns []int
	// values holds the cells by row and column, in hundredths.
	values map[[2]int]int
	// titlePrefixes holds what precedes the identity in the title of a renamed column.
	titlePrefixes                 map[int]string
	isRewritten, usesDecimalComma bool
}

func (m *trackedTable) fillCells(random *rand.Rand) {
	for _, row := range m.rows {
		for _, column := range m.columns {
			if m.values[[2]int{row, column}] == 0 {
				m.values[[2]int{row, column}] = 5 + 5*random.IntN(1_000_000)
			}
		}
	}
}

func (m trackedTable) editRandomly(random *rand.Rand, side int) trackedTable {
	m.rows, m.columns, m.values = slices.Clone(m.rows), slices.Clone(m.columns), maps.Clone(m.values)
	m.titlePrefixes = map[int]string{}
	for step := range 1 + random.IntN(3) {
		rowIndex, columnIndex := random.IntN(len(m.rows)), random.IntN(len(m.columns))
		switch random.IntN(11) {
		case 0:
			m.rows = slices.Insert(m.rows, rowIndex, 10*side+step)
		case 1:
			m.rows = slices.Delete(m.rows, rowIndex, rowIndex+1)
		case 2:
			m.columns = slices.Insert(m.columns, columnIndex, 10*side+step)
		case 3:
			m.columns = slices.Delete(m.columns, columnIndex, columnIndex+1)
		case 4:
			slices.Reverse(m.rows)
		case 5:
			slices.Reverse(m.columns)
		case 6:
			m.titlePrefixes[m.columns[columnIndex]] = strings.Repeat("x", side)
		case 7:
			m.isRewritten, m.usesDecimalComma = true, random.IntN(3) == 0
		default:
			delete(m.values, [2]int{m.rows[rowIndex], m.columns[columnIndex]})
		}
		m.fillCells(random)
	}
	return m
}

func hasUnshared(from, other []int) bool {
	return slices.ContainsFunc(from, func(identity int) bool { return !slices.Contains(other, identity) })
}

func (m trackedTable) hasReplacedRows(base trackedTable) bool {
	return hasUnshared(base.rows, m.rows) && hasUnshared(m.rows, base.rows)
}

// mayConflictWith reports whether docs/rules.md lets an edit of m conflict with other, although no cell has two
// new values.
func (m trackedTable) mayConflictWith(other, base trackedTable, rule *Rule) bool {
	deletesColumn, addsColumn := hasUnshared(base.columns, m.columns), hasUnshared(m.columns, base.columns)
	return len(m.titlePrefixes) > 0 || m.usesDecimalComma || m.isRewritten && !rule.IsNumeric ||
		deletesColumn && (addsColumn || hasUnshared(other.rows, base.rows)) ||
		addsColumn && hasUnshared(base.rows, other.rows) ||
		rule.KeyColumns == nil && !slices.Equal(m.rows, base.rows)
}

func (m trackedTable) encodeTable() []byte {
	text := "id"
	for _, column := range m.columns {
		text += fmt.Sprintf(",%sc%d", m.titlePrefixes[column], column)
	}
	keyFormat, valueFormat := "\n%03d", ",%.2f"
	if m.isRewritten {
		keyFormat, valueFormat = "\n%d", ",%g"
	}
	for _, row := range m.rows {
		text += fmt.Sprintf(keyFormat, row)
		for _, column := range m.columns {
			text += fmt.Sprintf(valueFormat, float64(m.values[[2]int{row, column}])/100)
		}
	}
	if m.usesDecimalComma {
		text = strings.NewReplacer(",", ";", ".", ",").Replace(text)
	}
	return []byte(text + "\n")
}

// decodeTrackedValues reads the cells that are not empty, as a program in the table's locale would.
func decodeTrackedValues(text string) (map[[2]int]int, error) {
	if strings.Contains(text, ";") {
		text = strings.NewReplacer(";", ",", ",", ".", ".", "").Replace(text)
	}
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil {
		return nil, err
	}
	values := map[[2]int]int{}
	for _, record := range records[1:] {
		row, _ := strconv.Atoi(record[0])
		for index, cell := range record[1:] {
			column, _ := strconv.Atoi(strings.TrimLeft(records[0][index+1], "xc"))
			if values[[2]int{row, column}] != 0 {
				return nil, fmt.Errorf("row %d, column %d appears twice", row, column)
			}
			if number, _ := strconv.ParseFloat(cell, 64); cell != "" {
				values[[2]int{row, column}] = int(number*100 + 0.5)
			}
		}
	}
	return values, nil
}

// mergeTrackedValues merges cells by identity. An absent cell is 0.
func mergeTrackedValues(values versions[map[[2]int]int]) (merged map[[2]int]int, isClean bool) {
	merged = maps.Clone(values[leftIndex])
	maps.Copy(merged, values[rightIndex])
	for cell := range merged {
		base, left, right := values[baseIndex][cell], values[leftIndex][cell], values[rightIndex][cell]
		switch {
		case left == base:
			merged[cell] = right
		case right == base || right == left:
			merged[cell] = left
		default:
			return nil, false
		}
	}
	maps.DeleteFunc(merged, func(_ [2]int, value int) bool { return value == 0 })
	return merged, true
}

func TestRestructuredTablesMergeCorrectlyOrConflict(t *testing.T) {
	const seedCount = 3000
	cleanCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := trackedTable{rows: []int{1, 2, 3, 4, 5}, columns: []int{1, 2, 3, 4}, values: map[[2]int]int{}}
		base.fillCells(random)
		left, right := base.editRandomly(random, leftIndex), base.editRandomly(random, rightIndex)
		texts := mapVersions(versions[trackedTable]{base, left, right}, trackedTable.encodeTable)
		rule := &Rule{Strategy: CSV, KeyColumns: []string{"id"}, IsNumeric: seed%2 == 0}
		// By position, a row that replaces another is an edit of it, which the model cannot express.
		if seed%3 == 0 && !left.hasReplacedRows(base) && !right.hasReplacedRows(base) {
			rule.KeyColumns = nil
		}
		merged, err := rule.Merge(texts[baseIndex], texts[leftIndex], texts[rightIndex])
		expected, isClean := mergeTrackedValues(mapVersions(texts, func(text []byte) map[[2]int]int {
			values, _ := decodeTrackedValues(string(text)) // encodeTable wrote it
			return values
		}))
		if err != nil {
			if isClean && !left.mayConflictWith(right, base, rule) && !right.mayConflictWith(left, base, rule) {
				t.Errorf("seed %d: the independent edits %s conflict: %v", seed, texts, err)
			}
			continue
		}
		cleanCount++
		if actual, err := decodeTrackedValues(string(merged)); err != nil || !isClean || !maps.Equal(actual, expected) {
			t.Errorf("seed %d: %s merged to\n%s%v", seed, texts, merged, err)
		}
	}
	if cleanCount < seedCount*2/5 {
		t.Errorf("only %d of %d merges were clean", cleanCount, seedCount)
	}
}
