package rules

import (
	"maps"
	"slices"
	"sync"
)

// applyRenames gives renamed rows and columns their names in the base, so that the new key or title is merged
// like any other edit. A rename that is not applied is a deletion and an addition.
func (m *tableMerger) applyRenames() {
	for _, side := range sideIndexes {
		m.pairs[side].addKnownColumnRenames(m.resolver.columnRenames)
	}
	var rowNames, columnNames versions[map[string]string]
	for _, side := range sideIndexes {
		pair, other := m.pairs[side], m.pairs[getOtherSide(side)]
		rowNames[side] = m.selectRowRenames(pair, other)
		columnNames[side] = m.selectColumnRenames(pair, other)
	}
	for _, side := range sideIndexes {
		m.tables[side].rows.renameElements(rowNames[side])
		m.tables[side].columns.renameElements(columnNames[side])
		for baseName, candidate := range m.pairs[side].columnRenames {
			if candidate.confidence == certain {
				m.resolver.columnRenames[baseName] = candidate
			}
		}
	}
}

// addKnownColumnRenames adds those of known that the side has, instead of any other rename to the same name.
func (p *tablePair) addKnownColumnRenames(known renameSet) {
	for _, baseName := range p.base.columns.names {
		candidate, isKnown := known[baseName]
		isAdded := p.side.columns.hasElement(candidate.sideName) && !p.base.columns.hasElement(candidate.sideName)
		if isKnown && isAdded && !p.side.columns.hasElement(baseName) {
			maps.DeleteFunc(p.columnRenames, func(_ string, r rename) bool { return r.sideName == candidate.sideName })
			p.columnRenames[baseName] = candidate
		}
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
