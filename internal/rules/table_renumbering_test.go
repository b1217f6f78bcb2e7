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

// isShortestByKey reports whether edits of the rows under their keys, with deletions or additions at the end, explain
// side in no more changes than renumberRows can make, or than any other script.
func isShortestByKey(base, side []numberedRow) bool {
	const maxChangeCount = 4
	convertRow := func(row numberedRow) modelRow {
		return modelRow{cells: [3]int{0, row.cells[0], 1000*row.cells[1] + row.cells[2]}}
	}
	baseRows, sideRows := mapSlice(base, convertRow), mapSlice(side, convertRow)
	return !canTransformRows(baseRows, sideRows, min(maxChangeCount, countEditedRows(diffByIndex(baseRows, sideRows))-1))
}

// Equal rows, and edits among few values, can hide a move. That is accepted only if no shorter script shows it; see
// TestRenumberedEqualRowKeepsItsEdit.
func TestRenumberingAmongFewValuesNeverMovesAnEdit(t *testing.T) {
	for seed := range uint64(6000) {
		random, valueCount := rand.New(rand.NewPCG(seed, 0)), []int{5, 20, 200}[seed%3]
		base := generateNumberedRows(random, 3+random.IntN(30), valueCount)
		editCount := []int{0, 1, 2, 2, 1, 2}[seed%3+seed/3000*3]
		side, index := renumberRows(random, base, valueCount, editCount), random.IntN(len(base))
		if !mergesWithStatusEdit(base, side, index) || side[index].identity == index {
			continue
		}
		mayHideMove := side[index].cells == base[index].cells || valueCount == 5 && editCount > 0
		if !mayHideMove || !isShortestByKey(base, side) {
			t.Errorf("seed %d: the edit of row %d of %v merged with %v", seed, index, base, side)
		}
	}
}

// Without further edits, a deletion among equal rows never gives an edit to another row. Nor does an insertion, unless it gives
// the same table as an appended row; see TestRowInsertedAmongEqualRowsKeepsTheirEdits.
func TestShiftOfEqualRowsNeverMovesAnEdit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 1))
		base := generateNumberedRows(random, 2+random.IntN(12), 1+int(seed%2))
		side, index := renumberRows(random, base, 1+int(seed%2), 0), random.IntN(len(base))
		isAppend := len(side) > len(base) && slices.EqualFunc(base, side[:len(base)], func(a, b numberedRow) bool { return a.cells == b.cells })
		if len(side) != len(base) && !isAppend && mergesWithStatusEdit(base, side, index) && side[index].identity != index {
			t.Errorf("seed %d: the edit of row %d of %v merged with %v", seed, index, base, side)
		}
	}
}

func TestShorterRenumberingConflicts(t *testing.T) {
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"moved row edited", "id,a,b,c,s\n0,4,4,0,ok\n1,4,4,0,ok\n2,4,4,3,ok\n", "id,a,b,c,s\n0,4,4,4,ok\n1,4,4,3,ok\n",
			"id,a,b,c,s\n0,4,4,0,bad\n1,4,4,0,ok\n2,4,4,3,ok\n", "conflict: renumbered"},
		{"equal row in a shifted range", "id,v,s\n0,a,ok\n1,b,ok\n2,b,ok\n3,c,ok\n", "id,v,s\n0,b,ok\n1,b,ok\n2,c,ok\n",
			"id,v,s\n0,a,ok\n1,b,bad\n2,b,ok\n3,c,ok\n", "conflict: renumbered"},
		{"equal row appended", "id,v\n0,a\n1,a\n", "id,v\n0,a\n1,a\n2,a\n", "id,v\n0,x\n1,a\n", "id,v\n0,x\n1,a\n2,a\n"},
		{"row edited, and an equal row appended", "id,v\n0,5\n1,0\n2,0\n", "id,v\n0,6\n1,0\n2,0\n3,0\n",
			"id,v\n0,5\n1,7\n2,0\n", "id,v\n0,6\n1,7\n2,0\n3,0\n"},
		{"two rows edited around equal rows", "id,v\n0,5\n1,0\n2,0\n3,0\n", "id,v\n0,0\n1,0\n2,0\n3,6\n",
			"id,v\n0,5\n1,7\n2,0\n3,0\n", "id,v\n0,0\n1,7\n2,0\n3,6\n"},
		{"other row appended", "id,v\n0,a\n1,a\n", "id,v\n0,a\n1,a\n2,b\n", "id,v\n0,x\n1,a\n", "id,v\n0,x\n1,a\n2,b\n"},
		{"last row edited, and another appended", "id,v,s\n0,a,ok\n", "id,v,s\n0,b,ok\n1,c,ok\n", "id,v,s\n0,a,bad\n", "id,v,s\n0,b,bad\n1,c,ok\n"},
	})
	runMergeCases(t, newTableRule(""), []mergeCase{
		{"one of two equal rows deleted", ",v\n0,a\n1,a\n", ",v\n0,a\n", ",v\n0,x\n1,a\n", "conflict: renumbered"},
		{"other row appended", ",v\n0,a\n1,a\n", ",v\n0,a\n1,a\n2,b\n", ",v\n0,x\n1,a\n", ",v\n0,x\n1,a\n2,b\n"},
	})
}
