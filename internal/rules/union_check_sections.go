package rules

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// getHeadingPattern returns the pattern of a heading of INI, TOML or Markdown. A single "#" more often starts a comment.
var getHeadingPattern = compileOnFirstUse(`^(##+ |\[+\pL[^\]]*\]+$)`)

// sectionLine is a line with the heading above it and, if it is indented, the "name:" line that it is nested in.
type sectionLine struct{ heading, parent, text string }

// checkSections refuses a result that has a line in a section or record in which neither side has it.
func (m *unionMerger) checkSections() error {
	isHeading := getHeadingPattern().MatchString
	if !slices.ContainsFunc(m.writtenTexts, isHeading) {
		prefix := m.findRecordPrefix()
		isHeading = func(text string) bool { return prefix != "" && strings.HasPrefix(text, prefix) }
	}
	isInSide := map[sectionLine]bool{}
	for _, side := range sideIndexes {
		for line := range iterateSectionLines(m.lines[side].texts, isHeading) {
			isInSide[line] = true
		}
	}
	for line := range iterateSectionLines(m.writtenTexts, isHeading) {
		if !isInSide[line] {
			return fmt.Errorf("the line %.40q would be under %.40q, where neither side has it",
				line.text, strings.TrimSpace(line.heading+" "+line.parent))
		}
	}
	return nil
}

// findRecordPrefix returns the first "name:" or "name=" of the result, if it starts several lines, and other lines
// follow each of them. Otherwise it returns "".
func (m *unionMerger) findRecordPrefix() (prefix string) {
	recordCount, wasFirstField := 0, false
	for _, text := range m.writtenTexts {
		if prefix == "" {
			prefix = text[:1+strings.IndexAny(text, ":=")]
		}
		isFirstField := prefix != "" && strings.HasPrefix(text, prefix)
		if isFirstField && wasFirstField {
			return ""
		}
		if wasFirstField = isFirstField; isFirstField {
			recordCount++
		}
	}
	if recordCount < 2 || wasFirstField {
		return ""
	}
	return prefix
}

// iterateSectionLines yields the lines of texts that have a heading or a parent, and are not empty.
func iterateSectionLines(texts []string, isHeading func(string) bool) iter.Seq[sectionLine] {
	return func(yield func(sectionLine) bool) {
		var heading, parent string
		for _, text := range texts {
			if text == "" {
				continue
			}
			isIndented := text[0] == ' ' || text[0] == '\t'
			if !isIndented {
				parent = ""
			}
			if isHeading(text) {
				heading = text
			} else if (heading != "" || parent != "") && !yield(sectionLine{heading, parent, text}) {
				return
			}
			if !isIndented && strings.HasSuffix(text, ":") {
				parent = text
			}
		}
	}
}
