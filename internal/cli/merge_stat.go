package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
)

// maxStatLineCount is the length of `merge --stat`, unless it has more branches than that, or --cells is set.
const maxStatLineCount = 60

// listDifferenceLines describes the listed differences of branch: the cells and fields, and then the lines.
func listDifferenceLines(branch bkv.BranchSummary) []string {
	var cells, lines []string
	for _, change := range branch.Changes {
		for _, difference := range change.Differences {
			if text := formatCell(change.Key) + " " + formatDifference(difference); locateDifference(difference) != "" {
				cells = append(cells, text)
			} else {
				lines = append(lines, text)
			}
		}
	}
	return append(cells, lines...)
}

func formatGrowth(byteCount int64) string {
	if byteCount < 0 {
		return "-" + formatBytes(-byteCount)
	}
	return "+" + formatBytes(byteCount)
}

// printBranchSummaries prints a line for each branch with its first difference. The remaining lines go to the further
// differences, evenly among the branches.
func (a *app) printBranchSummaries(branches []bkv.BranchSummary, showsAll bool) {
	if len(branches) == 0 {
		return
	}
	const otherLineCount, maxTextLength = 3, 100 // the header, the hint and the result
	texts, shownCounts, nameWidth := make([][]string, len(branches)), slices.Repeat([]int{1}, len(branches)), len("branch")
	for index, branch := range branches {
		texts[index], nameWidth = listDifferenceLines(branch), max(nameWidth, len(branch.Name))
	}
	for freeCount, hasMore := maxStatLineCount-otherLineCount-len(branches), true; hasMore; {
		hasMore = false
		for index := range branches {
			if shownCounts[index] < len(texts[index]) && (showsAll || freeCount > 0) {
				shownCounts[index], freeCount, hasMore = shownCounts[index]+1, freeCount-1, true
			}
		}
	}
	printRow := func(cells ...any) {
		a.printText(strings.TrimRight(fmt.Sprintf("%-*s %6v %8v %7v %11v  %v", append([]any{nameWidth}, cells...)...), " ") + "\n")
	}
	printRow("branch", "added", "modified", "deleted", "size", "cells")
	hasOmitted := false
	for index, branch := range branches {
		shown := append(texts[index], "")[:shownCounts[index]]
		for position, text := range shown {
			if characters := []rune(text); len(characters) > maxTextLength && !showsAll {
				shown[position], hasOmitted = string(characters[:maxTextLength])+"…", true
			}
		}
		if omittedCount := branch.DifferenceCount - int64(len(shown)); omittedCount > 0 {
			shown[len(shown)-1], hasOmitted = fmt.Sprintf("%s (and %d more)", shown[len(shown)-1], omittedCount), true
		}
		printRow(branch.Name, branch.AddedCount, branch.ModifiedCount, branch.DeletedCount, formatGrowth(branch.AddedBytes), shown[0])
		for _, text := range shown[1:] {
			printRow("", "", "", "", "", text)
		}
	}
	if hasOmitted && !showsAll {
		a.printSummary("For more, add --cells or --format html, or run `bkv diff HEAD...BRANCH`")
	}
}
