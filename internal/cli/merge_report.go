package cli

import (
	"fmt"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/rules"
)

const (
	// maxShownConflicts bounds the conflicts that are shown with their values.
	maxShownConflicts = 100
	// maxShownSides bounds the branches that are shown for one conflict.
	maxShownSides = 20
	// maxShownCells bounds the cells that are shown for one conflict.
	maxShownCells = 20
	// maxShownTextLength is the length of the longest value that is shown, in bytes.
	maxShownTextLength = 72
)

// reportMerge prints the warnings and conflicts of result, and writes the file of --write-resolve.
func (a *app) reportMerge(repository *bkv.Repository, flags *mergeFlags, result bkv.MergeResult) {
	if count := len(result.UnusedResolutions); count > 0 {
		a.printWarning(fmt.Sprintf("ignored the resolution of %s not in conflict, the first %q", formatCount(count, "key"), result.UnusedResolutions[0]))
	}
	if result.Status != bkv.MergeConflict {
		return
	}
	if int64(len(result.Conflicts)) < result.ConflictCount {
		a.printWarning(fmt.Sprintf("only the first %d of %d conflicts are listed; a run with their resolutions lists the next ones", len(result.Conflicts), result.ConflictCount))
	}
	advice := "To choose the values, add --write-resolve FILE, fill in FILE, and run again with --resolve FILE."
	if flags.templatePath != "" {
		if err := writeResolveFile(repository, flags.templatePath, result.Conflicts); err != nil {
			a.printWarning(fmt.Sprintf("--write-resolve: %v", err))
		} else {
			advice = fmt.Sprintf("Fill in %s, and run again with --resolve %s.", flags.templatePath, refname.QuoteForShell(flags.templatePath))
		}
	}
	if a.json {
		return
	}
	a.progress.stop()
	for index, conflict := range result.Conflicts {
		a.printf("conflict %s: %s\n", a.formatKey(conflict.Key), conflict.Reason)
		switch {
		case index >= maxShownConflicts:
		case len(conflict.Cells) > 0:
			a.printCells(conflict)
		default:
			a.printSides(conflict)
		}
	}
	if result.MergeableBranchCount > 0 {
		var arguments string
		for _, name := range result.ConflictingBranches {
			arguments += " --exclude " + refname.QuotePattern(name)
		}
		a.printSummary("To merge the other branches, add%s", arguments)
	}
	a.printSummary("%s", advice)
}

// namedText is a side's name and a description of its value.
type namedText struct{ name, text string }

func (a *app) printSides(conflict bkv.Conflict) {
	sides := []namedText{{bkv.TakeBase, describeValue(conflict.Base)}, {bkv.TakeOurs, describeValue(conflict.Ours)}}
	if conflict.HasBaseConflict {
		sides[0].text = "(the common ancestors disagree)"
	}
	for _, side := range conflict.Theirs {
		if side.IsConflicting {
			sides = append(sides, namedText{side.Name, describeValue(side.Value)})
		}
	}
	a.printAligned("  ", sides)
	a.printCleanHeadCount(conflict)
}

func (a *app) printCells(conflict bkv.Conflict) {
	shownCells := conflict.Cells[:min(len(conflict.Cells), maxShownCells)]
	for _, cell := range shownCells {
		a.printf("  %s\n", rules.Location(cell.CellLocation))
		a.printAligned("    ", listCellSides(cell))
	}
	if omittedCount := conflict.CellCount - len(shownCells); omittedCount > 0 {
		a.printf("  and %d more; see --json or --write-resolve\n", omittedCount)
	}
	a.printCleanHeadCount(conflict)
}

func listCellSides(cell bkv.CellConflict) []namedText {
	describeCell := func(text *string) string {
		if text == nil {
			return "(absent)"
		}
		if len(*text) > maxShownTextLength {
			return fmt.Sprintf("%.*q...", maxShownTextLength, *text)
		}
		return formatCell(*text)
	}
	sides := []namedText{{bkv.TakeBase, describeCell(cell.Base)}}
	for _, side := range cell.Sides {
		sides = append(sides, namedText{side.Name, describeCell(side.Value)})
	}
	return sides
}

// printAligned prints the first maxShownSides of sides as two columns.
func (a *app) printAligned(indentation string, sides []namedText) {
	shownSides := sides[:min(len(sides), maxShownSides)]
	width := 0
	for _, side := range shownSides {
		width = max(width, len(side.name))
	}
	for _, side := range shownSides {
		a.printf("%s%-*s  %s\n", indentation, width, side.name, side.text)
	}
	if omittedCount := len(sides) - len(shownSides); omittedCount > 0 {
		a.printf("%sand %d more\n", indentation, omittedCount)
	}
}

func (a *app) printCleanHeadCount(conflict bkv.Conflict) {
	count := 0
	for _, side := range conflict.Theirs {
		if !side.IsConflicting {
			count++
		}
	}
	if count > 0 {
		a.printf("  (also changed by %s)\n", formatCount(count, "other head"))
	}
}

func describeValue(summary *bkv.ValueSummary) string {
	switch {
	case summary == nil:
		return "(absent)"
	case summary.Text != nil && summary.Size <= maxShownTextLength:
		return fmt.Sprintf("%q", *summary.Text)
	}
	return fmt.Sprintf("(%s, hash %.12s)", formatBytes(summary.Size), summary.Hash)
}

// printMergeSummary prints a result without conflicts. successFormat takes the new commit's hash.
func (a *app) printMergeSummary(result bkv.MergeResult, successFormat string) {
	for _, change := range result.Changes {
		a.printChange(change)
	}
	if omittedCount := result.ChangeCount - int64(len(result.Changes)); omittedCount > 0 && result.Changes != nil {
		a.printf("and %d more\n", omittedCount)
	}
	switch {
	case result.Reason != "":
		a.printSummary("Nothing changed: %s", result.Reason)
	case result.Status == bkv.MergeUpToDate:
		a.printSummary("Already up to date")
	case result.IsDryRun:
		a.printSummary("Would change %s, without conflicts", formatCount(result.ChangeCount, "key"))
	case result.Status == bkv.MergeFastForward:
		a.printSummary("Fast-forwarded to %.12s", result.Commit)
	default:
		a.printSummary(successFormat, result.Commit)
	}
}
