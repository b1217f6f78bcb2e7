package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A spreadsheet rewrites every number and date in its own locale. This file refuses a merge that would mix
// those spellings with the other side's, since a reader would then misread some of them.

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
	// exchangedDates holds, by column name, up to two dates whose day and month were exchanged.
	exchangedDates map[string][]cellChange
	// timestamps holds the dates and times by column name, and then by getTimestampFormat.
	timestamps map[string]map[string]timestampUse
	// dropsFraction is set if a number such as 1.00 became 1.
	dropsFraction bool
}

// timestampUse describes the cells of a column that have one format.
type timestampUse struct {
	example   string
	cellCount int
}

func (n notations) addTimestamp(columnName, value string) {
	if format, isTimestamp := getTimestampFormat(value); isTimestamp {
		if n.timestamps[columnName] == nil {
			n.timestamps[columnName] = map[string]timestampUse{}
		}
		use := n.timestamps[columnName][format]
		n.timestamps[columnName][format] = timestampUse{cmp.Or(use.example, value), use.cellCount + 1}
	}
}

// findNotations examines the cells that the side added or changed.
func (p *tablePair) findNotations() notations {
	found := notations{
		numbers: map[notationKey]string{}, dates: map[string][]string{},
		reformattedDates: map[string]cellChange{}, exchangedDates: map[string][]cellChange{},
		timestamps: map[string]map[string]timestampUse{},
	}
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
		found.addTimestamp(name, value)
		if _, isDate := parseDate(value); !isDate {
			continue
		}
		hasSameFormat := func(known string) bool { return !hasOtherDateFormat(known, value) }
		if !slices.ContainsFunc(found.dates[name], hasSameFormat) {
			found.dates[name] = append(found.dates[name], value)
		}
		if _, isKnown := found.reformattedDates[name]; !isKnown && hasOtherDateFormat(change.before.text, value) {
			found.reformattedDates[name] = change
		}
		if baseName, isRespelled := p.getRespelledRows()[change.rowName]; isRespelled {
			baseCells := p.base.splitCells(p.base.rows.elements[baseName])
			change.before = p.base.getValue(baseCells, p.base.columns.elements[name])
		}
		if len(found.exchangedDates[name]) < 2 && hasExchangedDayAndMonth(change.before.text, value) {
			found.exchangedDates[name] = append(found.exchangedDates[name], change)
		}
	}
	return found
}

// findAllNotations examines all cells of t, and not only those that a side changed.
func (t *table) findAllNotations() notations {
	pair := &tablePair{base: &table{}, side: t, getRespelledRows: func() map[string]string { return nil }}
	return pair.findNotations()
}

