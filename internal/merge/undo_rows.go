package merge

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strconv"

	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
)

// The name of a positional row is its index, which any insertion or deletion above it changes. So KeepsEdit cannot tell whose edit
// a row has. This file identifies such rows by their cells instead.

// HasWrongRows reports whether key is a table with positional rows to which inverse applies cleanly, but with a wrong result: a row
// that only changes have added or removed has another count than before the last of them. If otherChanges share another row with
// changes, the total must be wrong too. It reads otherChanges only if such a count differs. The arguments are those of KeepsEdit.
func (i *Inverter) HasWrongRows(ctx context.Context, key string, inverse tree.Change, changes []tree.Change, otherChanges iter.Seq2[tree.Change, error]) (bool, error) {
	if rule := i.set.Find(key); rule == nil || !rule.IsTable() || len(rule.KeyColumns) > 0 {
		return false, nil
	}
	entry := newChangedKey(key, changes)
	original, result, isClean, err := i.previewInverse(ctx, entry, inverse)
	if !isClean {
		return false, err
	}
	differences, unexplainedCount := countRowChanges(entry.rule, original, result)
	reader, isUnexplained := i.merger.newCellMerger(entry), map[string]bool{}
	isEdited, hasSharedRow := map[string]bool{}, false
	for index := 0; index < len(changes) && len(differences) > 0; index++ {
		before, after, err := reader.readChange(ctx, entry.changes[index])
		if err != nil {
			return false, err
		}
		edited, _ := countRowChanges(entry.rule, before, after)
		for row := range edited {
			if isEdited[row] = true; differences[row] != 0 {
				isUnexplained[row] = true
			}
		}
	}
	if len(isUnexplained) == 0 {
		return false, nil
	}
	for other, err := range otherChanges {
		if err != nil {
			return false, err
		}
		otherEntry := newChangedKey(key, []tree.Change{other})
		if isReadable, err := i.loadRuleInputs(ctx, otherEntry); !isReadable || other.New.IsZero() {
			return false, err
		}
		before, after, err := i.merger.newCellMerger(otherEntry).readChange(ctx, otherEntry.changes[0])
		edited, addedCount := countRowChanges(entry.rule, before, after)
		for row := range edited {
			delete(isUnexplained, row)
			hasSharedRow = hasSharedRow || isEdited[row]
		}
		if err != nil || edited == nil || len(isUnexplained) == 0 {
			return false, err
		}
		unexplainedCount -= addedCount
	}
	// Undoing one cell of a row that both have edited gives a row that no version has. Only the total is predictable then.
	return !hasSharedRow || unexplainedCount != 0, nil
}

// countRowChanges maps the cells of each row to its count in after minus that in before, unless that is 0. addedCount is the sum.
// changes is nil if rule cannot read a version.
func countRowChanges(rule *rules.Rule, before, after []byte) (changes map[string]int, addedCount int) {
	changes = map[string]int{}
	for index, content := range [][]byte{before, after} {
		var row []string
		var cells []byte
		endRow := func() {
			if sign := 2*index - 1; len(cells) > 0 {
				changes[string(cells)] += sign
				addedCount += sign
			}
		}
		err := rule.VisitElements(content, func(cell rules.Element) {
			if !slices.Equal(cell.Row, row) {
				endRow()
				row, cells = cell.Row, cells[:0]
			}
			cells = strconv.AppendQuote(cells, cell.Value)
		})
		if err != nil {
			return nil, 0
		}
		endRow()
	}
	maps.DeleteFunc(changes, func(_ string, change int) bool { return change == 0 })
	return changes, addedCount
}
