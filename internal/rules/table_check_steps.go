package rules

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// This file verifies the later steps of a merge of more than two heads. Each step matches the merge of the earlier
// heads against a base again, and there one head's deletion beside another's insertion looks like an edit.

// stepHistory is what the earlier steps of a pass know about the rows of their result.
type stepHistory struct {
	// resultSide is the side of the current step that holds that result.
	resultSide int
	stepCount  int
	baseText   string
	// rowNames holds the name that each row of the result had in the head that supplied it.
	rowNames []string
	// isUnconfirmed is the union of rowVerification.isUnconfirmed over the steps.
	isUnconfirmed map[string]bool
	// isUntracked is set if rowNames does not apply, because the steps have different bases.
	isUntracked bool
	// hasShiftedRows is set once a side of any step has tablePair.hasShiftedRows.
	hasShiftedRows bool
}

// checkEarlierSteps refuses a step that changes or resolves a row without a unique key, if its matching contradicts
// that of the earlier steps, or cannot be compared with it. Otherwise it adds the step to the history.
func (m *tableMerger) checkEarlierSteps(baseText string) error {
	history, isUnconfirmed := m.resolver.history, map[string]bool{}
	for _, pair := range m.pairs[leftIndex:] {
		verified, _ := pair.getVerification() // checkUniqueMatches has returned any error
		maps.Copy(isUnconfirmed, verified.isUnconfirmed)
		history.hasShiftedRows = history.hasShiftedRows || pair.hasShiftedRows
	}
	if history.stepCount > 0 {
		result := m.pairs[history.resultSide]
		history.isUntracked = history.isUntracked || baseText != history.baseText ||
			len(history.rowNames) != len(result.side.rows.names)
		if history.hasShiftedRows || len(history.isUnconfirmed)+len(isUnconfirmed) > 0 {
			if err := m.checkUncertainRows(m.listUncertainRows(history), history.resultSide); err != nil {
				return err
			}
			if err := m.trackWrittenRows(history); err != nil {
				return err
			}
		}
	}
	maps.Copy(isUnconfirmed, history.isUnconfirmed)
	history.stepCount++
	history.baseText, history.rowNames, history.isUnconfirmed = baseText, m.writtenNames, isUnconfirmed
	m.resolver.history = history
	return nil
}

// trackWrittenRows gives the written rows of the earlier steps their names in history.rowNames. If this step named
// them differently, the result must keep both their order and that of the head's rows.
func (m *tableMerger) trackWrittenRows(history stepHistory) error {
	resultNames := m.tables[history.resultSide].rows.names
	if history.isUntracked || slices.Equal(resultNames, history.rowNames) {
		return nil
	}
	trackedNames := make(map[string]string, len(resultNames))
	for index, name := range resultNames {
		trackedNames[name] = history.rowNames[index]
	}
	for index, name := range m.writtenNames {
		if trackedName, isTracked := trackedNames[name]; isTracked {
			m.writtenNames[index] = trackedName
		}
	}
	written := newRowSequence(m.writtenNames)
	if !keepsOrder(written, newRowSequence(history.rowNames)) || !keepsOrder(written, &m.tables[getOtherSide(history.resultSide)].rows) {
		return errors.New("several branches inserted, deleted or moved rows that have no unique key, so their order is unknown")
	}
	return nil
}

func newRowSequence(names []string) *sequence[record] {
	rows, placeholder := &sequence[record]{}, &record{}
	for _, name := range names {
		rows.addElement(name, placeholder)
	}
	return rows
}

// listUncertainRows returns the names that may mean another row in the earlier steps' result than in their heads.
func (m *tableMerger) listUncertainRows(history stepHistory) []string {
	result := m.pairs[history.resultSide]
	names := slices.Sorted(maps.Keys(history.isUnconfirmed))
	switch {
	case history.isUntracked && history.hasShiftedRows:
		return slices.Concat(result.getChangedRows(), m.listDisputedRows())
	case history.isUntracked:
		return names
	}
	for index, name := range result.side.rows.names {
		if trackedName := history.rowNames[index]; trackedName != name {
			names = append(names, name, trackedName)
		}
	}
	return names
}

// listDisputedRows returns the names of the rows that have a conflict or a decision.
func (m *tableMerger) listDisputedRows() (names []string) {
	conflictLocations := mapSlice(m.resolver.conflicts, func(conflict Conflict) Location { return conflict.Location })
	for _, location := range slices.Concat(m.resolver.decidedLocations, conflictLocations) {
		if len(location.Row) > 0 {
			names = append(names, m.rule.getRowName(location))
		}
	}
	return names
}

// checkUncertainRows refuses any of names that has no unique key, if it is disputed, or the step's head may have
// changed it or inserted a row beside it.
func (m *tableMerger) checkUncertainRows(names []string, resultSide int) error {
	result, head := m.pairs[resultSide], m.pairs[getOtherSide(resultSide)]
	verified, _ := head.getVerification() // checkUniqueMatches has returned any error
	isAffected := head.findInsertionNeighbors(verified, result)
	maps.Copy(isAffected, verified.isUnconfirmed)
	for _, name := range m.listDisputedRows() {
		isAffected[name] = true
	}
	for _, name := range names {
		if (result.hasRepeatedKey(name) || head.hasRepeatedKey(name)) && (isAffected[name] || head.isRowEditedOrDeleted(name)) {
			return fmt.Errorf("several branches changed the rows around %s, which have no unique key, "+
				"and one inserted, deleted or moved such rows", m.rule.locateCell(name, ""))
		}
	}
	return nil
}
