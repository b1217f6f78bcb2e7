package cli

import (
	"fmt"
	"strings"

	"github.com/cuvela/bkv"
)

const (
	// maxShownConflicts bounds the conflicts that are shown with their values.
	maxShownConflicts = 100
	// maxShownSides bounds the branches that are shown for one conflict.
	maxShownSides = 20
	// maxShownTextLength is the length of the longest value that is shown, in bytes.
	maxShownTextLength = 72
)

// reportMerge prints the warnings and conflicts of result, and writes the file of --write-resolve.
func (a *app) reportMerge(flags *mergeFlags, result bkv.MergeResult) {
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
		if err := writeResolveFile(flags.templatePath, result.Conflicts); err != nil {
			a.printWarning(fmt.Sprintf("--write-resolve: %v", err))
		} else {
			advice = fmt.Sprintf("Fill in %s, and run again with --resolve %[1]s.", flags.templatePath)
		}
	}
	if a.json {
		return
	}
	a.progress.stop()
	for index, conflict := range result.Conflicts {
		a.printf("conflict %s: %s\n", a.formatKey(conflict.Key), conflict.Reason)
		if index < maxShownConflicts {
			a.printSides(conflict)
		}
	}
	if len(flags.revisions) > 1 || len(flags.revisions) == 1 && strings.ContainsAny(flags.revisions[0], "*?") {
		var arguments string
		for _, name := range result.ConflictingBranches {
			arguments += " --exclude " + quoteForShell(name)
		}
		a.printSummary("To merge the other branches, add%s", arguments)
	}
	a.printSummary("%s", advice)
}

// quoteForShell keeps a name one literal word when the advice is pasted into a POSIX shell.
func quoteForShell(name string) string {
	if !strings.ContainsAny(name, "!\"#$&'();<>`{|}~^") {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}

func (a *app) printSides(conflict bkv.Conflict) {
	names, values := []string{"base", "ours"}, []string{describeValue(conflict.Base), describeValue(conflict.Ours)}
	if conflict.HasBaseConflict {
		values[0] = "(the common ancestors disagree)"
	}
	width := len("base")
	for _, side := range conflict.Theirs {
		if side.IsConflicting && len(names) < 2+maxShownSides {
			names, values, width = append(names, side.Name), append(values, describeValue(side.Value)), max(width, len(side.Name))
		}
	}
	for index, name := range names {
		a.printf("  %-*s  %s\n", width, name, values[index])
	}
	if otherCount := 2 + len(conflict.Theirs) - len(names); otherCount > 0 {
		a.printf("  (also changed by %s)\n", formatCount(otherCount, "other head"))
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
	if omittedCount := result.ChangeCount - int64(len(result.Changes)); omittedCount > 0 {
		a.printf("and %d more\n", omittedCount)
	}
	switch {
	case result.Status == bkv.MergeUpToDate:
		a.printSummary("Already up to date")
	case result.Changes != nil:
		a.printSummary("Would change %s, without conflicts", formatCount(result.ChangeCount, "key"))
	case result.Status == bkv.MergeFastForward:
		a.printSummary("Fast-forwarded to %.12s", result.Commit)
	default:
		a.printSummary(successFormat, result.Commit)
	}
}
