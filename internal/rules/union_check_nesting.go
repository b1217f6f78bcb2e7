package rules

import (
	"fmt"
	"slices"
	"strings"
)

// This file refuses a result in which a field has changed its nested mapping, item of a list, or TOML table.

// nestedLine identifies a line by its text and its parent's ID, which is 0 at the top level.
type nestedLine struct {
	parentID int
	text     string
}

// nestingIndex counts the lines of the three versions and the result by their parents.
type nestingIndex struct {
	ids map[nestedLine]int
	// lines and counts are indexed by ID. The counts of a line are indexed by version, and then have the result.
	lines  []nestedLine
	counts [][4]int32
}

func (n *nestingIndex) addLine(version int, line nestedLine) (id int) {
	id, isKnown := n.ids[line]
	if !isKnown {
		id, n.ids[line] = len(n.lines), len(n.lines)
		n.lines, n.counts = append(n.lines, line), append(n.counts, [4]int32{})
	}
	n.counts[id][version]++
	return id
}

// addVersion nests each of texts in the last line with less indentation. The first line after "[[name]]" identifies that table.
func (n *nestingIndex) addVersion(version int, texts []string, isHeading func(string) bool) {
	type parent struct{ id, indentation int }
	parents, tableHeading := []parent{{0, -1}}, ""
	for _, text := range texts {
		trimmed := strings.TrimLeft(text, paddingCharacters)
		switch indentation := len(text) - len(trimmed); {
		case isHeading(text) && strings.HasPrefix(text, "[["):
			tableHeading = text
		case isHeading(text):
			parents, tableHeading = []parent{{n.addLine(version, nestedLine{text: text}), -1}}, ""
		case !hasLetterOrDigit(text) || trimmed[0] == '#':
		case tableHeading != "":
			parents, tableHeading = []parent{{n.addLine(version, nestedLine{text: tableHeading + " " + text}), -1}}, ""
		default:
			for parents[len(parents)-1].indentation >= indentation {
				parents = parents[:len(parents)-1]
			}
			parents = append(parents, parent{n.addLine(version, nestedLine{parents[len(parents)-1].id, text}), indentation})
		}
	}
}

// checkNesting refuses a result in which the count of a line below a unique parent does not follow from the three versions.
func (m *unionMerger) checkNesting() error {
	const resultIndex = len(m.lines)
	if !slices.ContainsFunc(m.writtenTexts, func(text string) bool { return text != "" && !isUnindented(text) || strings.HasPrefix(text, "[[") }) {
		return nil
	}
	index := nestingIndex{ids: map[nestedLine]int{}, lines: make([]nestedLine, 1), counts: make([][4]int32, 1)}
	isHeading := selectHeadingPredicate(m.lines[baseIndex].texts, m.writtenTexts)
	for version, texts := range [...][]string{m.lines[baseIndex].texts, m.lines[leftIndex].texts, m.lines[rightIndex].texts, m.writtenTexts} {
		index.addVersion(version, texts, isHeading)
	}
	// If a side lacks a parent of the base, a new parent may be an edit of that.
	hasLostParent := slices.ContainsFunc(index.lines, func(line nestedLine) bool {
		count := index.counts[line.parentID]
		return count[baseIndex] > min(count[leftIndex], count[rightIndex])
	})
	for id, line := range index.lines {
		count, parentCount := index.counts[id], index.counts[line.parentID]
		if parentCount[resultIndex] == 0 || slices.Max(parentCount[:]) > 1 || isCountConserved(versions[int32](count[:resultIndex]), count[resultIndex]) {
			continue
		}
		parent := strings.TrimSpace(index.lines[line.parentID].text)
		isRecord := strings.HasSuffix(parent, ":") || strings.HasPrefix(parent, "- ") || strings.HasPrefix(parent, "[[")
		isNewLineLost := m.counts[line.text][baseIndex] == 0 && count[resultIndex] == 0
		if isRecord && (slices.Min(parentCount[:]) > 0 || !hasLostParent || isNewLineLost) {
			return fmt.Errorf("%.40q would be lost from the record %.40q, or would come from another record", strings.TrimSpace(line.text), parent)
		}
	}
	return nil
}
