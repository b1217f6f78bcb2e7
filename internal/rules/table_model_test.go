package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// modelRow is a row with an identity that its text does not show. cells[0] is its key, which no edit changes.
type modelRow struct {
	identity int
	cells    [3]int
}

func (r modelRow) formatText() string {
	return fmt.Sprintf("k%d,%d,%d\n", r.cells[0], r.cells[1], r.cells[2])
}

func (r modelRow) String() string {
	return fmt.Sprintf("%d:%d,%d,%d", r.identity, r.cells[0], r.cells[1], r.cells[2])
}

func formatModelRows(rows []modelRow) string {
	return "key,a,b\n" + strings.Join(mapSlice(rows, modelRow.formatText), "")
}

func findModelRow(rows []modelRow, identity int) int {
	return slices.IndexFunc(rows, func(row modelRow) bool { return row.identity == identity })
}

// tableModel is a base and some heads that have inserted, deleted and edited its rows.
type tableModel struct {
	rule  *Rule
	base  []modelRow
	heads [][]modelRow
}

func generateTableModel(seed uint64) tableModel {
	random := rand.New(rand.NewPCG(seed, 0))
	model, keyCount := tableModel{rule: newTableRule()}, 1
	if seed%2 == 1 {
		model.rule, keyCount = newTableRule("key"), 2
	}
	valueCount, identity := []int{2, 5, 1000}[seed/2%3], 0
	generateRow := func() modelRow {
		identity++
		return modelRow{identity, [3]int{random.IntN(keyCount), random.IntN(valueCount), random.IntN(valueCount)}}
	}
	for range 4 + random.IntN(10) {
		model.base = append(model.base, generateRow())
	}
	for position, index := range random.Perm(len(model.base))[:4] {
		model.base[index].cells[0] = position % keyCount // so that no key is unique
	}
	for range 2 + seed/6%3 {
		rows := slices.Clone(model.base)
		for range 1 + random.IntN(2) {
			switch index := random.IntN(len(rows)); random.IntN(4) {
			case 0:
				rows = slices.Delete(rows, index, index+1)
			case 1:
				rows = slices.Insert(rows, index+random.IntN(2), generateRow())
			default:
				rows[index].cells[1+random.IntN(2)] = random.IntN(valueCount)
			}
		}
		model.heads = append(model.heads, rows)
	}
	return model
}

// mergeByIdentity returns the rows of the right merge in any order, or false if that is a conflict.
func (m tableModel) mergeByIdentity() (merged []modelRow, isClean bool) {
	for _, original := range m.base {
		row, isDeleted := original, false
		for _, head := range m.heads {
			index := findModelRow(head, row.identity)
			isDeleted = isDeleted || index < 0
			for column := 0; index >= 0 && column < len(row.cells); column++ {
				cell, isClean := selectVersion(versions[int]{original.cells[column], row.cells[column], head[index].cells[column]})
				if !isClean {
					return nil, false
				}
				if cell == rightIndex {
					row.cells[column] = head[index].cells[column]
				}
			}
		}
		if !isDeleted {
			merged = append(merged, row)
		} else if row != original {
			return nil, false
		}
	}
	for _, row := range slices.Concat(m.heads...) {
		if findModelRow(m.base, row.identity) < 0 {
			merged = append(merged, row)
		}
	}
	return merged, true
}

// isOrderOf reports whether text has the pending rows, in an order that keeps that of every head. Equal rows that
// heads inserted at one position may appear once.
func (m tableModel) isOrderOf(text string, pending []modelRow, previous modelRow) bool {
	for index, row := range pending {
		isBlocked := slices.ContainsFunc(m.heads, func(head []modelRow) bool {
			earlier := head[:max(0, findModelRow(head, row.identity))]
			return slices.ContainsFunc(earlier, func(other modelRow) bool { return findModelRow(pending, other.identity) >= 0 })
		})
		if isBlocked {
			continue
		}
		others := slices.Delete(slices.Clone(pending), index, index+1)
		if rest, isNext := strings.CutPrefix(text, row.formatText()); isNext && m.isOrderOf(rest, others, row) {
			return true
		}
		isCommonInsertion := row.cells == previous.cells && min(row.identity, previous.identity) > len(m.base)
		if isCommonInsertion && m.isOrderOf(text, others, previous) {
			return true
		}
	}
	return text == "" && len(pending) == 0
}

// hasShorterHistory reports whether fewer insertions, deletions and edits of rows than a head made give the same table.
func (m tableModel) hasShorterHistory() bool {
	return slices.ContainsFunc(m.heads, func(head []modelRow) bool {
		changeCount := len(m.base)
		for _, row := range head {
			if index := findModelRow(m.base, row.identity); index < 0 {
				changeCount++
			} else if m.base[index] == row {
				changeCount--
			}
		}
		return canTransformRows(m.base, head, changeCount-1)
	})
}

// canTransformRows reports, by exhaustive search, whether at most changeCount changes turn base into head.
func canTransformRows(base, head []modelRow, changeCount int) bool {
	if changeCount < 0 || len(base) == 0 || len(head) == 0 {
		return len(base)+len(head) <= changeCount
	}
	if base[0].cells == head[0].cells {
		return canTransformRows(base[1:], head[1:], changeCount)
	}
	return canTransformRows(base[1:], head, changeCount-1) || canTransformRows(base, head[1:], changeCount-1) ||
		base[0].cells[0] == head[0].cells[0] && canTransformRows(base[1:], head[1:], changeCount-1)
}

// A merge sees only the tables, so it is judged by a history only if no shorter one gives the same tables.
func TestRowsWithoutUniqueKeysKeepTheirIdentity(t *testing.T) {
	cleanCount, mergeCount := 0, 0
	for seed := range uint64(4000) {
		model := generateTableModel(seed)
		if model.hasShorterHistory() {
			continue
		}
		expected, isClean := model.mergeByIdentity()
		base, heads := formatModelRows(model.base), mapSlice(model.heads, formatModelRows)
		for range heads {
			heads, mergeCount = append(heads[1:], heads[0]), mergeCount+1
			outcome, err := mergeTexts(model.rule, base, heads, Resolution{})
			if err != nil {
				t.Fatal(err)
			}
			if outcome.ConflictCount > 0 {
				continue
			}
			cleanCount++
			if !isClean || !model.isOrderOf(strings.TrimPrefix(string(outcome.Value), formatModelRows(nil)), expected, modelRow{}) {
				t.Errorf("seed %d: %v and %v merged to %q", seed, model.base, model.heads, outcome.Value)
				break
			}
		}
	}
	if 5*cleanCount < 2*mergeCount {
		t.Errorf("only %d of %d merges were clean", cleanCount, mergeCount)
	}
}
