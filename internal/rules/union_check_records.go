package rules

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// A diff can match a line with an equal line of another record. This file infers records in any format, from the base or else
// a side, and refuses a result in which a field has changed its record. What it infers only raises a conflict.

// fieldLayout describes records that each start with a line of their own, and have fields with the same names.
type fieldLayout struct {
	isStart func(text string) bool
	// isRepeated has the results of getLeadingWord that occur twice in one record. Every other line is a field.
	isRepeated map[string]bool
	// isRegular is set if no record repeats a field, and hasDistinctStarts is true. The lines are then no entries of one list.
	isRegular bool
	// isTitle reports the lines that end the section of the records. It is nil if the records are in no section.
	isTitle func(text string) bool
}

// commentCharacters are those of the marker of a comment.
const commentCharacters = "#;/% "

// getLeadingWord returns the marker of line and its first word, without digits.
func getLeadingWord(line string) string {
	marker := getLineMarker(line)
	end := strings.IndexFunc(line[len(marker):], func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(":=>", character)
	})
	if end >= 0 {
		line = line[:len(marker)+end]
	}
	return removeDigits(line)
}

func isUnindented(line string) bool {
	return line != "" && line[0] != ' ' && line[0] != '\t'
}

// findFieldLayout looks for records that start at or above the first unrepeated heading or "name:" line, and then for
// records within each section below such a line.
func (m *unionMerger) findFieldLayout(version int, isHeading func(string) bool) (_ fieldLayout, isFound bool) {
	sample := m.lines[version].texts[:min(sampleLineCount, len(m.lines[version].texts))]
	isTitle := func(text string) bool { return m.isUnique(text) && (isHeading(text) || strings.HasSuffix(text, ":")) }
	findSectionEnd := func() int {
		if index := slices.IndexFunc(sample, isTitle); index >= 0 {
			return index + 1
		}
		return len(sample)
	}
	if layout, isFound := m.findRecordStarts(version, sample, findSectionEnd()); isFound {
		return layout, true
	}
	for len(sample) > 0 {
		sample = sample[findSectionEnd():]
		end := findSectionEnd()
		if layout, isFound := m.findRecordStarts(version, sample[:end], end); isFound {
			layout.isTitle = isTitle
			return layout, true
		}
	}
	return fieldLayout{}, false
}

// findRecordStarts takes for the starts the earliest kind of line that never repeats, and that has fields below it.
// That kind must occur among the first candidateCount lines. The records of a side must be regular.
func (m *unionMerger) findRecordStarts(version int, lines []string, candidateCount int) (_ fieldLayout, isFound bool) {
	words, markers, isTried := mapSlice(lines, getLeadingWord), mapSlice(lines, getLineMarker), map[string]bool{}
	for index := range candidateCount {
		for _, kind := range []struct {
			get    func(string) string
			values []string
		}{{getLeadingWord, words}, {getLineMarker, markers}} {
			start := kind.values[index]
			if strings.TrimSpace(start) == "" || isTried[start] {
				continue
			}
			if isTried[start] = true; !isUnindented(lines[index]) && hasOuterLine(lines[index:], kind.values[index:]) {
				continue
			}
			isStart := func(index int) bool { return kind.values[index] == start }
			isRepeated, hasFields := m.findFields(lines, words, isStart)
			isRegular := isRepeated != nil && len(isRepeated) == 0 && strings.Trim(start, commentCharacters) != "" && hasDistinctStarts(lines, isStart)
			if isRegular || hasFields && version == baseIndex {
				return fieldLayout{isStart: func(text string) bool { return kind.get(text) == start }, isRepeated: isRepeated, isRegular: isRegular}, true
			}
		}
	}
	return fieldLayout{}, false
}

// hasDistinctStarts reports whether lines has several starts, each with fields below it. All fields must have one form, and
// differ from each start in that, or in their number of words.
func hasDistinctStarts(lines []string, isStart func(index int) bool) bool {
	type lineForm struct {
		marker     string
		isLabelled bool
	}
	type lineSize struct {
		form      lineForm
		wordCount int
	}
	startCount, isEmpty, isStartSize, fieldForms := 0, false, map[lineSize]bool{}, map[lineForm]bool{}
	for index, text := range lines {
		form := lineForm{strings.TrimSpace(strings.TrimSuffix(getLineMarker(text), "-")), strings.ContainsAny(text, ":=")} // without a sign
		switch {
		case isStart(index):
			startCount++
		case startCount == 0 || !hasLetterOrDigit(text):
			continue
		default:
			fieldForms[form] = true
		}
		size := lineSize{form, len(strings.Fields(text))}
		if wasStart, isKnown := isStartSize[size]; isKnown && wasStart != isStart(index) || isEmpty && isStart(index) || len(fieldForms) > 1 {
			return false
		}
		isStartSize[size], isEmpty = isStart(index), isStart(index)
	}
	return startCount > 1 && !isEmpty
}

// hasOuterLine reports whether an unindented line with a letter or digit precedes the second of lines whose kind is kinds[0].
// An indented line of that kind is then a field of such outer lines, and no start.
func hasOuterLine(lines, kinds []string) bool {
	return slices.ContainsFunc(lines[:1+slices.Index(kinds[1:], kinds[0])], func(text string) bool { return isUnindented(text) && hasLetterOrDigit(text) })
}

