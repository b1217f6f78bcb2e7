package rules

import (
	"slices"
	"strings"
)

// DroppedMoveReason is the reason of the conflict for a DroppedOrder.
const DroppedMoveReason = "one side moved lines, and the other has them in yet another order"

// DroppedOrder is a step of a union in which both sides had reordered lines, and the result has the order of one.
// That drops an edit if a commit made the other order, and none if earlier merges did, which only the history tells.
type DroppedOrder struct {
	Head int
	// IsOfEarlierHeads is set if the dropped order is that of the heads before Head, and not its own.
	IsOfEarlierHeads bool
	// Lines holds the lines that are in another order there than in both the base and the result.
	Lines map[string]bool
}

// findUnmovedLines returns DroppedOrder.Lines for each side. The names of sequences and merged are lines or records.
func findUnmovedLines[T any](sequences versions[*sequence[T]], merged []string) (unmoved versions[map[string]bool]) {
	for _, side := range sideIndexes {
		unmoved[side] = map[string]bool{}
		isMoved := findReorderedNames(sequences[side].names, sequences[baseIndex].names)
		for name := range findReorderedNames(sequences[side].names, merged) {
			for text := range strings.SplitSeq(name, "\n") {
				if isMoved[name] {
					unmoved[side][strings.Clone(text)] = true // a substring would keep the whole value in memory
				}
			}
		}
	}
	return unmoved
}

// findReorderedNames returns the names of both lists that precede some name in one, and follow it in the other.
func findReorderedNames(names, otherNames []string) map[string]bool {
	otherIndexes := make(map[string]int, len(otherNames))
	for index, name := range otherNames {
		otherIndexes[name] = index
	}
	isReordered, highest, lowest := map[string]bool{}, -1, len(otherNames)
	for _, name := range names {
		if index, isShared := otherIndexes[name]; isShared {
			if highest = max(highest, index); index < highest {
				isReordered[name] = true
			}
		}
	}
	for _, name := range slices.Backward(names) {
		if index, isShared := otherIndexes[name]; isShared {
			if lowest = min(lowest, index); index > lowest {
				isReordered[name] = true
			}
		}
	}
	return isReordered
}
