package rules

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// neighborCount is how many rows before and after an edited row are checked for a better match.
const neighborCount = 8

// rowReader returns the values by which the rows of a table are matched.
type rowReader struct {
	table *table
	// indexes holds the columns that both tables have, except for the key columns.
	indexes   []int
	normalize func(string) string
}

func (p *tablePair) newRowReaders(normalize func(string) string) (base, side rowReader) {
	base, side = rowReader{table: p.base, normalize: normalize}, rowReader{table: p.side, normalize: normalize}
	for index, name := range p.base.columns.names {
		if p.side.columns.hasElement(name) && !slices.Contains(p.base.keyIndexes, index) {
			base.indexes = append(base.indexes, index)
			side.indexes = append(side.indexes, p.side.columns.elements[name].index)
		}
	}
	return base, side
}

func (r rowReader) readValues(rowName string) []string {
	cells := r.table.splitCells(r.table.rows.elements[rowName])
	return mapSlice(r.indexes, func(index int) string { return r.normalize(decodeName(getCell(cells, index))) })
}

func (r rowReader) readJoinedValues(rowName string) string {
	return strings.Join(r.readValues(rowName), rowKeySeparator)
}

func (r rowReader) readText(rowName string) string { return r.table.rows.elements[rowName].text }

// listOccurrences returns the names of the rows with key, as parsed.
func (t *table) listOccurrences(key string) []string {
	if !t.rows.hasElement(key) {
		return nil
	}
	names := make([]string, max(1, t.repeatCounts[key]))
	for index := range names {
		names[index] = formatRowName(key, index+1)
	}
	return names
}

// matchRepeatedRows names the side's rows that share a key, by their content and order. Without key columns,
// all rows share the empty key.
func (p *tablePair) matchRepeatedRows() error {
	repeatCounts := maps.Clone(p.base.repeatCounts)
	maps.Copy(repeatCounts, p.side.repeatCounts)
	base, side := p.newRowReaders(normalizeCell)
	newNames := map[string]string{}
	for key := range repeatCounts {
		baseNames, sideNames := p.base.listOccurrences(key), p.side.listOccurrences(key)
		commonCount := min(len(baseNames), len(sideNames))
		isEdited := func(name string) bool { return base.readText(name) != side.readText(name) }
		if !slices.ContainsFunc(baseNames[:commonCount], isEdited) {
			continue
		}
		hunks, err := diffRows(mapSlice(baseNames, base.readJoinedValues), mapSlice(sideNames, side.readJoinedValues))
		if err != nil {
			return err
		}
		for _, match := range listMatches(hunks, len(baseNames), len(sideNames)) {
			for offset := 0; match.oldStart != match.newStart && offset < match.getOldCount(); offset++ {
				newNames[sideNames[match.newStart+offset]] = baseNames[match.oldStart+offset]
			}
		}
		for _, change := range hunks {
			changed := gap{baseNames[change.oldStart:change.oldEnd], sideNames[change.newStart:change.newEnd]}
			rest := matchEditedRows(changed, base, side, newNames)
			for offset, name := range rest.sideNames {
				newNames[name] = formatInsertedRowName(key, change.oldEnd, offset, len(baseNames))
			}
			replacement := strings.Join(mapSlice(rest.sideNames, side.readText), "\n")
			for _, name := range rest.baseNames {
				p.replacements[name] = replacement
			}
		}
	}
	p.side.rows.renameElements(newNames)
	return nil
}

// formatInsertedRowName names a new row so that two sides' rows have one name only at the same position.
// The row is at offset among those that precede row nextIndex of the base's baseCount rows with key.
func formatInsertedRowName(key string, nextIndex, offset, baseCount int) string {
	if nextIndex == baseCount {
		return formatRowName(key, baseCount+offset+1)
	}
	return formatRowName(key+rowKeySeparator+"inserted "+strconv.Itoa(offset+1), nextIndex+1)
}

// diffRows compares rows index by index, unless insertions and deletions explain the side with fewer edits.
func diffRows(baseRows, sideRows []string) ([]hunk, error) {
	var byIndex []hunk
	for index := range max(len(baseRows), len(sideRows)) {
		if index < min(len(baseRows), len(sideRows)) && baseRows[index] == sideRows[index] {
			continue
		}
		last := len(byIndex) - 1
		if last < 0 || max(byIndex[last].oldEnd, byIndex[last].newEnd) < index {
			byIndex = append(byIndex, hunk{oldStart: index, newStart: index})
			last++
		}
		byIndex[last].oldEnd, byIndex[last].newEnd = min(index+1, len(baseRows)), min(index+1, len(sideRows))
	}
	byContent, err := diffSequences(baseRows, sideRows)
	if countEditedRows(byContent) < countEditedRows(byIndex) {
		return byContent, err
	}
	return byIndex, err
}

func countEditedRows(hunks []hunk) int {
	count := 0
	for _, change := range hunks {
		count += max(change.getOldCount(), change.getNewCount())
	}
	return count
}

// matchEditedRows adds to baseNames, by side name, the rows of changed that are edits of a base row, and returns
// the rest. It pairs rows from both ends, until a neighbor is more similar. If the side also inserted or
// deleted rows, a pair must be more similar than any other.
func matchEditedRows(changed gap, base, side rowReader, baseNames map[string]string) gap {
	if !changed.isReplacement() {
		return changed
	}
	baseRows, sideRows := mapSlice(changed.baseNames, base.readValues), mapSlice(changed.sideNames, side.readValues)
	hasRival := func(row []string, others [][]string, partner int) bool {
		limit := countEqual(row, others[partner])
		if len(baseRows) != len(sideRows) {
			limit--
		}
		for index := max(0, partner-neighborCount); index < min(len(others), partner+neighborCount+1); index++ {
			if index != partner && countEqual(row, others[index]) > limit {
				return true
			}
		}
		return false
	}
	tryPair := func(oldIndex, newIndex int) bool {
		if hasRival(baseRows[oldIndex], sideRows, newIndex) || hasRival(sideRows[newIndex], baseRows, oldIndex) {
			return false
		}
		baseNames[changed.sideNames[newIndex]] = changed.baseNames[oldIndex]
		return true
	}
	rest := hunk{0, len(baseRows), 0, len(sideRows)}.trimEnds(tryPair)
	return gap{changed.baseNames[rest.oldStart:rest.oldEnd], changed.sideNames[rest.newStart:rest.newEnd]}
}
