package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// This file refuses a result in which a line has changed its parent: the last line with less indentation, or else its heading.

// noParent is the index of the parent of a top-level line.
const noParent = -1

// maxHeadingDepth is the number of levels of headings. Their indentation counts as negative.
const maxHeadingDepth = 8

// getAlignedCellPattern returns the pattern of a line that starts with a number, a log level or an indented word such
// as "Running", its group 1.
var getAlignedCellPattern = compileOnFirstUse(`^ {0,16}([-+]?\d[\d.:/eE+-]{0,32}|[A-Z]{3,8}| [A-Z][a-z]{2,16})(?:[\s,;%]|$)`)

// outline is a text with the nesting of its lines.
type outline struct {
	texts   []string
	parents []int
	// ends has, for each line, the index after the last line that is nested in it.
	ends []int
}

// parseOutline nests no line in one whose first cell ends in the same column, since that indentation is alignment.
// So is that of a row of numbers, unless the line above it opens a block.
func parseOutline(texts []string, isHeading func(string) bool) outline {
	type candidate struct{ index, indentation, cellEnd int }
	parsed := outline{texts, slices.Repeat([]int{noParent}, len(texts)), make([]int, len(texts))}
	var candidates []candidate
	for index, text := range texts {
		trimmed := strings.TrimLeft(text, paddingCharacters)
		line := candidate{index: index, indentation: len(text) - len(trimmed)}
		if isHeading(text) {
			line.indentation = -maxHeadingDepth
			for _, other := range candidates {
				if other.indentation < -1 && isSubheading(text, texts[other.index]) {
					line.indentation = other.indentation + 1
				}
			}
		} else if trimmed == "" || trimmed[0] == '#' {
			continue
		} else if match := getAlignedCellPattern().FindStringSubmatchIndex(text); match != nil {
			line.cellEnd = match[3]
		}
		for _, other := range slices.Backward(candidates) {
			if other.indentation < line.indentation && (line.cellEnd == 0 || other.cellEnd != line.cellEnd) {
				if other.indentation < 0 || !isDataRow(text[:line.cellEnd]) || opensBlock(texts[other.index]) {
					parsed.parents[index] = other.index
				}
				break
			}
		}
		candidates = append(slices.DeleteFunc(candidates, func(other candidate) bool {
			return other.indentation > line.indentation || other.indentation == line.indentation && (line.cellEnd == 0 || other.cellEnd == line.cellEnd)
		}), line)
	}
	for index, parent := range slices.Backward(parsed.parents) {
		if parsed.ends[index] = max(parsed.ends[index], index+1); parent != noParent && hasLetterOrDigit(texts[parsed.ends[index]-1]) {
			parsed.ends[parent] = max(parsed.ends[parent], parsed.ends[index])
		}
	}
	return parsed
}

// isSubheading reports whether text is to heading as "[a.b]" is to "[[a]]", or "### b" to "## a".
func isSubheading(text, heading string) bool {
	if name, isArray := strings.CutPrefix(heading, "[["); isArray {
		name, _, _ = strings.Cut(name, "]")
		return strings.HasPrefix(removeKeySyntax(text), removeKeySyntax(name)+".")
	}
	marker, _, _ := strings.Cut(heading, " ")
	return marker[0] == '#' && strings.HasPrefix(text, marker+"#")
}

// removeKeySyntax returns a heading of TOML without its opening brackets, padding and quotes.
func removeKeySyntax(heading string) string {
	return strings.Join(strings.FieldsFunc(heading, func(character rune) bool { return strings.ContainsRune("[ \t\"'", character) }), "")
}

// isDataRow reports whether the first cell of a line is a number or a time.
func isDataRow(firstCell string) bool { return strings.TrimRight(firstCell, "0123456789") != firstCell }

// opensBlock reports whether text is an item of a list, or ends with punctuation that announces more lines.
func opensBlock(text string) bool {
	text = strings.TrimSpace(text)
	return strings.HasPrefix(text, "- ") || strings.TrimRight(text, ":=[{(|>") != text
}

// getRecordStart returns the line at index, and up to nestedCount of those that are nested in it.
func (o outline) getRecordStart(index, nestedCount int) []string {
	return o.texts[index:min(o.ends[index], index+1+nestedCount)]
}

// nestedLine identifies a line by its text and its parent's ID, which is 0 at the top level.
type nestedLine struct {
	parentID int
	text     string
}