// findFields returns fieldLayout.isRepeated for lines, whose leading words are words. hasFields is set if no start repeats,
// several records have one field or every other line is indented, most records have some field, and most other lines are
// fields. A log of one-line entries rarely qualifies.
func (m *unionMerger) findFields(lines, words []string, isStart func(index int) bool) (isRepeated map[string]bool, hasFields bool) {
	recordCount, lastRecord := 0, map[string]int{}
	var commonWords, otherWords []string
	emptyCount := 0
	isRepeated = map[string]bool{}
	for index, word := range words {
		if isStart(index) && (index+1 == len(words) || isStart(index+1)) {
			emptyCount++
		} else if recordCount > 0 && !isStart(index) {
			otherWords = append(otherWords, word)
		}
		switch {
		case isStart(index) && !m.isUnique(lines[index]):
			return nil, false
		case isStart(index):
			recordCount++
		case recordCount == 0:
		case lastRecord[word] == recordCount:
			isRepeated[word] = true
		default:
			if lastRecord[word] > 0 && strings.TrimSpace(word) != "" {
				commonWords = append(commonWords, word)
			}
			lastRecord[word] = recordCount
		}
	}
	isField := func(word string) bool { return !isRepeated[word] }
	lineCount := len(otherWords)
	isNested := recordCount > 1 && !slices.ContainsFunc(otherWords, isUnindented)
	return isRepeated, (isNested || slices.ContainsFunc(commonWords, isField)) && 2*emptyCount < recordCount &&
		2*len(slices.DeleteFunc(otherWords, isField)) < lineCount
}

// startWord replaces the leading word of each start.
const startWord = "\n"

// checkRecords refuses a result in which the count of a field in its record does not follow from the three versions.
func (m *unionMerger) checkRecords() error {
	isHeading := findSections([][]string{m.lines[baseIndex].texts, m.writtenTexts})
	for version := range m.lines {
		if layout, isFound := m.findFieldLayout(version, isHeading); isFound {
			return m.checkLayout(layout)
		}
	}
	return nil
}

func (m *unionMerger) checkLayout(layout fieldLayout) error {
	lists := [...][]string{m.lines[baseIndex].texts, m.lines[leftIndex].texts, m.lines[rightIndex].texts, m.writtenTexts}
	wordLists := mapSlice(lists[:], func(list []string) []string {
		return mapSlice(list, func(text string) string {
			if layout.isStart(text) {
				return startWord
			}
			return getLeadingWord(text)
		})
	})
	isStart := func(word string) bool { return word == startWord }
	opening := findRecordOpening(wordLists[:len(m.lines)], isStart)
	err := m.checkFields(layout, lists, wordLists, opening)
	if err == nil {
		return nil
	}
	// Lines such as "" or "---" may separate the records, and so precede every start but the first, and do not end the text.
	separated := findRecordOpening(mapSlice(wordLists[:len(m.lines)], func(words []string) []string {
		return words[1+slices.Index(words, startWord):]
	}), isStart)
	for len(separated) > len(opening) && slices.ContainsFunc(separated[:len(separated)-len(opening)], hasLetterOrDigit) {
		separated = separated[1:]
	}
	if baseWords := wordLists[baseIndex]; len(separated) <= len(opening) || slices.Contains(separated, baseWords[len(baseWords)-1]) {
		return err
	}
	return m.checkFields(layout, lists, wordLists, separated)
}

// checkFields is checkRecords for the three versions and the result, with their leading words. The lines of opening
// belong to the record whose start they precede. Blank ones at the end of the text belong to none.
func (m *unionMerger) checkFields(layout fieldLayout, lists [4][]string, wordLists [][]string, opening []string) error {
	const resultIndex = len(m.lines)
	var fields []sectionLine
	counts := map[sectionLine][len(lists)]int32{}
	for index, list := range lists {
		start := ""
		for position, text := range list {
			if next := position + len(opening); next < len(list) && wordLists[index][next] == startWord {
				start = list[next]
			} else if wordLists[index][position] == startWord || layout.isTitle != nil && layout.isTitle(text) {
				start = text
			} else if rest := list[position:]; slices.Equal(rest, opening) && strings.Join(rest, "") == "" {
				break
			}
			if word := wordLists[index][position]; word != startWord && !layout.isRepeated[word] {
				for _, field := range []sectionLine{{heading: start, text: text}, {heading: start, text: word, isName: true}} {
					count, isKnown := counts[field]
					if count[index]++; !isKnown {
						fields = append(fields, field)
					}
					counts[field] = count
				}
			}
		}
	}
	isMoved := func(field sectionLine) bool {
		return min(counts[field][leftIndex], counts[field][rightIndex]) < counts[field][baseIndex]
	}
	hasOwnMarker := func(field sectionLine) bool {
		return field.heading != "" && getLineMarker(field.text) != getLineMarker(field.heading)
	}
	isSorted := slices.ContainsFunc(fields, func(field sectionLine) bool { return isMoved(field) && isUnindented(field.text) })
	isIrregular := func(texts []string) bool {
		return !layout.isRegular || !hasDistinctStarts(texts, func(index int) bool { return layout.isStart(texts[index]) })
	}
	isSorted = isSorted && slices.ContainsFunc(lists[leftIndex:resultIndex], isIrregular)
	if m.isList && m.hasOnlyAdditions() && (isSorted || !layout.isRegular && !slices.ContainsFunc(fields, hasOwnMarker)) {
		return nil // a side has sorted the lines, or they are entries of one list
	}
	if index := slices.IndexFunc(fields, func(field sectionLine) bool {
		count := counts[field]
		return !isCountConserved(versions[int32](count[:resultIndex]), count[resultIndex])
	}); index >= 0 {
		return fmt.Errorf("%.40q would be lost from the record %.40q, or would come from another record", fields[index].text, fields[index].heading)
	}
	return nil
}
