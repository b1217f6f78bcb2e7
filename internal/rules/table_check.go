package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file finds the edits of one side that cannot be combined with the other's cell by cell, above all
// those of a spreadsheet, which rewrites every number and date in its own locale.

// checkSide returns the reason why the whole table of pair cannot be merged with that of other.
func checkSide(pair, other *tablePair, written, otherWritten notations) error {
	return cmp.Or(
		pair.checkLongRows(),
		pair.checkKeyNumbers(),
		pair.checkShiftedColumns(),
		pair.checkOtherHeaders(),
		pair.checkDuplicatedKeys(),
		pair.checkReplacements(other),
		pair.checkDecimalSeparators(other, written, otherWritten),
		pair.checkDateFormats(written, otherWritten),
		pair.checkRespelledKeys(other),
	)
}

// checkLongRows refuses a row that is longer than both the header and the base's rows. An unquoted delimiter
// has then shifted its cells.
func (p *tablePair) checkLongRows() error {
	isWider := len(p.side.columns.names) > len(p.base.columns.names)
	if len(p.base.rows.names) > 0 && isWider && p.side.extraColumnCount > p.base.extraColumnCount {
		return fmt.Errorf("one side is not a usable table: %w", p.side.longRowError)
	}
	return nil
}

// checkKeyNumbers refuses a side in which a column number of the rule means another column than in the base.
func (p *tablePair) checkKeyNumbers() error {
	if !p.side.rule.HasKeyNumbers || p.side.header == nil {
		return nil
	}
	for _, index := range p.base.keyIndexes {
		baseName, sideName := p.base.columns.names[index], p.side.columns.names[index]
		if baseName != sideName && (p.side.columns.hasElement(baseName) || p.base.columns.hasElement(sideName)) {
			return fmt.Errorf("one side moved or deleted key column %d, %.80q", index+1, baseName)
		}
	}
	return nil
}

// checkShiftedColumns refuses a side that has the values of one column in another, if columns are known only by
// number or by an inferred header.
func (p *tablePair) checkShiftedColumns() error {
	if p.side.rule.namesKeyColumns() {
		return nil
	}
	baseValues, sideValues := p.sampleColumns()
	baseNames := p.base.columns.names
	for index, name := range p.side.columns.names {
		hasValuesOf := func(baseName string) bool { return isMostlyEqual(baseValues[baseName], sideValues[name]) }
		hasNewTitle := !p.side.rule.IsHeaderless && !p.base.columns.hasElement(name)
		if hasNewTitle || hasValuesOf(name) {
			continue
		}
		first, end := max(0, index-maxComparedColumnCount), min(len(baseNames), index+maxComparedColumnCount)
		for _, source := range baseNames[min(first, end):end] {
			isKept := p.side.columns.hasElement(source) && isMostlyEqual(baseValues[source], sideValues[source])
			if !isKept && hasValuesOf(source) {
				return fmt.Errorf("one side moved the values of column %.80q to column %.80q, "+
					"which renumbers the columns; name the key column in a header", source, name)
			}
		}
	}
	return nil
}

// checkOtherHeaders refuses a side that rearranged a second line that could be the header.
func (p *tablePair) checkOtherHeaders() error {
	if !slices.Equal(p.base.columns.names, p.side.columns.names) {
		return nil // the cells of every row moved with their columns
	}
	for index := range min(len(p.base.otherHeaders), len(p.side.otherHeaders)) {
		baseNames, sideNames := p.base.otherHeaders[index], p.side.otherHeaders[index]
		sorted := slices.Sorted(slices.Values(baseNames))
		for position, name := range sideNames {
			_, isInBase := slices.BinarySearch(sorted, name)
			if isInBase && name != "" && !isMeasurement(name) && getCell(baseNames, position) != name &&
				getCell(sideNames, slices.Index(baseNames, name)) != name {
				return fmt.Errorf("the header is ambiguous: one side moved %.80q in a second line that names the key", name)
			}
		}
	}
	return nil
}

// checkDuplicatedKeys refuses a second row for a key of a base whose keys are all unique, since that is
// usually a mistake. Empty keys and times are exempt: a clock repeats when daylight saving time ends.
func (p *tablePair) checkDuplicatedKeys() error {
	if len(p.base.repeatCounts) > 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(p.side.repeatCounts)) {
		cells := splitRowKey(key)
		if p.base.rows.hasElement(key) && countNames(cells) > 0 && !slices.ContainsFunc(cells, isTime) {
			return fmt.Errorf("one side added a duplicate row key %.80q", formatRowKey(key))
		}
	}
	return nil
}

// checkReplacements refuses a row without a unique key if it is not known what either side made of it.
func (p *tablePair) checkReplacements(other *tablePair) error {
	if len(p.replacements) == 0 {
		return nil
	}
	for _, name := range p.base.rows.names {
		replacement := p.replacements[name]
		isSameEdit := replacement != movedRow && other.replacements[name] == replacement
		if replacement != "" && !other.side.rows.hasElement(name) && !isSameEdit {
			return fmt.Errorf("both sides changed the rows around %s, which have no unique key",
				p.side.rule.locateCell(name, ""))
		}
	}
	return nil
}

// notationKey is a decimal separator in a column, or in any column if columnName is empty.
type notationKey struct {
	columnName string
	separator  byte
}

// notations holds examples of how some cells spell numbers and dates.
type notations struct {
	numbers map[notationKey]string
	// dates holds a date of each format by column name, and reformattedDates a cell whose format changed.
	dates            map[string][]string
	reformattedDates map[string]cellChange
	// dropsFraction is set if a number such as 1.00 became 1.
	dropsFraction bool
}