// raiseKeyLengths raises, for the text of each parent, the number of nested lines that tell it from its equal siblings.
func (o outline) raiseKeyLengths(keyLengths map[string]int) {
	siblings := map[nestedLine][][]string{}
	for index, text := range o.texts {
		if line := (nestedLine{o.parents[index], text}); o.ends[index] > index+1 {
			siblings[line] = append(siblings[line], o.getRecordStart(index, maxRecordLength))
		}
	}
	for line, records := range siblings {
		length := keyLengths[line.text]
		if strings.HasPrefix(line.text, "[[") { // an element of an array, even if it is the only one
			length = max(length, 1)
		}
		slices.SortFunc(records, slices.Compare)
		for index, record := range records[1:] {
			length = max(length, trimCommonEnds(records[index], record, hunk{0, len(records[index]), 0, len(record)}).oldStart)
		}
		keyLengths[line.text] = length
	}
}

// findRenamedParents maps the new text of each parent that a side edited, without editing a line in it, to its text in base.
func (m *unionMerger) findRenamedParents(base outline) map[string]string {
	baseTexts := map[string]string{}
	for _, side := range sideIndexes {
		hunks := m.lines[side].hunks
		for index, change := range hunks {
			if change.getOldCount() != 1 || change.getNewCount() != 1 {
				continue
			}
			oldText, newText, end := base.texts[change.oldStart], m.lines[side].texts[change.newStart], base.ends[change.oldStart]
			isOnlyEdit := end > change.oldEnd && (index+1 == len(hunks) || hunks[index+1].oldStart > end)
			if isOnlyEdit && m.isUnique(newText) && m.counts[newText][baseIndex] == 0 && m.counts[oldText][side] < m.counts[oldText][baseIndex] {
				baseTexts[newText] = oldText
			}
		}
	}
	return baseTexts
}

// checkNesting refuses a result in which the count of a line below its parent does not follow from the three versions.
func (m *unionMerger) checkNesting() error {
	const resultIndex = len(m.lines)
	isNested := func(text string) bool {
		return text != "" && !isUnindented(text) || strings.HasPrefix(text, "[[") || strings.HasPrefix(text, "### ")
	}
	if !slices.ContainsFunc(m.lines[:], func(list *lineList) bool { return slices.ContainsFunc(list.texts, isNested) }) {
		return nil
	}
	isHeading := selectHeadingPredicate(m.lines[baseIndex].texts, m.writtenTexts)
	outlines, keyLengths := []outline{parseOutline(m.lines[baseIndex].texts, isHeading)}, map[string]int{}
	baseTexts := m.findRenamedParents(outlines[baseIndex])
	for _, texts := range [][]string{m.lines[leftIndex].texts, m.lines[rightIndex].texts, m.writtenTexts} {
		outlines = append(outlines, parseOutline(mapSlice(texts, func(text string) string { return cmp.Or(baseTexts[text], text) }), isHeading))
	}
	for _, parsed := range outlines {
		parsed.raiseKeyLengths(keyLengths)
	}
	// lines and counts are indexed by ID. The counts of a line are indexed by version, and then have the result.
	ids, lines, counts := map[nestedLine]int{}, make([]nestedLine, 1), make([][resultIndex + 1]int32, 1)
	for version, parsed := range outlines {
		lineIDs := make([]int, 1+len(parsed.texts)) // starts with that of noParent
		for index, text := range parsed.texts {
			_, isParent := keyLengths[text]
			if parsed.parents[index] == noParent && !isParent || parsed.ends[index] == index+1 && !hasLetterOrDigit(text) {
				continue
			}
			line := nestedLine{lineIDs[1+parsed.parents[index]], strings.Join(parsed.getRecordStart(index, keyLengths[text]), "\n")}
			if ids[line] == 0 {
				ids[line], lines, counts = len(lines), append(lines, line), append(counts, [resultIndex + 1]int32{})
			}
			lineIDs[1+index] = ids[line]
			counts[ids[line]][version]++
		}
	}
	for id, line := range lines {
		count := counts[id]
		if line.parentID != 0 && counts[line.parentID][resultIndex] == 0 || isCountConserved(versions[int32](count[:resultIndex]), count[resultIndex]) {
			continue
		} else if line.parentID == 0 {
			return fmt.Errorf("both sides edited the record %.80q, or one of its lines would come from another record", line.text)
		}
		return fmt.Errorf("%.40q would be lost from the record %.80q, or would come from another record",
			strings.TrimSpace(line.text), strings.TrimSpace(lines[line.parentID].text))
	}
	return nil
}
