package rules

import (
	"fmt"
	"slices"
	"strings"
)

// This file finds rows whose values appear under another key, as after pandas' reset_index. What it finds only
// raises a conflict.

const (
	// minMoveCount is the number of moved values that are no coincidence in any column.
	minMoveCount = 3
	// maxFewRowCount divides few rows, among which an equal pair is no coincidence, from many.
	maxFewRowCount = 8
)

// move holds the indexes of a value in two lists.
type move struct{ source, target int }

// findMoves returns the values that both lists have exactly once, in the order of targets. sharedCount is the size
// of the lists' intersection, with repetitions. Zero values are ignored.
func findMoves[T comparable](sources, targets []T) (moves []move, sharedCount int) {
	type occurrences struct{ sourceIndex, sourceCount, targetCount int32 }
	var zero T
	byValue := map[T]occurrences{}
	for index, value := range sources {
		if value != zero {
			byValue[value] = occurrences{int32(index), byValue[value].sourceCount + 1, 0}
		}
	}
	for index, value := range targets {
		found, isShared := byValue[value]
		if !isShared {
			continue
		}
		found.targetCount++
		byValue[value] = found
		if found.targetCount <= found.sourceCount {
			moves = append(moves, move{int(found.sourceIndex), index})
		}
	}
	sharedCount = len(moves)
	return slices.DeleteFunc(moves, func(candidate move) bool {
		found := byValue[targets[candidate.target]]
		return found.sourceCount > 1 || found.targetCount > 1
	}), sharedCount
}

// projection holds the hashes of some columns for each row that a side changed. The hash of an absent row or of
// empty cells is 0.
type projection struct {
	columns       []int
	before, after []uint64
	isCombination bool
}

// moveFinder looks for the values of one row in another.
type moveFinder struct {
	pair, other *tablePair
	// names lists the rows that the side edited, deleted or added.
	names []string
	// isKept is set for the index of a row that both the base and the side have.
	isKept []bool
	// replacedCount is the smaller of the numbers of deleted and added rows.
	replacedCount int
	baseSample    [][]string
	// moveCounts holds the number of distinctive cells that moved between two rows, in either direction.
	moveCounts map[move]int
}

// checkMovedValues refuses a side that has the values of a row under another key, if the other side changed
// one of those rows. That change would end up in another row, or a deleted row would return.
func (p *tablePair) checkMovedValues(other *tablePair) error {
	if len(p.base.keyIndexes) == 0 || p.isCombined {
		return nil
	}
	names := p.getChangedRows()
	isDeletedByOther := func(name string) bool { return !other.side.rows.hasElement(name) }
	// If the side only deleted and added rows, an edit of one conflicts with its deletion.
	mayBeRenumbered := slices.ContainsFunc(names, p.side.rows.hasElement) && slices.ContainsFunc(names, other.isRowChanged)
	if !mayBeRenumbered && !slices.ContainsFunc(names, isDeletedByOther) {
		return nil
	}
	addedNames := listUnshared(&p.side.rows, &p.base.rows)
	finder := moveFinder{pair: p, other: other, names: slices.Concat(names, addedNames), moveCounts: map[move]int{}}
	finder.replacedCount = min(len(addedNames), len(listUnshared(&p.base.rows, &p.side.rows)))
	finder.isKept = mapSlice(finder.names, func(name string) bool {
		return p.base.rows.hasElement(name) && p.side.rows.hasElement(name)
	})
	for _, projected := range finder.listProjections() {
		if found, isFound := finder.findContendedMove(projected); isFound {
			return newRowRenameError(finder.names[found.source], finder.names[found.target])
		}
	}
	return nil
}

func newRowRenameError(baseName, sideName string) error {
	return fmt.Errorf("one side may have renamed or renumbered rows (row %.80q as %.80q), "+
		"and the other changed or deleted one of them", formatRowKey(baseName), formatRowKey(sideName))
}

// listProjections returns one for each column, one for all columns, and one for those that mostly keep their
// values in some row. The last finds rows that only several columns identify, even if another was recalculated.
func (f *moveFinder) listProjections() []projection {
	base, side := f.pair.newRowReaders(func(value string) string { return strings.ToLower(getFingerprint(value)) })
	replacements := listReplacements(&base.table.columns, &side.table.columns)
	if unshared := findGap(&base.table.columns, &side.table.columns); len(replacements) == 0 && unshared.isReplacement() {
		replacements = []gap{unshared} // a renamed column was also moved
	}
	for _, names := range replacements {
		for index, name := range names.baseNames {
			base.indexes = append(base.indexes, base.table.columns.elements[name].index)
			side.indexes = append(side.indexes, side.table.columns.elements[names.getReplacement(index)].index)
		}
	}
	f.baseSample = mapSlice(sampleNames(base.table.rows.names), base.readValues)
	before, after := base.hashColumns(f.names), side.hashColumns(f.names)
	var all, permuted []projection
	for column := range base.indexes {
		projected := projection{columns: []int{column}, before: before[column], after: after[column]}
		all = append(all, projected)
		lost, gained, changeCount := f.listChanges(projected)
		if _, sharedCount := findMoves(lost, gained); 2*sharedCount >= changeCount {
			permuted = append(permuted, projected)
		}
	}
	return append(all, f.combineProjections(all), f.combineProjections(permuted))
}

func (f *moveFinder) combineProjections(parts []projection) projection {
	const multiplier = 1099511628211 // the prime of 64-bit FNV
	combined := projection{before: make([]uint64, len(f.names)), after: make([]uint64, len(f.names)), isCombination: true}
	for _, part := range parts {
		combined.columns = append(combined.columns, part.columns...)
		for row := range f.names {
			combined.before[row] = combined.before[row]*multiplier + part.before[row]
			combined.after[row] = combined.after[row]*multiplier + part.after[row]
		}
	}
	return combined
}

