package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
)

// A merge of several heads writes two equal edits once, so a later head that has replaced one of them replaces both.
// This file detects that by comparing the results of two merge orders.

// DependsOnMergeOrder reports whether merging earlier with later, over their base sharedBase, gives other content than
// merging it first with stepBase, an ancestor of later that descends from sharedBase. earlier wins every conflict of
// elements. The result is true if either order fails.
func (r *Rule) DependsOnMergeOrder(sharedBase, earlier, stepBase, later []byte) bool {
	return r.compareMergeOrders(sharedBase, earlier, stepBase, later, r.HasSameContent)
}

// DependsOnLineOrder is DependsOnMergeOrder, and also compares the order of the lines that stepBase and later both
// have. The position of any other line is that of an insertion.
func (r *Rule) DependsOnLineOrder(sharedBase, earlier, stepBase, later []byte) bool {
	baseCounts, laterCounts := countElements(splitLines(stepBase)), countElements(splitLines(later))
	isIgnored := func(text string) bool { return baseCounts[text] == 0 || laterCounts[text] == 0 }
	return r.compareMergeOrders(sharedBase, earlier, stepBase, later, func(first, second []byte) bool {
		return slices.Equal(slices.DeleteFunc(splitLines(first), isIgnored), slices.DeleteFunc(splitLines(second), isIgnored))
	})
}

// splitLines returns no lines for a value that union cannot read.
func splitLines(data []byte) []string {
	text, _, decodeErr := decodeText(data)
	lines, parseErr := parseLines(text)
	if decodeErr != nil || parseErr != nil {
		return nil
	}
	return lines.texts
}

// FindDeletedLines returns the lines that the diff between two values deletes. It is empty if they have no diff.
func FindDeletedLines(oldData, newData []byte) map[string]bool {
	differences, _ := (&Rule{Strategy: Union}).Compare(oldData, newData)
	isDeleted := map[string]bool{}
	for _, difference := range differences {
		if difference.Old != nil && *difference.Old != "" {
			isDeleted[*difference.Old] = true
		}
	}
	return isDeleted
}

// FindMovedLines is FindDeletedLines without the lines that a section of newData has less often.
func FindMovedLines(oldData, newData []byte) map[string]bool {
	isMoved, changes := FindDeletedLines(oldData, newData), sectionCounts{}
	if len(isMoved) > 0 && changes.addChange(oldData, newData) == nil {
		for line, change := range changes {
			if change < 0 {
				delete(isMoved, line.text)
			}
		}
	}
	return isMoved
}

func (r *Rule) compareMergeOrders(sharedBase, earlier, stepBase, later []byte, isEqual func(first, second []byte) bool) (differs bool) {
	direct, isDirectMerged := r.mergePreferringFirst(sharedBase, earlier, later)
	intermediate, isIntermediateMerged := r.mergePreferringFirst(sharedBase, earlier, stepBase)
	if !isDirectMerged || !isIntermediateMerged {
		return true
	}
	indirect, isMerged := r.mergePreferringFirst(stepBase, intermediate, later)
	return !isMerged || !isEqual(direct, indirect)
}

func (r *Rule) mergePreferringFirst(base, first, second []byte) (_ []byte, isMerged bool) {
	switch {
	case bytes.Equal(second, base) || bytes.Equal(second, first):
		return first, true
	case bytes.Equal(first, base):
		return second, true
	case r.Strategy == Union: // A preference settles no conflict of lines, and would change their order.
		merged, err := r.Merge(base, first, second)
		return merged, err == nil
	}
	values := [][]byte{first, second}
	readHead := func(index int) ([]byte, []byte, error) { return base, values[index], nil }
	outcome, err := r.MergeHeads(len(values), readHead, Resolution{Preferred: []int{0}, OmitsValues: true})
	return outcome.Value, err == nil && outcome.ConflictCount == 0
}

// HasSameContent reports whether two values differ at most in formatting, and in the order of their rows, columns,
// fields, sections, or the lines of one section.
func (r *Rule) HasSameContent(first, second []byte) bool {
	if bytes.Equal(first, second) {
		return true
	}
	if r.Strategy == Union {
		changes := sectionCounts{}
		return changes.addChange(first, second) == nil && len(changes) == 0
	}
	differences, err := r.Compare(first, second)
	return err == nil && len(differences) == 0
}

