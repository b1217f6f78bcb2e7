package rules

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func generateLines(random *rand.Rand, count, distinctCount int) []string {
	lines := make([]string, count)
	for index := range lines {
		lines[index] = strconv.Itoa(random.IntN(distinctCount))
	}
	return lines
}

// mustCountEdits diffs two sequences, checks that the hunks turn one into the other, and returns their size.
func mustCountEdits(t *testing.T, oldLines, newLines []string) int {
	t.Helper()
	hunks, err := diffSequences(oldLines, newLines)
	patched, editCount := slices.Clone(oldLines), 0
	for _, change := range slices.Backward(hunks) {
		patched = slices.Replace(patched, change.oldStart, change.oldEnd, newLines[change.newStart:change.newEnd]...)
		editCount += change.getOldCount() + change.getNewCount()
	}
	if err != nil || !slices.Equal(patched, newLines) {
		t.Fatalf("diff of %.99q and %.99q = %v, %v", oldLines, newLines, hunks, err)
	}
	return editCount
}

func computeEditDistance(oldLines, newLines []string) int {
	commonLengths := make([]int, len(newLines)+1)
	for _, oldLine := range oldLines {
		previous := slices.Clone(commonLengths)
		for index, newLine := range newLines {
			commonLengths[index+1] = max(commonLengths[index], previous[index+1])
			if oldLine == newLine {
				commonLengths[index+1] = previous[index] + 1
			}
		}
	}
	return len(oldLines) + len(newLines) - 2*commonLengths[len(newLines)]
}

func TestDiffIsMinimal(t *testing.T) {
	for seed := range uint64(10_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		oldLines := generateLines(random, random.IntN(30), 1+random.IntN(8))
		newLines := generateLines(random, random.IntN(30), 1+random.IntN(8))
		actual, expected := mustCountEdits(t, oldLines, newLines), computeEditDistance(oldLines, newLines)
		if actual != expected {
			t.Fatalf("diff of %q and %q has %d edits, expected %d", oldLines, newLines, actual, expected)
		}
	}
}

func TestDiffIsValidPastItsSearchDepth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	const lineCount = 2 * maxSearchDepth
	editCount := mustCountEdits(t, generateLines(random, lineCount, 500), generateLines(random, lineCount, 500))
	if editCount <= 2*maxSearchDepth {
		t.Errorf("%d edits do not exceed the search depth", editCount)
	}
}