// listChanges returns the hash that each row lost and gained, and the number of edited or replaced rows.
func (f *moveFinder) listChanges(projected projection) (lost, gained []uint64, changeCount int) {
	lost, gained = slices.Clone(projected.before), slices.Clone(projected.after)
	for row := range f.names {
		if lost[row] == gained[row] {
			lost[row], gained[row] = 0, 0
		} else if f.isKept[row] {
			changeCount++
		}
	}
	return lost, gained, changeCount + f.replacedCount
}

// classifyColumns reports whether most of the base's values in columns occur once, and whether they are also
// names, which unlike measurements are not equal by chance.
func (f *moveFinder) classifyColumns(columns []int) (areDistinct, areNames bool) {
	counts, valueCount, nameCount := map[uint64]int{}, 0, 0
	for _, row := range f.baseSample {
		values := mapSlice(columns, func(column int) string { return row[column] })
		if countNames(values) == 0 {
			continue
		}
		counts[hashCells(values...)]++
		valueCount++
		if len(values) == 1 && !isMeasurement(values[0]) {
			nameCount++
		}
	}
	uniqueCount := 0
	for _, count := range counts {
		if count == 1 {
			uniqueCount++
		}
	}
	areDistinct = 2*uniqueCount > valueCount
	return areDistinct, areDistinct && 2*nameCount > valueCount
}

// findContendedMove returns a move that is no coincidence, and that meets a change of the other side.
func (f *moveFinder) findContendedMove(projected projection) (_ move, isFound bool) {
	lost, gained, changeCount := f.listChanges(projected)
	moves, _ := findMoves(lost, gained)
	areDistinct, areNames := f.classifyColumns(projected.columns)
	isWholeRow := len(projected.columns) == len(f.baseSample[0])
	isSystematic := (areDistinct || len(moves) >= minMoveCount) && explainsChanges(moves, changeCount)
	isInBothSides := f.pair.newCommonRowTest(f.other)
	isAgreed := func(found move) bool { return isInBothSides(f.names[found.target]) }
	moves = slices.DeleteFunc(moves, isAgreed)
	var suspects []move
	for _, found := range moves {
		// With numbers or times as keys, equal rows are more likely an expired sample and a new one.
		isCopy := isWholeRow && f.isRename(found) && f.replacedCount <= maxFewRowCount &&
			!areInSeries(f.names[found.source], f.names[found.target])
		rows := move{min(found.source, found.target), max(found.source, found.target)}
		if areDistinct && !projected.isCombination && changeCount <= 2*maxFewRowCount {
			f.moveCounts[rows]++
		}
		if isSystematic || areNames || isCopy || f.moveCounts[rows] > 1 && !f.isRename(found) {
			suspects = append(suspects, found)
		}
	}
	if isWholeRow {
		suspects = append(suspects, slices.DeleteFunc(findShift(projected, changeCount), func(found move) bool {
			return lost[found.source] == 0 || gained[found.target] == 0 || f.isRename(found) || isAgreed(found)
		})...)
	}
	for _, found := range suspects {
		if f.isContended(found.source, f.isRename(found)) || f.isContended(found.target, f.isRename(found)) {
			return found, true
		}
	}
	if isSystematic && len(moves) >= minMoveCount {
		// Rows with repeated or edited values have moved with the others.
		for row := range f.names {
			if lost[row] != gained[row] && f.isContended(row, !f.isKept[row]) {
				return moves[0], true
			}
		}
	}
	return move{}, false
}

// isRename reports whether found leads from a deleted row to an added one.
func (f *moveFinder) isRename(found move) bool {
	return !f.isKept[found.source] && !f.isKept[found.target]
}

// findShift aligns the last rows of the base and the side, as a renumbering after an insertion or deletion requires.
// It returns the pairs of equal rows if they are most of changeCount, and otherwise those at the end of the table.
// Unlike findMoves, it includes repeated values.
func findShift(projected projection, changeCount int) (moves []move) {
	findLast := func(hashes []uint64) int {
		index := len(hashes) - 1
		for index >= 0 && hashes[index] == 0 {
			index--
		}
		return index
	}
	source, target, suffixLength := findLast(projected.before), findLast(projected.after), 0
	for offset := 0; source != target && offset <= min(source, target); offset++ {
		if projected.before[source-offset] == projected.after[target-offset] {
			moves = append(moves, move{source - offset, target - offset})
		}
		if len(moves) == offset+1 {
			suffixLength++
		}
	}
	if 2*len(moves) > changeCount {
		return moves
	}
	return moves[:suffixLength]
}

// explainsChanges reports whether moves account for all of changeCount changed rows, or for most of them. If
// the latter are few, they must include two neighbors that moved together.
func explainsChanges(moves []move, changeCount int) bool {
	hasShift := false
	for index := range len(moves) - 1 {
		hasShift = hasShift || moves[index+1] == move{moves[index].source + 1, moves[index].target + 1}
	}
	return len(moves) >= changeCount || 2*len(moves) > changeCount && (hasShift || len(moves) >= maxFewRowCount)
}

// isContended reports whether the other side deleted or edited a row of the base. An edit of a renamed row does
// not count, since it conflicts with the deletion of that row alone.
func (f *moveFinder) isContended(row int, isRenamed bool) bool {
	name := f.names[row]
	if !f.other.base.rows.hasElement(name) || !f.other.isRowChanged(name) {
		return false
	}
	_, isEdited := f.other.findRowEdit(name)
	return isEdited && !isRenamed || !f.other.side.rows.hasElement(name)
}
