package rules

import "slices"

// tablePair is a side of a table with its base. A row or column has the same name in both, unless it is
// renamed. Whether a rename counts as one, or as a deletion and an addition, can depend on the other side.
type tablePair struct {
	base, side                *table
	columnRenames, rowRenames renameSet
	// replacements holds, for a base row without a unique key that cannot be matched, the text of the rows
	// that the side has in its position.
	replacements map[string]string
}

// confidence is the strength of the evidence for a rename.
type confidence int

const (
	// possible: the new element only has the position of the old one.
	possible confidence = iota
	// probable: it resembles the old one, but not enough to receive the other side's edits.
	probable
	certain
)

// rename pairs an element that only the base has with one that only the side has.
type rename struct {
	baseName, sideName string
	confidence         confidence
}

// renameSet holds renames by their baseName.
type renameSet map[string]rename

// selectNames maps the sideName of each accepted rename to its baseName.
func (s renameSet) selectNames(isAccepted func(rename) bool) map[string]string {
	names := map[string]string{}
	for _, candidate := range s {
		if isAccepted(candidate) {
			names[candidate.sideName] = candidate.baseName
		}
	}
	return names
}

// matchTables gives the repeated columns and rows of side their names in base, and finds the renames.
func matchTables(base, side *table) (*tablePair, error) {
	pair := &tablePair{
		base: base, side: side,
		columnRenames: renameSet{}, rowRenames: renameSet{}, replacements: map[string]string{},
	}
	if err := pair.matchRepeatedColumns(); err != nil {
		return nil, err
	}
	if err := pair.matchRepeatedRows(); err != nil {
		return nil, err
	}
	if err := pair.findRowRenames(); err != nil {
		return nil, err
	}
	pair.findColumnRenames()
	return pair, nil
}

// gap holds the names that only the base has and those that only the side has, after one shared name.
type gap struct{ baseNames, sideNames []string }

// listGaps returns the gaps between two sequences, and their concatenation.
func listGaps[T any](base, side *sequence[T]) (gaps []*gap, all gap) {
	gapsByPredecessor := map[content]*gap{}
	findGap := func(predecessor content) *gap {
		if gapsByPredecessor[predecessor] == nil {
			gapsByPredecessor[predecessor] = &gap{}
			gaps = append(gaps, gapsByPredecessor[predecessor])
		}
		return gapsByPredecessor[predecessor]
	}
	visitUnshared := func(from, other *sequence[T], getNames func(*gap) *[]string) {
		var predecessor content
		var current *gap
		for _, name := range from.names {
			if other.hasElement(name) {
				predecessor, current = content{name, true}, nil
				continue
			}
			if current == nil {
				current = findGap(predecessor)
			}
			for _, names := range []*[]string{getNames(current), getNames(&all)} {
				*names = append(*names, name)
			}
		}
	}
	if !slices.Equal(base.names, side.names) {
		visitUnshared(base, side, func(g *gap) *[]string { return &g.baseNames })
		visitUnshared(side, base, func(g *gap) *[]string { return &g.sideNames })
	}
	return gaps, all
}

func (g gap) isReplacement() bool { return len(g.baseNames) > 0 && len(g.sideNames) > 0 }

func (g gap) selectRange(area hunk) gap {
	return gap{g.baseNames[area.oldStart:area.oldEnd], g.sideNames[area.newStart:area.newEnd]}
}

// countEqual returns the number of indexes at which two lists of equal length have the same value.
func countEqual(first, second []string) int {
	count := 0
	for index, value := range first {
		if value == second[index] {
			count++
		}
	}
	return count
}

func isMostlyEqual(first, second []string) bool { return 2*countEqual(first, second) > len(first) }

func mapSlice[T, U any](inputs []T, transform func(T) U) []U {
	outputs := make([]U, len(inputs))
	for index, input := range inputs {
		outputs[index] = transform(input)
	}
	return outputs
}