func (p *tablePair) checkNotations(other *tablePair) error {
	written, otherWritten := p.getNotations(), other.getNotations()
	return cmp.Or(p.checkDecimalSeparators(other, written, otherWritten), p.checkDates(written, otherWritten))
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
		inBase, inSide, inOther := p.base.findAllNotations().numbers, p.side.findAllNotations().numbers, other.side.findAllNotations().numbers
		// A converted column shows the side's notation, also if a column of text, such as versions, keeps the previous one.
		converted := ""
		for _, name := range p.side.columns.names {
			if inBase[notationKey{name, previous}] != "" && inBase[notationKey{name, introduced}]+inSide[notationKey{name, previous}] == "" {
				converted = cmp.Or(converted, written.numbers[notationKey{name, introduced}])
			}
		}
		for _, name := range append(listAllNames(&p.side.columns, &other.side.columns), "") {
			introducedKey, previousKey := notationKey{name, introduced}, notationKey{name, previous}
			example, otherExample := cmp.Or(written.numbers[introducedKey], converted), otherWritten.numbers[previousKey]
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

// checkDates refuses a side that reformatted dates, or exchanged day and month, in a column to which the other side
// wrote dates. In a key column an exchange alone can make one key mean another row. One exchanged date may be a correction.
func (p *tablePair) checkDates(written, otherWritten notations) error {
	for index, name := range p.side.columns.names {
		change, isReformatted := written.reformattedDates[name]
		for _, otherDate := range otherWritten.dates[name] {
			if isReformatted && hasOtherDateFormat(change.after.text, otherDate) {
				return fmt.Errorf("one side rewrote the dates of column %.80q in another format (%.40q as %.40q), "+
					"and the other wrote %.40q; save both with the same date format",
					name, change.before.text, change.after.text, otherDate)
			}
		}
		changes := written.exchangedDates[name]
		isContended := len(otherWritten.dates[name]) > 0 || slices.Contains(p.side.keyIndexes, index)
		if len(changes) > 1 && len(otherWritten.exchangedDates[name]) < 2 && isContended {
			return fmt.Errorf("one side exchanged day and month in column %.80q (%.40q as %.40q); "+
				"save both with the same date format", name, changes[0].before.text, changes[0].after.text)
		}
	}
	return nil
}

// checkTimestampFormats refuses a side that has replaced dates or times of one format by those of a new one, if the other
// side wrote the old format. It compares whole columns, because a key that has lost its seconds matches no row of the base.
func (p *tablePair) checkTimestampFormats(other *tablePair) error {
	getInBase, getInSide := sync.OnceValue(p.base.findAllNotations), sync.OnceValue(p.side.findAllNotations)
	for index, name := range p.side.columns.names {
		written, otherWritten := p.getNotations().timestamps[name], other.getNotations().timestamps[name]
		for _, previous := range slices.Sorted(maps.Keys(otherWritten)) {
			if _, isShared := written[previous]; isShared || !p.isColumnEdited(name) {
				continue
			}
			inBase := getInBase().timestamps[name]
			// A spreadsheet may read only the dates up to the 12th of a month. A single cell among several is an edit.
			baseCount := inBase[previous].cellCount
			lostCount := baseCount - getInSide().timestamps[name][previous].cellCount
			isReplaced := baseCount > 0 && lostCount >= min(baseCount, max(2, baseCount/4))
			const format = "one side rewrote the dates or times of column %.80q in another format, as in %.40q, " +
				"and the other wrote %.40q; save both with the same format"
			if len(written) == 0 && baseCount > 1 && lostCount == baseCount {
				for change := range p.iterateChanges(p.side.rows.names...) {
					if change.columnName == name && strings.ContainsAny(change.after.text, decimalDigits) {
						return fmt.Errorf(format, name, change.after.text, otherWritten[previous].example) // an unknown format
					}
				}
			}
			for _, introduced := range slices.Sorted(maps.Keys(written)) {
				// checkDates cannot compare a rewritten key with the base's.
				hasRewrittenKeys := slices.Contains(p.side.keyIndexes, index) && min(lostCount, written[introduced].cellCount) > 1
				if (isReplaced || hasRewrittenKeys) && inBase[introduced].cellCount == 0 {
					return fmt.Errorf(format, name, written[introduced].example, otherWritten[previous].example)
				}
			}
		}
	}
	return nil
}

// checkRespelledKeys refuses a side that has a row key in another spelling of the same number or date, if the
// other side changed that row, or added, deleted or moved any.
func (p *tablePair) checkRespelledKeys(other *tablePair) error {
	if slices.Equal(p.side.rows.names, other.side.rows.names) {
		return nil
	}
	baseNames, hasOtherKeys := p.getRespelledRows(), !slices.Equal(p.base.rows.names, other.side.rows.names)
	for _, name := range p.side.rows.names {
		baseName, isFound := baseNames[name]
		if isFound && (hasOtherKeys || other.isRowChanged(baseName)) && isKeyRespelled(baseName, name) {
			baseKey, key := formatRowKey(baseName), formatRowKey(name)
			return fmt.Errorf("one side may have rewritten the row keys (%.80q as %.80q), "+
				"and the other changed the rows%s", baseKey, key, describeRespelling(baseKey, key))
		}
	}
	return nil
}

// isKeyRespelled reports whether two row keys differ only in the spelling of numbers and dates.
func isKeyRespelled(baseName, sideName string) bool {
	return slices.EqualFunc(splitRowKey(baseName), splitRowKey(sideName), func(baseCell, sideCell string) bool {
		return baseCell == sideCell || isRespelled(baseCell, sideCell)
	})
}

// checkNumericKeys refuses two new row keys that are equal under compare = "numeric", but would be two rows.
func (p *tablePair) checkNumericKeys(other *tablePair) error {
	if !p.side.rule.IsNumeric {
		return nil
	}
	sideNames := (&tablePair{base: p.side, side: other.side}).findEquivalentKeys(getFingerprint)
	for _, name := range listUnshared(&other.side.rows, &p.base.rows) {
		sideName, isDuplicate := p.numericKeys[name]
		if !isDuplicate {
			sideName, isDuplicate = sideNames[name]
			isDuplicate = isDuplicate && !p.base.rows.hasElement(sideName) && isKeyRespelled(sideName, name)
		}
		if isDuplicate {
			return fmt.Errorf("the sides have one row key in two spellings, %.80q and %.80q",
				formatRowKey(sideName), formatRowKey(name))
		}
	}
	return nil
}
