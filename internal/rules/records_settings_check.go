package rules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file has the checks that turn an ambiguous merge of the strategy Settings into a conflict.

// findCounterpart returns the last line of t that is not blank, and the line of other with its section and name. Either may be nil.
func (t *settingsText) findCounterpart(other *settingsText) (last, counterpart *textRecord) {
	heading := t.sections.names[len(t.sections.names)-1]
	section := t.sections.elements[heading]
	if len(section.names) == 0 {
		return nil, nil
	}
	name := section.names[len(section.names)-1]
	if otherSection := other.sections.elements[heading]; otherSection != nil {
		counterpart = otherSection.elements[name]
	}
	return section.elements[name], counterpart
}

// seemsTruncated reports whether t, which has no final line break, has changed its last setting or lacks the last line
// of base. If base has no final line break either, the last line must be a prefix of its old version, or t must have done both.
func (t *settingsText) seemsTruncated(base *settingsText) bool {
	last, old := t.findCounterpart(base)
	baseLast, kept := base.findCounterpart(t)
	if last == nil || baseLast == nil {
		return false
	}
	isChanged, lacksEnd := last.getContent() != old.getContent(), kept == nil
	if baseLast.lines.getUnterminatedLine() == "" {
		return isChanged && old != nil || lacksEnd
	}
	return isChanged && (lacksEnd || strings.HasPrefix(old.getContent().text, last.getContent().text))
}

// ignoredInNames matches what some programs ignore in a name or heading, apart from case: white space, quotes and a comment.
var ignoredInNames = regexp.MustCompile(`\][ \t]*[#;].*|[ \t][#;] .*|[\s"'\]]`)

// checkSpellings refuses a name that only one side added, if the other added another spelling of it, or both lack one that base has.
func checkSpellings[Element any](names versions[*sequence[Element]], kind string) error {
	normalizeName := func(name string) string { return strings.ToLower(ignoredInNames.ReplaceAllString(name, "")) }
	for _, side := range sideIndexes {
		base, own, other := names[baseIndex], names[side], names[getOtherSide(side)]
		added := map[string]string{}
		for _, name := range listUnshared(own, base) {
			if !other.hasElement(name) && !strings.HasPrefix(name, "\n") {
				added[normalizeName(name)] = name
			}
		}
		if len(added) == 0 {
			continue
		}
		for verb, changed := range [][]string{listUnshared(other, base), listUnshared(base, other)} {
			for _, name := range slices.DeleteFunc(changed, own.hasElement) {
				if spelling, isAdded := added[normalizeName(name)]; isAdded {
					return fmt.Errorf("one side added the %s %.40q, and the other %s %.40q", kind, spelling, []string{"added", "deleted"}[verb], name)
				}
			}
		}
	}
	return nil
}

// checkContinuations refuses a merge that separates a line with a final backslash from the line that a side put after
// it, or that joins it to another line. The backslash may continue a value, or end a Windows path.
func checkContinuations(lines versions[*lineList], merged *lineList) error {
	listPairs := func(list *lineList) (pairs *sequence[struct{}]) {
		pairs = &sequence[struct{}]{}
		for index := 1; index < len(list.texts); index++ {
			if strings.HasSuffix(list.texts[index-1], `\`) {
				pairs.addElement(list.texts[index-1]+"\n"+list.texts[index], &struct{}{})
			}
		}
		return pairs
	}
	pairs, mergedPairs := mapVersions(lines, listPairs), listPairs(merged)
	for _, pair := range slices.Concat(pairs[leftIndex].names, pairs[rightIndex].names, mergedPairs.names) {
		isInLeft, isInRight := pairs[leftIndex].hasElement(pair), pairs[rightIndex].hasElement(pair)
		isExpected := isInLeft && isInRight || (isInLeft || isInRight) && !pairs[baseIndex].hasElement(pair)
		if mergedPairs.hasElement(pair) != isExpected {
			return fmt.Errorf("both sides changed the lines %.80q, of which the first ends in a backslash and may continue in the second", pair)
		}
	}
	return nil
}
