package cli

import (
	"cmp"
	"fmt"
	"html"
	"iter"
	"strings"
	"sync"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// pageStart begins a page that loads nothing and runs no script, which its policy also enforces.
const pageStart = `<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>%s</title>
<style>
:root { color-scheme: light dark; font: 15px/1.45 system-ui, sans-serif }
body { max-width: 72rem; margin: 2rem auto; padding: 0 1rem }
h1 { font-size: 1.4rem; overflow-wrap: anywhere }
h2 { font-size: 1.1rem; margin: 2rem 0 .4rem; overflow-wrap: anywhere }
table { border-collapse: collapse; width: 100%%; table-layout: fixed }
th, td { padding: .2rem .6rem; text-align: left; vertical-align: top; border-bottom: 1px solid #8884; white-space: pre-wrap; overflow-wrap: anywhere }
th:first-child { width: 40%% }
.counts :is(th, td):not(:first-child) { text-align: right; font-variant-numeric: tabular-nums }
.key td { background: #8882 }
.key td:first-child { font-weight: 600 }
.cell td:first-child { padding-left: 1.8rem }
.old, .new { font-family: ui-monospace, monospace }
.old:not(:empty), .conflict { background: #e5484d2e }
.new:not(:empty) { background: #30a46c2e }
summary { cursor: pointer; padding: .3rem .6rem }
</style>
<h1>%[1]s</h1>
`

// printHTML is printf that escapes each string among args. It is the only function that writes a page.
func (a *app) printHTML(format string, args ...any) {
	for index, argument := range args {
		if text, isText := argument.(string); isText {
			args[index] = html.EscapeString(escapeControls(text))
		}
	}
	a.printf(format, args...)
}

// printChangeTable prints changes as one table, if there are any, and returns their number.
func (a *app) printChangeTable(changes iter.Seq2[bkv.ContentChange, error]) (keyCount int64, _ error) {
	for change, err := range changes {
		if err != nil {
			if keyCount > 0 {
				a.printHTML("</table>\n<p class=conflict>This page is incomplete: %s</p>\n", describeError(err))
			}
			return keyCount, err
		}
		if keyCount++; keyCount == 1 {
			a.printHTML("<table>\n<tr><th>key or cell<th>before<th>after</tr>\n")
		}
		before, after := formatBytes(change.OldSize), formatBytes(change.NewSize)
		switch {
		case change.Kind == bkv.Added:
			before, after = "", "added, "+after
		case change.Kind == bkv.Deleted:
			after = "deleted"
		case change.Note != "":
			after += "; " + change.Note
		case change.Differences != nil && len(change.Differences) == 0:
			after += "; only order or formatting has changed"
		}
		a.printHTML("<tr class=key><td>%s<td>%s<td>%s</tr>\n", formatCell(change.Key), before, after)
		for _, difference := range change.Differences {
			var texts [2]string
			for index, text := range []*string{difference.Old, difference.New} {
				if text != nil {
					texts[index] = formatElement(text, difference.Field == nil)
				}
			}
			a.printHTML("<tr class=cell><td>%s<td class=old>%s<td class=new>%s</tr>\n", cmp.Or(locateDifference(difference), "line"), texts[0], texts[1])
		}
	}
	if keyCount > 0 {
		a.printHTML("</table>\n")
	}
	return keyCount, nil
}

// printDiffPage prints changes, which are those between the two revisions, as one page.
func (a *app) printDiffPage(oldRevision, newRevision string, changes iter.Seq2[bkv.ContentChange, error]) error {
	// An unknown revision gives no page.
	startPage := sync.OnceFunc(func() {
		a.printHTML(pageStart, fmt.Sprintf("Changes from %s to %s", oldRevision, cmp.Or(newRevision, "the staged state")))
	})
	keyCount, err := a.printChangeTable(pipeline.Convert(changes, func(change bkv.ContentChange) bkv.ContentChange {
		startPage()
		return change
	}))
	if err == nil {
		startPage()
		a.printHTML("<p>%s changed.</p>\n", formatCount(keyCount, "key"))
	}
	return err
}

// printMergePage prints the result of a dry run that has merged revisions as one page.
func (a *app) printMergePage(revisions []string, result bkv.MergeResult) {
	a.printHTML(pageStart, "Preview of merging "+strings.Join(revisions, ", "))
	if result.Status == bkv.MergeConflict {
		a.printHTML("<p class=conflict>The merge into %.12s would stop at %s.</p>\n", result.Previous.String(), formatCount(result.ConflictCount, "conflict"))
		a.printConflictTable(result.Conflicts)
	} else {
		a.printHTML("<p>The merge would change %s, without conflicts, and give commit %.12s.</p>\n", formatCount(result.ChangeCount, "key"), result.Commit.String())
	}
	a.printHTML("<h2>Branches</h2>\n<table class=counts>\n<tr><th>branch<th>added<th>modified<th>deleted<th>size<th>cells</tr>\n")
	for index, branch := range result.Branches {
		a.printHTML("<tr><td><a href=\"#branch%d\">%s</a><td>%d<td>%d<td>%d<td>%s<td>%d</tr>\n",
			index, branch.Name, branch.AddedCount, branch.ModifiedCount, branch.DeletedCount, formatGrowth(branch.AddedBytes), branch.DifferenceCount)
	}
	a.printHTML("</table>\n")
	for index, branch := range result.Branches {
		a.printHTML("<h2 id=branch%d>%s at %.12s</h2>\n", index, branch.Name, branch.Commit.String())
		changesByIsAdded := map[bool][]bkv.ContentChange{}
		for _, change := range branch.Changes {
			changesByIsAdded[change.Kind == bkv.Added] = append(changesByIsAdded[change.Kind == bkv.Added], change)
		}
		_, _ = a.printChangeTable(iterateSlice(changesByIsAdded[false], nil)) // a slice has no error
		if added := changesByIsAdded[true]; len(added) > 0 {
			a.printHTML("<details><summary>%s</summary>\n", formatCount(branch.AddedCount, "added key"))
			_, _ = a.printChangeTable(iterateSlice(added, nil))
			a.printHTML("</details>\n")
		}
		if count := branch.AddedCount + branch.ModifiedCount + branch.DeletedCount - int64(len(branch.Changes)); count > 0 {
			a.printHTML("<p>Not listed: %s.</p>\n", formatCount(count, "more key"))
		}
	}
}

func (a *app) printConflictTable(conflicts []bkv.Conflict) {
	a.printHTML("<table>\n<tr><th>key or cell<th>conflict</tr>\n")
	for _, conflict := range conflicts {
		names := sliceutil.Map(conflict.Theirs, func(side bkv.ConflictSide) string { return side.Name })
		a.printHTML("<tr class=key><td>%s<td>%s\nchanged by %s</tr>\n", formatCell(conflict.Key), conflict.Reason, strings.Join(names, ", "))
		for _, cell := range conflict.Cells {
			texts := []string{"base: " + formatElement(cell.Base, cell.Field == nil)}
			for _, side := range cell.Sides {
				texts = append(texts, side.Name+": "+formatElement(side.Value, cell.Field == nil))
			}
			a.printHTML("<tr class=cell><td>%s<td class=old>%s</tr>\n", rules.Location(cell.CellLocation).String(), strings.Join(texts, "\n"))
		}
	}
	a.printHTML("</table>\n")
}
