package rules

import (
	"fmt"
	"slices"
)

// maxComparedColumnCount bounds the columns of which each is compared with every other.
const maxComparedColumnCount = 256

// sampleColumns returns the fingerprints of the cells of some rows that both tables have, by column name.
func (p *tablePair) sampleColumns() (baseValues, sideValues map[string][]string) {
	baseValues, sideValues = map[string][]string{}, map[string][]string{}
	addRow := func(values map[string][]string, t *table, rowName string) {
		cells := t.splitCells(t.rows.elements[rowName])
		for index, name := range t.columns.names {
			values[name] = append(values[name], getFingerprint(decodeName(getCell(cells, index))))
		}
	}
	stride := 1 + len(p.base.rows.names)/sampleLineCount
	for index := 0; index < len(p.base.rows.names); index += stride {
		baseName := p.base.rows.names[index]
		sideName := baseName
		if candidate, isRenamed := p.rowRenames[baseName]; isRenamed {
			sideName = candidate.sideName
		}
		if p.side.rows.hasElement(sideName) {
			addRow(baseValues, p.base, baseName)
			addRow(sideValues, p.side, sideName)
		}
	}
	return baseValues, sideValues
}

// groupColumns returns the title of each column, and the names of the columns with each title.
func (t *table) groupColumns() (titles []string, namesByTitle map[string][]string) {
	namesByTitle = map[string][]string{}
	for _, name := range t.columns.names {
		title := t.columns.elements[name].getTitle().text
		titles = append(titles, title)
		namesByTitle[title] = append(namesByTitle[title], name)
	}
	return titles, namesByTitle
}

// getNeighborTitle returns the title of the column at offset from the named one.
func (t *table) getNeighborTitle(name string, offset int) content {
	index := t.columns.elements[name].index + offset
	if index < 0 || index >= len(t.columns.names) {
		return content{}
	}
	return t.columns.elements[t.columns.names[index]].getTitle()
}

// matchRepeatedColumns names the side's columns that share a title. They match the base's in order, unless
// the side added, deleted or moved columns with the base's titles.
func (p *tablePair) matchRepeatedColumns() error {
	baseTitles, baseGroups := p.base.groupColumns()
	sideTitles, sideGroups := p.side.groupColumns()
	sideTitles = slices.DeleteFunc(sideTitles, func(title string) bool { return baseGroups[title] == nil })
	if slices.Equal(baseTitles, sideTitles) {
		return nil
	}
	baseValues, sideValues := p.sampleColumns()
	newNames := map[string]string{}
	for _, title := range slices.Compact(slices.Sorted(slices.Values(sideTitles))) {
		group := gap{baseGroups[title], sideGroups[title]}
		if len(group.baseNames) == 1 && len(group.sideNames) == 1 {
			continue
		}
		// Equal values outweigh equal neighbors.
		rest := matchBestPairs(group, newNames, func(baseName, sideName string) int {
			score := 3 * countEqual(baseValues[baseName], sideValues[sideName])
			for _, offset := range []int{-1, 1} {
				if p.base.getNeighborTitle(baseName, offset) == p.side.getNeighborTitle(sideName, offset) {
					score += len(baseValues[baseName]) + max(0, -offset)
				}
			}
			return score
		})
		hasValues := func(name string) bool { return countNames(baseValues[name]) > 0 }
		if rest.isReplacement() && slices.ContainsFunc(rest.baseNames, hasValues) &&
			len(rest.baseNames)+len(rest.sideNames) > 2 {
			return fmt.Errorf("its columns named %.80q were rearranged and cannot be told apart", title)
		}
		freeNames := p.appendFreeColumnNames(rest.baseNames, title, len(rest.sideNames))
		for index, name := range rest.sideNames {
			newNames[name] = freeNames[index]
		}
	}
	p.side.columns.renameElements(newNames)
	return nil
}

