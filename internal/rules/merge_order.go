package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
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

// HeadPair holds the indexes of two heads of a merge.
type HeadPair struct{ Earlier, Later int }

// ListReplacements returns the pairs in which the later head may have replaced an edit of the earlier one, in the merge
// of the heads to merged. It spares the other pairs the cost of DependsOnMergeOrder. An edit is that of a head against its
// own base, so head 0 is in no pair.
func (r *Rule) ListReplacements(headCount int, read HeadReader, merged []byte) (pairs []HeadPair, _ error) {
	if r.Strategy == Union {
		if isComplete, err := hasAllAddedLines(headCount, read, merged); err != nil || isComplete {
			return nil, err
		}
	}
	// replaced has the edits of each head whose change is not all in merged.
	replaced := newEditIndex()
	baseHashes := make([][sha256.Size]byte, headCount)
	for head := 1; head < headCount; head++ {
		base, value, err := read(head)
		if err != nil {
			return nil, err
		}
		baseHashes[head] = sha256.Sum256(base)
		isReplaced := head < headCount-1 && !r.isChangeMerged(merged, base, value)
		if !isReplaced && len(replaced.headsAt) == 0 {
			continue
		}
		edits, oppositeEdits := r.listEditPaths(base, value)
		isKept := map[[sha256.Size]byte]bool{baseHashes[head]: true} // by the earlier head's base
		for _, earlier := range replaced.findHeads(oppositeEdits) {
			if _, isKnown := isKept[baseHashes[earlier]]; !isKnown && r.Strategy != Union {
				earlierBase, _, err := read(earlier)
				if err != nil {
					return nil, err
				}
				isKept[baseHashes[earlier]] = r.ContainsChange(value, earlierBase, base)
			}
			if !isKept[baseHashes[earlier]] {
				pairs = append(pairs, HeadPair{earlier, head})
			}
		}
		if isReplaced {
			replaced.addEdits(head, edits)
		}
	}
	return pairs, nil
}

// isChangeMerged is ContainsChange, but under union the lines must also be in their positions.
func (r *Rule) isChangeMerged(merged, base, value []byte) bool {
	if r.Strategy == Union {
		if remerged, err := r.Merge(base, merged, value); err != nil || !bytes.Equal(remerged, merged) {
			return false
		}
	}
	return r.ContainsChange(merged, base, value)
}

// listEditPaths returns a path for each field, row key or line that differs between base and value, and the paths of the edits
// that those can replace. The empty path is the whole value, and stands for an element that has no name of its own.
func (r *Rule) listEditPaths(base, value []byte) (edits, oppositeEdits map[jsontext.Pointer]bool) {
	differences, err := r.Compare(base, value)
	if err != nil {
		differences = []Difference{{}}
	}
	edits, oppositeEdits = map[jsontext.Pointer]bool{}, map[jsontext.Pointer]bool{}
	for _, difference := range differences {
		var path, oppositePath jsontext.Pointer
		switch {
		case err != nil:
		case r.Strategy == Union:
			text := *cmp.Or(difference.Old, difference.New)
			path, oppositePath = appendName("", "+"+text), appendName("", "-"+text)
			if difference.New == nil {
				path, oppositePath = oppositePath, path
			}
		case difference.Field != nil:
			path, oppositePath = jsontext.Pointer(*difference.Field), jsontext.Pointer(*difference.Field)
		case len(difference.Row) > 0 && len(r.KeyColumns) > 0:
			path = appendName("", strings.Join(mapSlice(difference.Row, getFingerprint), rowKeySeparator))
			oppositePath = path
		}
		edits[path], oppositeEdits[oppositePath] = true, true
	}
	return edits, oppositeEdits
}

// editIndex has, for each path, the heads with an edit at it, and those with an edit below it.
type editIndex struct{ headsAt, headsBelow map[jsontext.Pointer][]int }

func newEditIndex() editIndex {
	return editIndex{map[jsontext.Pointer][]int{}, map[jsontext.Pointer][]int{}}
}

func (x editIndex) addEdits(head int, paths map[jsontext.Pointer]bool) {
	for path := range paths {
		x.headsAt[path] = append(x.headsAt[path], head)
		for path != "" {
			if path = path.Parent(); !slices.Contains(x.headsBelow[path], head) {
				x.headsBelow[path] = append(x.headsBelow[path], head)
			}
		}
	}
}

// findHeads returns, in order, the heads with an edit at, above or below one of paths.
func (x editIndex) findHeads(paths map[jsontext.Pointer]bool) []int {
	isFound := map[int]bool{}
	addHeads := func(heads []int) {
		for _, head := range heads {
			isFound[head] = true
		}
	}
	for path := range paths {
		addHeads(x.headsBelow[path])
		for addHeads(x.headsAt[path]); path != ""; addHeads(x.headsAt[path]) {
			path = path.Parent()
		}
	}
	return slices.Sorted(maps.Keys(isFound))
}

// SharesEditedElement reports whether the change from laterBase to later edits a field, row or line that the change from
// earlierBase to earlier does.
func (r *Rule) SharesEditedElement(earlierBase, earlier, laterBase, later []byte) bool {
	index := newEditIndex()
	edits, _ := r.listEditPaths(earlierBase, earlier)
	_, oppositeEdits := r.listEditPaths(laterBase, later)
	index.addEdits(0, edits)
	return len(index.findHeads(oppositeEdits)) > 0
}

// MayReplaceEdit reports whether the change from second to third may replace an edit of that from first to second.
func (r *Rule) MayReplaceEdit(first, second, third []byte) bool {
	values := [][]byte{nil, first, second, third}
	readHead := func(index int) ([]byte, []byte, error) { return values[index], values[index+1], nil }
	pairs, _ := r.ListReplacements(len(values)-1, readHead, third) // readHead does not fail
	return len(pairs) > 0
}

// hasAllAddedLines reports whether the heads only add lines, and merged has all of those.
func hasAllAddedLines(headCount int, read HeadReader, merged []byte) (bool, error) {
	_, first, err := read(0)
	surplus := sectionCounts{}
	if err != nil || surplus.addChange(merged, first) != nil {
		return false, err
	}
	for head := 1; head < headCount; head++ {
		base, value, err := read(head)
		changes := sectionCounts{}
		if err != nil || changes.addChange(base, value) != nil {
			return false, err
		}
		for line, change := range changes {
			if change < 0 {
				return false, nil
			}
			surplus.addCount(line, change)
		}
	}
	return len(surplus) == 0, nil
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
