package rules

import (
	"fmt"
	"iter"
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
	// dropsFraction is set if a number such as 1.00 became 1.
	dropsFraction bool
}

// findNotations examines the cells that the side added or changed.
func (p *tablePair) findNotations() notations {
	found := notations{
		numbers: map[notationKey]string{}, dates: map[string][]string{},
		reformattedDates: map[string]cellChange{}, exchangedDates: map[string][]cellChange{},
	}
	getBaseRowNames := sync.OnceValue(func() map[string]string {
		return p.rowRenames.selectNames(func(candidate rename) bool { return candidate.confidence < certain })
	})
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
		hasSameFormat := func(known string) bool { return !hasOtherDateFormat(known, value) }
		if !slices.ContainsFunc(found.dates[name], hasSameFormat) {
			found.dates[name] = append(found.dates[name], value)
		}
		if _, isKnown := found.reformattedDates[name]; !isKnown && hasOtherDateFormat(change.before.text, value) {
			found.reformattedDates[name] = change
		}
		if baseName, isRenamed := getBaseRowNames()[change.rowName]; isRenamed {
			baseCells := p.base.splitCells(p.base.rows.elements[baseName])
			change.before = p.base.getValue(baseCells, p.base.columns.elements[name])
		}
		if len(found.exchangedDates[name]) < 2 && hasExchangedDayAndMonth(change.before.text, value) {
			found.exchangedDates[name] = append(found.exchangedDates[name], change)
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

// checkDateOrder refuses a side that exchanged day and month in a column to which the other side wrote dates,
// or in a key column, where one key can then mean another row. One exchanged date may be a correction.
func (p *tablePair) checkDateOrder(written, otherWritten notations) error {
	for index, name := range p.side.columns.names {
		changes := written.exchangedDates[name]
		isContended := len(otherWritten.dates[name]) > 0 || slices.Contains(p.side.keyIndexes, index)
		if len(changes) > 1 && len(otherWritten.exchangedDates[name]) < 2 && isContended {
			return fmt.Errorf("one side exchanged day and month in column %.80q (%.40q as %.40q); "+
				"save both with the same date format", name, changes[0].before.text, changes[0].after.text)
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
	for name, twin := range p.iterateOtherAdditions(other) {
		if twin != "" || stripsZeros && hasLeadingZero(name) {
			return fmt.Errorf("one side rewrote the row keys (%.80q as %.80q), as a spreadsheet does, "+
				"and the other added row %.80q",
				formatRowKey(example.baseName), formatRowKey(example.sideName), formatRowKey(name))
		}
	}
	return nil
}

// checkNumericKeys refuses two new rows whose keys are equal under compare = "numeric", but not as text.
func (p *tablePair) checkNumericKeys(other *tablePair) error {
	if !p.side.rule.IsNumeric {
		return nil
	}
	for name, twin := range p.iterateOtherAdditions(other) {
		if twin != "" && getRowKey(twin) != getRowKey(name) && !p.base.rows.hasElement(twin) {
			return fmt.Errorf("the sides added one row key in two spellings, %.80q and %.80q",
				formatRowKey(twin), formatRowKey(name))
		}
	}
	return nil
}

// iterateOtherAdditions yields each row that only the other side added, with the row of the side that has
// its key in another spelling, or "".
func (p *tablePair) iterateOtherAdditions(other *tablePair) iter.Seq2[string, string] {
	_, unshared := listGaps(&other.side.rows, &p.side.rows)
	namesByFingerprint := map[string]string{}
	for _, name := range unshared.sideNames {
		namesByFingerprint[getKeyFingerprint(name)] = name
	}
	return func(yield func(name, twin string) bool) {
		for _, name := range unshared.baseNames {
			twin := namesByFingerprint[getKeyFingerprint(name)]
			if twin != "" && !isKeyRespelled(name, twin) {
				twin = ""
			}
			if !p.base.rows.hasElement(name) && !yield(name, twin) {
				return
			}
		}
	}
}

func hasLeadingZero(rowName string) bool {
	return slices.ContainsFunc(splitRowKey(rowName), func(cell string) bool {
		return len(cell) > 1 && cell[0] == '0' && isDigits(cell)
	})
}

func formatRowKey(rowName string) string { return strings.Join(splitRowKey(rowName), ", ") }
