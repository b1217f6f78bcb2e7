package rules

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
)

// Of two insertions at one position, the second no longer follows the line that it follows on its side. This file refuses
// that if the first starts a record, and the second continues one. It needs no pattern for titles, and no distinct ones.

// adjacentInsertions has the lines that the sides inserted before the base's line at baseLineIndex, in the order of the result.
type adjacentInsertions struct {
	baseLineIndex int
	first, second []string
}

// The levels of lines. A line belongs to the last line of a lower level above it.
const (
	proseLevel = iota
	fieldLevel
	itemLevel
)

var (
	// getEntryPattern returns the pattern of a line that starts with a number, a date and time, or a log level in capitals.
	getEntryPattern = compileOnFirstUse(`^\s*[\[(]?\s*([-+.]?\d|(\pL{3},? +){1,2}\d[\d ,]* \d\d?:\d\d|(TRACE|DEBUG|INFO|NOTICE|WARN|WARNING|ERROR|CRITICAL|FATAL)\b)`)
	// getFieldPattern has the name in "name: value" or "name=value" as group 1. A time or URL does not match.
	getFieldPattern = compileOnFirstUse(`^\s*([*_"]*\pL[^:=,;\t]*?)\s*(=|:$|:[\s*]|:[^\d/\\])`)
	getItemPattern  = compileOnFirstUse(`^\s*([-*+•]|\d{1,3}[.)])\s`)
	// getRulerPattern matches an underline or a separator.
	getRulerPattern = compileOnFirstUse(`^[-=~*_#]{3,}\s*$`)
)

// classifyLine returns the level of text, and the name of a field. That of "Run 3: ok" is "Run", and that of each item of a list is "-".
func classifyLine(text string) (level int, name string) {
	if getItemPattern().MatchString(text) {
		return itemLevel, "-"
	}
	if name = getSettingName(text); name == "" {
		match := getFieldPattern().FindStringSubmatch(text)
		if match == nil {
			return proseLevel, ""
		}
		name = match[1]
	}
	if getEntryPattern().MatchString(text) {
		return proseLevel, ""
	} else if word, isNumbered := strings.CutSuffix(strings.TrimRight(name, decimalDigits), " "); isNumbered {
		return fieldLevel, word
	}
	return fieldLevel, name
}

// firstOccurrence describes the first line with a name of classifyLine. isTitled is set if a line of a lower level precedes it.
type firstOccurrence struct {
	index    int
	isTitled bool
}

// getTitleKey returns a text that is equal for "Sample 1" and "Sample 2", and is no name of classifyLine.
func getTitleKey(text string) string { return "\n" + removeDigits(text) }

// findFirstOccurrences also has the result of getTitleKey for each line of prose, other than a comment. Its isTitled is set
// if a field always follows it.
func findFirstOccurrences(texts []string) map[string]firstOccurrence {
	occurrences, lowestLevel, title := map[string]firstOccurrence{}, itemLevel, ""
	for index, text := range texts {
		if hasLetterOrDigit(text) {
			level, name := classifyLine(text)
			if _, isKnown := occurrences[name]; !isKnown {
				occurrences[name] = firstOccurrence{index, lowestLevel < level}
			}
			if _, isKnown := occurrences[title]; title != "" && (!isKnown || level != fieldLevel) {
				occurrences[title] = firstOccurrence{index, level == fieldLevel}
			}
			if lowestLevel, title = min(lowestLevel, level), ""; level == proseLevel && !strings.ContainsAny(text[:1], commentCharacters) {
				title = getTitleKey(text)
			}
		}
	}
	if title != "" { // no field follows the last line
		delete(occurrences, title)
	}
	return occurrences
}

// checkAdjacentInsertions refuses a result in which lines that may continue a record follow the other side's new record.
func (m *unionMerger) checkAdjacentInsertions() error {
	baseTexts := m.lines[baseIndex].texts
	getOccurrences := sync.OnceValue(func() map[string]firstOccurrence { return findFirstOccurrences(baseTexts) })
	for _, insertions := range m.adjacentInsertions {
		above := baseTexts[max(0, insertions.baseLineIndex-maxRecordLength):insertions.baseLineIndex]
		// If the first insertion has a comment, that may be a title.
		if texts := slices.DeleteFunc(slices.Clone(insertions.second), isComment); findFirstText(texts) != "" && !slices.ContainsFunc(insertions.first, isComment) {
			insertions.second = texts
		}
		text := findFirstText(insertions.second)
		if text == "" || len(above) == 0 {
			continue
		}
		if insertions.separatesFromTitle(above, getOccurrences) || insertions.repeatsRecord(above, getOccurrences) || m.separatesByRuler(insertions, above) {
			return fmt.Errorf("at line %d of the base, %.40q would follow the other side's new record, and may belong to the previous one",
				1+insertions.baseLineIndex, text)
		}
	}
	return nil
}

// separatesFromTitle reports whether a.second starts with a field or item, and a.first has a title: a line of a lower level,
// if the base has a similar one, or has one of the names below it below a title too.
// above has the last lines of the base before the insertions.
func (a adjacentInsertions) separatesFromTitle(above []string, getOccurrences func() map[string]firstOccurrence) bool {
	start := findFirstText(a.second)
	startLevel, startName := classifyLine(start)
	if startLevel == proseLevel {
		return false
	}
	// A field that the last record already has starts a new one, if that record has ended, or both insertions start with it.
	_, firstName := classifyLine(findFirstText(a.first))
	if lastLevel, _ := classifyLine(findLastText(above)); (lastLevel == proseLevel || firstName == startName) && endsWithField(above, startName) {
		return false
	}
	title, indentation := "", measureIndentation(start)
	for _, text := range a.first {
		level, name := classifyLine(text)
		if start, isKnown := getOccurrences()[startName]; title != "" && level == fieldLevel && isKnown && firstName == startName {
			if next, isNextKnown := getOccurrences()[name]; !isNextKnown || start.index < next.index {
				return false // each record starts with that name, and has the prose inside it
			}
		}
		if title != "" && level >= startLevel && (getOccurrences()[name].isTitled || getOccurrences()[title].isTitled) {
			return true
		}
		if level < startLevel && hasLetterOrDigit(text) && measureIndentation(text) <= indentation {
			title = getTitleKey(text)
		}
	}
	return false
}

