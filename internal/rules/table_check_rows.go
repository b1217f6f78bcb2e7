package rules

import (
	"fmt"
	"slices"
	"strings"
)

// This file finds tables in which one row key does not mean the same row on both sides.

// Edits can give a row another's values by chance. That is ruled out for this many adjacent or scattered rows.
const minAdjacentMoveCount, minScatteredMoveCount = 3, 8

// rowMove says that the side's row target has the values that the base has in the row source.
type rowMove struct{ source, target string }

// hasAdjacentMoves reports whether minAdjacentMoveCount of moves are consecutive in both tables.
func (p *tablePair) hasAdjacentMoves(moves []rowMove) bool {
	sources := map[string]string{}
	for _, move := range moves {
		sources[move.target] = move.source
	}
	sideIndexes := map[string]int{}
	for index, name := range p.side.rows.names {
		if source, isMoved := sources[name]; isMoved {
			sideIndexes[source] = index
		}
	}
	runLength, previousIndex := 0, 0
	for _, name := range p.base.rows.names {
		index, isMoved := sideIndexes[name]
		if !isMoved || index != previousIndex+1 {
			runLength = 0
		}
		if isMoved {
			runLength++
		}
		if runLength == minAdjacentMoveCount {
			return true
		}
		previousIndex = index
	}
	return false
}

// isRowChanged reports whether the side deleted the base's row name, or changed its text.
func (p *tablePair) isRowChanged(name string) bool {
	return p.base.rows.elements[name].getContent() != p.side.rows.elements[name].getContent()
}

// listRowMoves returns the moves from the rows that the side edited or deleted, and the number of edited rows.
// Values that several of those rows had identify none of them.
func (p *tablePair) listRowMoves() (moves []rowMove, editedCount int) {
	baseReader, sideReader := p.newRowReaders(getFingerprint)
	var sources, targets []string
	var sourceHashes, targetHashes []uint64
	for _, name := range p.base.rows.names {
		if !p.isRowChanged(name) {
			continue
		}
		baseHash := baseReader.hashValues(name)
		if p.side.rows.hasElement(name) {
			sideHash := sideReader.hashValues(name)
			if sideHash == baseHash {
				continue
			}
			targets, targetHashes = append(targets, name), append(targetHashes, sideHash)
		}
		sources, sourceHashes = append(sources, name), append(sourceHashes, baseHash)
	}
	editedCount = len(targets)
	for _, name := range p.side.rows.names {
		if editedCount > 0 && !p.base.rows.hasElement(name) {
			targets, targetHashes = append(targets, name), append(targetHashes, sideReader.hashValues(name))
		}
	}
	for sourceIndex, targetIndex := range iterateUniquePairs(sourceHashes, targetHashes) {
		isRename := targetIndex >= editedCount && !p.side.rows.hasElement(sources[sourceIndex])
		if !isRename {
			moves = append(moves, rowMove{sources[sourceIndex], targets[targetIndex]})
		}
	}
	return moves, len(targets)
}

// checkRenumberedRows refuses a side that gave rows each other's keys, as pandas does when it resets an index,
// if the other side changed one of those rows. That change would end up in another row.
func (p *tablePair) checkRenumberedRows(other *tablePair) error {
	isContended := func(name string) bool {
		isKept := p.side.rows.hasElement(name) || other.side.rows.hasElement(name)
		return isKept && p.isRowChanged(name) && other.isRowChanged(name)
	}
	if len(p.base.keyIndexes) == 0 || !slices.ContainsFunc(p.base.rows.names, isContended) {
		return nil
	}
	moves, editedCount := p.listRowMoves()
	isIndex := p.base.columns.elements[p.base.columns.names[p.base.keyIndexes[0]]].getTitle().text == ""
	isRenumbered := 2*len(moves) > editedCount &&
		(isIndex || len(moves) >= minScatteredMoveCount || p.hasAdjacentMoves(moves))
	isChangedByOther := func(name string) bool {
		_, isEdited := other.findRowEdit(name)
		sideRow, otherRow := p.side.rows.elements[name], other.side.rows.elements[name]
		return (isEdited || otherRow == nil) && sideRow.getContent() != otherRow.getContent()
	}
	for _, move := range moves {
		isExchangedDate := getRowKey(move.source) != getRowKey(move.target) &&
			getKeyFingerprint(move.source) == getKeyFingerprint(move.target)
		if (isRenumbered || isExchangedDate) && (isChangedByOther(move.source) || isChangedByOther(move.target)) {
			return fmt.Errorf("one side gave rows each other's keys (row %.80q became %.80q), "+
				"and the other changed one of those rows", formatRowKey(move.source), formatRowKey(move.target))
		}
	}
	return nil
}

// findSections returns, for each row, the nearest earlier row of base whose key is headerKey.
func (t *table) findSections(base *table, headerKey string) map[string]string {
	sections, section := map[string]string{}, ""
	for _, name := range t.rows.names {
		if getRowKey(name) == headerKey && base.rows.hasElement(name) {
			section = name
		}
		sections[name] = section
	}
	return sections
}

// checkSections refuses new rows with one key that the sides added under different repetitions of the header.
// They are different rows, and would be merged as one.
func (p *tablePair) checkSections(other *tablePair) error {
	getTitle := func(index int) string { return p.base.columns.names[index] }
	headerKey := strings.Join(mapSlice(p.base.keyIndexes, getTitle), rowKeySeparator)
	if p.base.header == nil || headerKey == "" || !p.base.rows.hasElement(headerKey) {
		return nil
	}
	sections, otherSections := p.side.findSections(p.base, headerKey), other.side.findSections(p.base, headerKey)
	for _, name := range p.side.rows.names {
		otherSection, isInOther := otherSections[name]
		if isInOther && otherSection != sections[name] && !p.base.rows.hasElement(name) {
			return fmt.Errorf("the sides added row %.80q under different repetitions of the header", formatRowKey(name))
		}
	}
	return nil
}