// appendFreeColumnNames extends names to count names, with ones for new columns with title.
func (p *tablePair) appendFreeColumnNames(names []string, title string, count int) []string {
	for occurrence := 1; len(names) < count; occurrence++ {
		name := formatColumnName(title, occurrence)
		owner := p.side.columns.elements[name]
		if !p.base.columns.hasElement(name) && (owner == nil || owner.getTitle().text == title) {
			names = append(names, name)
		}
	}
	return names
}

// matchBestPairs adds to baseNames, by side name, each pair of columns that score higher with each other than
// with any other, and above 0. It returns the remaining columns.
func matchBestPairs(group gap, baseNames map[string]string, getScore func(baseName, sideName string) int) gap {
	if max(len(group.baseNames), len(group.sideNames)) > maxComparedColumnCount {
		return group
	}
	rest := gap{baseNames: slices.Clone(group.baseNames)}
	for _, sideName := range group.sideNames {
		baseName := findBest(group.baseNames, func(name string) int { return getScore(name, sideName) })
		getReverseScore := func(name string) int { return getScore(baseName, name) }
		if baseName == "" || findBest(group.sideNames, getReverseScore) != sideName {
			rest.sideNames = append(rest.sideNames, sideName)
			continue
		}
		baseNames[sideName] = baseName
		rest.baseNames = slices.DeleteFunc(rest.baseNames, func(name string) bool { return name == baseName })
	}
	return rest
}

// findBest returns the name with the highest positive score, or "" if there is none or a tie.
func findBest(names []string, getScore func(string) int) string {
	best, bestScore := "", 0
	for _, name := range names {
		switch score := getScore(name); {
		case score > bestScore:
			best, bestScore = name, score
		case score == bestScore:
			best = ""
		}
	}
	return best
}

// countKeptValues counts the distinct values of a base column, and those that a side's column has in the same
// row. Counting cells instead would make any two columns of mostly zeros alike.
func countKeptValues(baseValues, sideValues []string) (keptCount, distinctCount int) {
	kept, distinct := map[string]bool{}, map[string]bool{}
	for index, value := range baseValues {
		if value == "" {
			continue
		}
		distinct[value] = true
		if value == sideValues[index] {
			kept[value] = true
		}
	}
	return len(kept), len(distinct)
}

// findColumnRenames pairs deleted and added columns by their values, or else by their position.
func (p *tablePair) findColumnRenames() {
	gaps, all := listGaps(&p.base.columns, &p.side.columns)
	if !all.isReplacement() {
		return
	}
	baseValues, sideValues := p.sampleColumns()
	matchesByValue := map[string]string{}
	rest := matchBestPairs(all, matchesByValue, func(baseName, sideName string) int {
		return 2*countEqual(baseValues[baseName], sideValues[sideName]) - len(baseValues[baseName])
	})
	matchesByPosition := map[string]string{}
	for _, between := range gaps {
		for index := range min(len(between.baseNames), len(between.sideNames)) {
			matchesByPosition[between.sideNames[index]] = between.baseNames[index]
		}
	}
	hasUnmatchedRows := len(p.replacements) > 0
	addRename := func(baseName, sideName string) {
		keptCount, distinctCount := countKeptValues(baseValues[baseName], sideValues[sideName])
		isAlike := isMostlyEqual(baseValues[baseName], sideValues[sideName])
		isInPosition := matchesByPosition[sideName] == baseName
		switch {
		case isAlike && 2*keptCount > distinctCount && (isInPosition || keptCount > 1):
			p.columnRenames[baseName] = rename{baseName, sideName, certain}
		case isInPosition && (keptCount > 0 && 2*keptCount >= distinctCount || hasUnmatchedRows):
			p.columnRenames[baseName] = rename{baseName, sideName, probable}
		case isInPosition:
			p.columnRenames[baseName] = rename{baseName, sideName, possible}
		}
	}
	for sideName, baseName := range matchesByValue {
		addRename(baseName, sideName)
	}
	for _, sideName := range rest.sideNames {
		baseName, isMatched := matchesByPosition[sideName]
		if _, isTaken := p.columnRenames[baseName]; isMatched && !isTaken {
			addRename(baseName, sideName)
		}
	}
}