// ListReplacingHeads returns each head that may have replaced an edit which two earlier heads made equally, in the merge
// of the heads to merged. It spares the other heads the cost of DependsOnMergeOrder. The later of those two heads has
// the edit against its own base, so the base of head 0 is not needed.
func (r *Rule) ListReplacingHeads(headCount int, read HeadReader, merged []byte) (heads []int, _ error) {
	if r.Strategy == Union {
		return listHeadsReplacingLines(headCount, read, merged)
	}
	// replacedHeads has, for each distinct base, a head with an edit of that base which merged lacks.
	replacedHeads := map[[sha256.Size]byte]int{}
	for head := 1; head < headCount; head++ {
		base, value, err := read(head)
		if err != nil {
			return nil, err
		}
		for _, replacedHead := range replacedHeads {
			earlierBase, _, err := read(replacedHead)
			if err != nil {
				return nil, err
			}
			if !bytes.Equal(earlierBase, base) && !r.ContainsChange(value, earlierBase, base) {
				heads = append(heads, head)
				break
			}
		}
		if head < headCount-1 && !r.ContainsChange(merged, base, value) {
			replacedHeads[sha256.Sum256(base)] = head
		}
	}
	return heads, nil
}

// MayReplaceEdit reports whether the change from second to third may replace an edit of that from first to second.
func (r *Rule) MayReplaceEdit(first, second, third []byte) bool {
	values := [][]byte{nil, first, second, third}
	readHead := func(index int) ([]byte, []byte, error) { return values[index], values[index+1], nil }
	heads, _ := r.ListReplacingHeads(len(values)-1, readHead, third) // readHead does not fail
	return len(heads) > 0
}

// listHeadsReplacingLines returns the heads that delete a line which an earlier one inserts, or the reverse. It returns
// none if the heads only add lines, and merged has all of those.
func listHeadsReplacingLines(headCount int, read HeadReader, merged []byte) (heads []int, _ error) {
	type lineEdit struct {
		text        string
		isInsertion bool
	}
	_, first, err := read(0)
	if err != nil {
		return nil, err
	}
	surplus, earlierEdits := sectionCounts{}, map[lineEdit]bool{}
	hasRemoval := surplus.addChange(merged, first) != nil
	for head := 1; head < headCount; head++ {
		base, value, err := read(head)
		if err != nil {
			return nil, err
		}
		differences, compareErr := (&Rule{Strategy: Union}).Compare(base, value)
		changes := sectionCounts{}
		hasRemoval = changes.addChange(base, value) != nil || hasRemoval
		for line, change := range changes {
			hasRemoval = hasRemoval || change < 0
			surplus.addCount(line, change)
		}
		edits, isReplacing := map[lineEdit]bool{}, compareErr != nil
		for _, difference := range differences {
			text, isInsertion := *cmp.Or(difference.Old, difference.New), difference.New != nil
			edits[lineEdit{text, isInsertion}] = true
			isReplacing = isReplacing || earlierEdits[lineEdit{text, !isInsertion}]
		}
		if maps.Copy(earlierEdits, edits); isReplacing {
			heads = append(heads, head)
		}
	}
	if len(surplus) == 0 && !hasRemoval {
		return nil, nil
	}
	return heads, nil
}

// sectionCounts holds a sum of changes of each line's count in its section or record. It has no zero.
type sectionCounts map[sectionLine]int

// addChange adds the counts of newData, and subtracts those of oldData.
func (c sectionCounts) addChange(oldData, newData []byte) error {
	oldText, newText, err := decodePair(oldData, newData)
	if err != nil {
		return err
	}
	oldLines, newLines, err := parsePair(oldText, newText, parseLines)
	if err != nil {
		return err
	}
	lists := [][]string{oldLines.texts, newLines.texts}
	isHeading := findSections(lists)
	for index, increment := range []int{-1, 1} {
		for line := range iterateSectionLines(lists[index], isHeading) {
			c.addCount(line, increment)
		}
	}
	return nil
}

func (c sectionCounts) addCount(line sectionLine, change int) {
	if c[line] += change; c[line] == 0 {
		delete(c, line)
	}
}
