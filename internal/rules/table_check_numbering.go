package rules

import (
	"fmt"
	"slices"
)

// checkRenumberedRows applies to a side that has the base's keys in the base's positions, as after a renumbering. It
// refuses a row that other edited or deleted, if a shorter edit script than that by key gives the row another key.
// A key column without a name is a row index, so there an equally short script counts too.
func (p *tablePair) checkRenumberedRows(other *tablePair) error {
	baseNames, sideNames := p.base.rows.names, p.side.rows.names
	sharedCount := min(len(baseNames), len(sideNames))
	// Rows that are numbered downwards keep their keys' positions from the end.
	isDescending := !slices.Equal(baseNames[:sharedCount], sideNames[:sharedCount])
	if isDescending {
		baseNames, sideNames = slices.Clone(baseNames), slices.Clone(sideNames)
		slices.Reverse(baseNames)
		slices.Reverse(sideNames)
	}
	if len(p.base.keyIndexes) == 0 || p.isCombined || p.hasRepeatedKeys() || sharedCount == 0 ||
		!slices.Equal(baseNames[:sharedCount], sideNames[:sharedCount]) {
		return nil
	}
	isIndex := slices.Equal(p.side.rule.KeyColumns, []string{""})
	// Among equally many rows, any other script has at least an insertion and a deletion.
	isShortest := len(p.getChangedRows()) == 0 || len(baseNames) == len(sideNames) && len(p.getChangedRows()) <= 2
	if isShortest && !isIndex || len(other.getChangedRows()) == 0 {
		return nil
	}
	base, side := p.readAlignedRows(func(string) string { return "" })
	if isDescending {
		slices.Reverse(base)
		slices.Reverse(side)
	}
	hunks := diffByIndex(base, side)
	matches, cost := alignRows(base, side, hunks)
	if cost == countEditedRows(hunks) && !isIndex {
		return nil
	}
	isInBothSides := p.newCommonRowTest(other)
	for index, name := range baseNames {
		isConfirmed := matches[index] == index || matches[index] == absentIndex && index >= sharedCount
		if !isConfirmed && other.isRowEditedOrDeleted(name) && (index >= sharedCount || !isInBothSides(name)) {
			return fmt.Errorf("one side may have renamed or renumbered rows, and the other changed or deleted row %.80q", formatRowKey(name))
		}
	}
	return nil
}
