package rules

import (
	"slices"
	"sync"
)

// applyRenames gives renamed rows and columns their names in the base, so that the new key or title is merged
// like any other edit. A rename that is not applied is a deletion and an addition.
func (m *tableMerger) applyRenames() {
	history := m.resolver.history
	history.correctRenames(m.pairs[history.mergedSide])
	var rowNames, columnNames versions[map[string]string]
	for _, side := range sideIndexes {
		pair, other := m.pairs[side], m.pairs[getOtherSide(side)]
		history.recordSide(pair)
		rowNames[side] = m.selectRowRenames(pair, other)
		columnNames[side] = m.selectColumnRenames(pair, other)
	}
	for _, side := range sideIndexes {
		m.tables[side].rows.renameElements(rowNames[side])
		m.tables[side].columns.renameElements(columnNames[side])
	}
}

func (m *tableMerger) selectRowRenames(pair, other *tablePair) map[string]string {
	return pair.rowRenames.selectNames(func(candidate rename) bool {
		decided, _ := m.resolver.findDecision(m.rule.locateCell(candidate.baseName, ""))
		if decided.isRenameDeletion {
			return false
		}
		return decided.isPresent || isRenameApplied(candidate, &other.side.rows, other.rowRenames, certain)
	})
}

func (m *tableMerger) selectColumnRenames(pair, other *tablePair) map[string]string {
	getOtherEdits := sync.OnceValue(other.findColumnEdits)
	return pair.columnRenames.selectNames(func(candidate rename) bool {
		if decided, isDecided := m.resolver.findDecision(Location{Column: candidate.baseName}); isDecided {
			return !decided.isRenameDeletion || decided.text == candidate.sideName
		}
		// An uncontended rename merges correctly as a deletion and an addition, and hashes depend on that order.
		_, isEdited := getOtherEdits()[candidate.baseName]
		isContended := isEdited || !other.side.columns.hasElement(candidate.baseName) || other.hasDeletedRows()
		return isContended && isRenameApplied(candidate, &other.side.columns, other.columnRenames, probable)
	})
}

func (p *tablePair) hasDeletedRows() bool {
	return slices.ContainsFunc(p.base.rows.names, func(name string) bool { return !p.side.rows.hasElement(name) })
}

// isRenameApplied decides on a rename, given the other side's elements and renames. An uncertain rename never
// receives the edits of a side that kept the old name, but it does conflict with a deletion or another rename.
// minimum is the confidence that a rename needs if both sides made it.
func isRenameApplied[T any](candidate rename, other *sequence[T], otherRenames renameSet, minimum confidence) bool {
	otherRename, isRenamedByBoth := otherRenames[candidate.baseName]
	switch {
	case other.hasElement(candidate.sideName):
		isSameRename := isRenamedByBoth && otherRename.sideName == candidate.sideName
		return isSameRename && min(candidate.confidence, otherRename.confidence) >= minimum
	case other.hasElement(candidate.baseName):
		return candidate.confidence == certain
	}
	return isRenamedByBoth || candidate.confidence >= probable
}
