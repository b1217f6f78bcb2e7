package rules

import (
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cuvela/bkv/internal/failure"
)

// BaseHead stands for the base in Choice.Head.
const BaseHead = -1

// Resolution decides conflicts between elements. Every edit that is not in conflict is kept. Its heads are indexes
// for the HeadReader.
type Resolution struct {
	// Preferred lists heads by descending priority. The first one that changed an element wins its conflict,
	// so a conflict only among other heads remains.
	Preferred []int
	// Choices take precedence over Preferred. The last one for a location counts.
	Choices []Choice
	// OmitsValues leaves out the Base and Heads of the elements that remain in conflict, which saves parsing
	// every head again.
	OmitsValues bool
	// ReadWithout, unless nil, returns a reader that gives each head its base against the earlier heads other than rejectedHeads.
	// The usual base may have edits that only a rejected head contains, and the other heads would seem to have undone those.
	ReadWithout func(rejectedHeads []int) (HeadReader, error)
}

// Choice decides the conflict at one Location.
type Choice struct {
	Location
	// Head, unless nil, is the head whose version of the element is taken, or BaseHead.
	Head *int
	// Value is the new value if Head is nil. Nil deletes a field, row, column or lines, and empties a cell.
	Value *string
}

// decideConflicts adds a decision for each conflict of the last pass that the resolution covers.
func (m *headMerger) decideConflicts(merged []byte) error {
	if err := m.applyChoices(merged); err != nil {
		return err
	}
	undecided := slices.Clone(m.resolver.conflicts)
	for _, head := range m.resolution.Preferred {
		undecided = slices.DeleteFunc(undecided, func(conflict Conflict) bool {
			_, isDecided := m.resolver.findDecision(conflict.Location)
			return isDecided
		})
		changes, err := m.inspectHead(head, undecided)
		if err != nil {
			return err
		}
		for index, change := range changes {
			if change.isChanged {
				m.resolver.addDecision(undecided[index], decision{content: change.after})
			}
		}
	}
	return nil
}

func (m *headMerger) applyChoices(merged []byte) error {
	if len(m.resolution.Choices) == 0 {
		return nil
	}
	choices := map[LocationID]Choice{}
	for _, choice := range m.resolution.Choices {
		choices[choice.GetID()] = choice
	}
	mergedText, _, _ := decodeText(merged) // a value that is not text has no conflicting elements
	isUnicode := utf8.ValidString(mergedText)
	conflictsByHead := map[int][]Conflict{}
	for _, conflict := range m.resolver.conflicts {
		choice, isChosen := choices[conflict.GetID()]
		if !isChosen {
			continue
		}
		if choice.Head != nil {
			conflictsByHead[*choice.Head] = append(conflictsByHead[*choice.Head], conflict)
			continue
		}
		if problem := choice.findValueProblem(conflict, isUnicode); problem != "" {
			return failure.Errorf(failure.ErrInvalid, "cannot resolve %s: %s", choice.Location, problem)
		}
		m.resolver.addDecision(conflict, decision{content: newContent(choice.Value), isExact: true})
	}
	for _, head := range slices.Sorted(maps.Keys(conflictsByHead)) {
		if err := m.takeElements(head, conflictsByHead[head]); err != nil {
			return err
		}
	}
	return nil
}

// takeElements decides conflicts for the versions in head, which may be BaseHead.
func (m *headMerger) takeElements(head int, conflicts []Conflict) error {
	restoreElement := func(conflict Conflict, base content) {
		m.resolver.addDecision(conflict, decision{content: base, isExact: true, isRestored: conflict.isDeletion})
	}
	if head == BaseHead {
		err := m.addHeadValues(conflicts)
		for _, conflict := range conflicts {
			restoreElement(conflict, newContent(conflict.Base))
		}
		return err
	}
	changes, err := m.inspectHead(head, conflicts)
	for index, change := range changes {
		if change.isChanged {
			m.resolver.addDecision(conflicts[index], decision{content: change.after})
		} else {
			restoreElement(conflicts[index], change.after)
		}
	}
	return err
}

// findValueProblem returns why c.Value cannot be written, or "". isUnicode describes the merged text.
func (c Choice) findValueProblem(conflict Conflict, isUnicode bool) string {
	switch {
	case c.Value == nil && c.Field != nil && *c.Field == "":
		return "the document cannot be deleted; delete the key instead"
	case c.Value == nil:
		return ""
	case conflict.isDeletion:
		return "a row or column has no single value; take a side or delete it"
	case strings.Contains(*c.Value, "\x00"):
		return "the value contains a NUL byte"
	case !isASCII(*c.Value) && utf8.ValidString(*c.Value) != isUnicode:
		return "the value and the file use different character encodings"
	case c.Field != nil:
		if _, err := parseJSON(*c.Value); err != nil {
			return "the value is not JSON: " + err.Error()
		}
	}
	return ""
}