// findNotations examines the cells that the side added or changed.
func (p *tablePair) findNotations() notations {
	found := notations{map[notationKey]string{}, map[string][]string{}, map[string]cellChange{}, false}
	for change := range p.iterateChanges(p.side.rows.names...) {
		value, name := change.after.text, change.columnName
		if separator := findDecimalSeparator(value); separator != 0 {
			if found.numbers[notationKey{name, separator}] == "" {
				found.numbers[notationKey{name, separator}] = value
				found.numbers[notationKey{"", separator}] = value
			}
			continue
		}
		if strings.Contains(change.before.text, ".") && normalizeCell(change.before.text) == normalizeCell(value) {
			found.dropsFraction = true
		}
		if _, isDate := parseDate(value); !isDate {
			continue
		}
		if !slices.ContainsFunc(found.dates[name], func(known string) bool { return !hasOtherDateFormat(known, value) }) {
			found.dates[name] = append(found.dates[name], value)
		}
		if _, isKnown := found.reformattedDates[name]; !isKnown && hasOtherDateFormat(change.before.text, value) {
			found.reformattedDates[name] = change
		}
	}
	return found
}

// findAllNumbers returns the notations of the numbers in all cells.
func (t *table) findAllNumbers() map[notationKey]string {
	return (&tablePair{base: &table{}, side: t}).findNotations().numbers
}

// checkDecimalSeparators refuses a side that introduced a decimal separator, if the other side wrote numbers
// with another. A table or column in which one side already mixes the two is not checked.
func (p *tablePair) checkDecimalSeparators(other *tablePair, written, otherWritten notations) error {
	for _, separators := range []string{",.", ".,"} {
		introduced, previous := separators[0], separators[1]
		// A spreadsheet that writes semicolons reads decimal commas, also if it wrote only whole numbers.
		isImplied := introduced == ',' && p.side.delimiter == ';' && p.base.delimiter == ',' && written.dropsFraction
		if otherWritten.numbers[notationKey{"", previous}] == "" ||
			written.numbers[notationKey{"", introduced}] == "" && !isImplied {
			continue
		}
		inBase, inSide, inOther := p.base.findAllNumbers(), p.side.findAllNumbers(), other.side.findAllNumbers()
		for _, name := range slices.Concat(p.side.columns.names, []string{""}) {
			introducedKey, previousKey := notationKey{name, introduced}, notationKey{name, previous}
			example, otherExample := written.numbers[introducedKey], otherWritten.numbers[previousKey]
			if otherExample == "" || inSide[previousKey]+inOther[introducedKey]+inBase[introducedKey] != "" {
				continue
			}
			if example != "" {
				return fmt.Errorf("the sides use different decimal separators, as in %.40q and %.40q; "+
					"save both with the same one", example, otherExample)
			}
			if isImplied && name == "" {
				return fmt.Errorf("the sides may use different decimal separators: "+
					"one was saved with semicolons and without decimal points, and the other wrote %.40q", otherExample)
			}
		}
	}
	return nil
}

// checkDateFormats refuses a side that reformatted the dates of a column to which the other side wrote dates.
func (p *tablePair) checkDateFormats(written, otherWritten notations) error {
	for _, name := range p.side.columns.names {
		change, isReformatted := written.reformattedDates[name]
		for _, otherDate := range otherWritten.dates[name] {
			if isReformatted && hasOtherDateFormat(change.after.text, otherDate) {
				return fmt.Errorf("one side rewrote the dates of column %.80q in another format (%.40q as %.40q), "+
					"and the other wrote %.40q; save both with the same date format",
					name, change.before.text, change.after.text, otherDate)
			}
		}
	}
	return nil
}

// checkRespelledKeys refuses a side that respelled row keys, if the other side added a row whose key it
// would respell too: one with leading zeros, or one that the side has in another spelling.
func (p *tablePair) checkRespelledKeys(other *tablePair) error {
	if len(p.rowRenames) == 0 {
		return nil
	}
	index := slices.IndexFunc(p.base.rows.names, func(name string) bool {
		return p.rowRenames[name].confidence == certain && p.rowRenames[name] != other.rowRenames[name]
	})
	if index < 0 {
		return nil
	}
	example := p.rowRenames[p.base.rows.names[index]]
	stripsZeros := hasLeadingZero(example.baseName) && !hasLeadingZero(example.sideName) && !p.side.rule.IsNumeric
	_, unshared := listGaps(&other.side.rows, &p.side.rows)
	namesByFingerprint := map[string]string{}
	for _, name := range unshared.sideNames {
		namesByFingerprint[getKeyFingerprint(name)] = name
	}
	for _, name := range unshared.baseNames {
		twin, hasTwin := namesByFingerprint[getKeyFingerprint(name)]
		isAffected := hasTwin && isKeyRespelled(name, twin) || stripsZeros && hasLeadingZero(name)
		if isAffected && !p.base.rows.hasElement(name) {
			return fmt.Errorf("one side rewrote the row keys (%.80q as %.80q), as a spreadsheet does, "+
				"and the other added row %.80q",
				formatRowKey(example.baseName), formatRowKey(example.sideName), formatRowKey(name))
		}
	}
	return nil
}

func hasLeadingZero(rowName string) bool {
	return slices.ContainsFunc(splitRowKey(rowName), func(cell string) bool {
		return len(cell) > 1 && cell[0] == '0' && isDigits(cell)
	})
}

func formatRowKey(rowName string) string { return strings.Join(splitRowKey(rowName), ", ") }
