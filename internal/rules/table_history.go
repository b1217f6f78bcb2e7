package rules

import "maps"

// tableHistory is what the heads merged so far did to rows and columns. Their merge alone can mislead: one head's
// deletion beside another's addition looks like a rename, and many edits hide a real one.
type tableHistory struct {
	// mergedSide is the index of the version that holds the merge of those heads.
	mergedSide                  int
	deletedRows, deletedColumns map[string]bool
	// columnRenames holds the certain renames.
	columnRenames renameSet
	// isLastStep is set if no later head needs to know what the current one did.
	isLastStep bool
}

func newTableHistory() tableHistory {
	return tableHistory{leftIndex, map[string]bool{}, map[string]bool{}, renameSet{}, false}
}

func (h tableHistory) recordSide(pair *tablePair) {
	if h.isLastStep {
		return
	}
	recordDeletions(h.deletedRows, &pair.base.rows, &pair.side.rows, pair.rowRenames)
	recordDeletions(h.deletedColumns, &pair.base.columns, &pair.side.columns, pair.columnRenames)
	for baseName, candidate := range pair.columnRenames {
		if candidate.confidence == certain {
			h.columnRenames[baseName] = candidate
		}
	}
}

func recordDeletions[T any](isDeleted map[string]bool, base, side *sequence[T], renames renameSet) {
	_, unshared := listGaps(base, side)
	for _, name := range unshared.baseNames {
		_, isRenamed := renames[name]
		isDeleted[name] = isDeleted[name] || !isRenamed
	}
}

// correctRenames adjusts the renames that were inferred from merged.
func (h tableHistory) correctRenames(merged *tablePair) {
	maps.DeleteFunc(merged.rowRenames, func(name string, candidate rename) bool {
		return h.deletedRows[name] && candidate.confidence < certain
	})
	maps.DeleteFunc(merged.columnRenames, func(name string, _ rename) bool { return h.deletedColumns[name] })

	base, side := &merged.base.columns, &merged.side.columns
	for _, baseName := range base.names {
		known, isKnown := h.columnRenames[baseName]
		hasNewName := side.hasElement(known.sideName) && !base.hasElement(known.sideName)
		if isKnown && hasNewName && !side.hasElement(baseName) {
			maps.DeleteFunc(merged.columnRenames, func(_ string, candidate rename) bool {
				return candidate.sideName == known.sideName
			})
			merged.columnRenames[baseName] = known
		}
	}
}