// repeatsRecord reports whether a.first repeats the first name of the last record of above, and another of its names, and a.second
// starts with a field that this record lacks. Such records need no title, but none may have a name twice.
func (a adjacentInsertions) repeatsRecord(above []string, getOccurrences func() map[string]firstOccurrence) bool {
	start := findFirstText(a.second)
	startLevel, startName := classifyLine(start)
	if startLevel != fieldLevel {
		return false
	}
	indentation := measureIndentation(start)
	oldNames, newNames := listLineNames(above, indentation), listLineNames(a.first, indentation)
	keyIndex := slices.IndexFunc(newNames, func(name string) bool { return name != "" && slices.Contains(oldNames, name) })
	if keyIndex < 0 {
		return false
	}
	key := newNames[keyIndex]
	_, nextName := classifyLine(findFirstText(a.second[slices.Index(a.second, start)+1:]))
	if nextName == key && (opensBlock(start) || hasNamedTitles(oldNames, key)) {
		return false
	}
	// More indented lines start no record. They may be its only fields, or repeat a name within it.
	return repeatsNames(oldNames, newNames, key, startName, getOccurrences) ||
		repeatsNames(listLineNames(above, math.MaxInt), listLineNames(a.first, math.MaxInt), key, startName, getOccurrences)
}

// repeatsNames is repeatsRecord for the names of above and a.first, whose records start with key. startName is that of a.second.
func repeatsNames(oldNames, newNames []string, key, startName string, getOccurrences func() map[string]firstOccurrence) bool {
	keyIndex := slices.Index(newNames, key)
	var record, lastRecord []string
	for index, name := range slices.Concat(oldNames, newNames[:min(len(newNames), maxRecordLength)]) {
		switch {
		case name == key && len(record) == 1, name != key && name != "" && slices.Contains(record, name):
			return false
		case name == key:
			record = []string{key}
		case record != nil:
			record = append(record, name)
		}
		if index < len(oldNames) {
			lastRecord = record
		}
	}
	// A line that starts the records rules out key: prose that a.first lacks, or a name that the base has earlier.
	isOtherStart := func(name string) bool {
		return name == "" && !slices.Contains(newNames[keyIndex:], "") || name != "" && getOccurrences()[name].index < getOccurrences()[key].index
	}
	return !slices.Contains(lastRecord, startName) && !slices.ContainsFunc(lastRecord, isOtherStart) &&
		slices.ContainsFunc(newNames[keyIndex:], func(name string) bool { return name != "" && slices.Contains(lastRecord[1:], name) })
}

// hasNamedTitles reports whether names has key several times, each after a name that occurs once, and so is its title.
func hasNamedTitles(names []string, key string) bool {
	titleCount := 0
	for index := 1; index < len(names); index++ {
		if title := names[index-1]; names[index] == key {
			if titleCount++; slices.Contains(names[:index-1], title) || slices.Contains(names[index:], title) {
				return false
			}
		}
	}
	return titleCount > 1
}

// listLineNames returns the name of each field of texts, and "" for each line of prose, up to maxIndentation.
func listLineNames(texts []string, maxIndentation int) (names []string) {
	for _, text := range texts {
		if level, name := classifyLine(text); level != itemLevel && hasLetterOrDigit(text) && measureIndentation(text) <= maxIndentation {
			names = append(names, name)
		}
	}
	return names
}

// endsWithField reports whether the last fields of texts that no prose separates include one with fieldName.
func endsWithField(texts []string, fieldName string) bool {
	hasField := false
	for _, text := range slices.Backward(texts) {
		switch level, name := classifyLine(text); {
		case level == fieldLevel && name == fieldName:
			return true
		case level == fieldLevel:
			hasField = true
		case level == proseLevel && hasField && hasLetterOrDigit(text):
			return false
		}
	}
	return false
}

// separatesByRuler reports whether only the first of insertions has an underline or separator of the base, and the
// second may continue the lines above it.
func (m *unionMerger) separatesByRuler(insertions adjacentInsertions, above []string) bool {
	isRuler := getRulerPattern().MatchString
	for _, text := range slices.Backward(above) {
		if isRuler(text) {
			return false
		} else if hasLetterOrDigit(text) {
			break
		}
	}
	return slices.ContainsFunc(insertions.first, isRuler) && !slices.ContainsFunc(insertions.second, isRuler) &&
		slices.ContainsFunc(above, isRuler) && !getEntryPattern().MatchString(findFirstText(insertions.second))
}

func isComment(text string) bool {
	marker, _, _ := strings.Cut(strings.TrimSpace(text), " ")
	return marker == "#" || marker == ";" || marker == "//"
}

// findFirstText returns the first of texts that has a letter or digit, or "".
func findFirstText(texts []string) string {
	if index := slices.IndexFunc(texts, hasLetterOrDigit); index >= 0 {
		return texts[index]
	}
	return ""
}

func measureIndentation(text string) int {
	return len(text) - len(strings.TrimLeft(text, paddingCharacters))
}
