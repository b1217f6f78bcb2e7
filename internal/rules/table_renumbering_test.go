package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// numberedRow is a row whose key is its index.
type numberedRow struct {
	identity int
	cells    [3]int
}

func generateNumberedRows(random *rand.Rand, rowCount, valueCount int) (rows []numberedRow) {
	for index := range rowCount {
		rows = append(rows, numberedRow{index, [3]int{random.IntN(valueCount), random.IntN(valueCount), random.IntN(valueCount)}})
	}
	return rows
}

// mergesWithStatusEdit reports whether side merges with an edit of the status of base[editedIndex].
func mergesWithStatusEdit(base, side []numberedRow, editedIndex int) bool {
	formatRows := func(rows []numberedRow, brokenIndex int) []byte {
		text := []byte("id,a,b,c,broken\n")
		for index, row := range rows {
			text = fmt.Appendf(text, "%d,%d,%d,%d,%t\n", index, row.cells[0], row.cells[1], row.cells[2], index == brokenIndex)
		}
		return text
	}
	_, err := newTableRule("id").Merge(formatRows(base, -1), formatRows(side, -1), formatRows(base, editedIndex))
	return err == nil
}

// renumberRows deletes, inserts, swaps or sorts rows, and then edits editCount cells.
func renumberRows(random *rand.Rand, base []numberedRow, valueCount, editCount int) []numberedRow {
	rows, first, second := slices.Clone(base), random.IntN(len(base)), random.IntN(len(base))
	switch random.IntN(4) {
	case 0:
		rows = slices.Delete(rows, first, first+1)
	case 1:
		rows = slices.Insert(rows, first, numberedRow{-1, generateNumberedRows(random, 1, valueCount)[0].cells})
	case 2:
		rows[first], rows[second] = rows[second], rows[first]
	default:
		slices.SortStableFunc(rows, func(a, b numberedRow) int { return a.cells[0] - b.cells[0] })
	}
	for range editCount {
		rows[random.IntN(len(rows))].cells[random.IntN(3)] = random.IntN(valueCount)
	}
	return rows
}

func TestRenumberingAmongFewValuesNeverMovesAnEdit(t *testing.T) {
	for seed := range uint64(3000) {
		random, valueCount := rand.New(rand.NewPCG(seed, 0)), []int{5, 20, 200}[seed%3]
		base := generateNumberedRows(random, 3+random.IntN(30), valueCount)
		editCount := []int{0, 1, 2}[seed%3] // among fewer values, fewer edits can hide a move
		side, index := renumberRows(random, base, valueCount, editCount), random.IntN(len(base))
		if mergesWithStatusEdit(base, side, index) && side[index].identity != index && side[index].cells != base[index].cells {
			t.Errorf("seed %d: the edit of row %d of %v merged with %v", seed, index, base, side)
		}
	}
}
