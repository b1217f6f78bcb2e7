package cli

import (
	"cmp"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

// maxShownDifferences bounds the cells and fields that are shown for one key without --cells.
const maxShownDifferences = 20

// contentFlags holds the flags that make `diff` compare the contents of values.
type contentFlags struct {
	showsAll, showsKeysOnly, omitsStatus bool
	rulesPath                            string
	patterns                             []string
	format                               *formatFlag
}

func addContentFlags(command *cobra.Command) *contentFlags {
	flags := &contentFlags{}
	command.Flags().BoolVar(&flags.showsAll, "cells", false, "list every changed cell, field and line, also with --json")
	command.Flags().BoolVar(&flags.showsKeysOnly, "name-status", false, "list only the keys, and read no value")
	command.Flags().BoolVar(&flags.omitsStatus, "name-only", false, "as --name-status, without the kind of change")
	addRulesFlag(command, &flags.rulesPath)
	addMatchFlag(command, &flags.patterns)
	flags.format = addFormatFlag(command, "html")
	command.MarkFlagsMutuallyExclusive("cells", "name-status", "name-only")
	command.MarkFlagsMutuallyExclusive("format", "name-only")
	return flags
}

// readOptions returns the options of a comparison. Unless asked to, `diff` reads values only for a person.
func (f *contentFlags) readOptions(isJSON bool) (options bkv.ContentOptions, err error) {
	options.Rules, err = readRules(f.rulesPath)
	options.Match, options.ListsKeysOnly = f.patterns, f.showsKeysOnly || f.omitsStatus || isJSON && !f.showsAll && options.Rules == nil
	return options, err
}

// printDiff lists changes, which lead from the first of revisions to the second.
func (a *app) printDiff(flags *contentFlags, revisions [2]string, changes iter.Seq2[bkv.ContentChange, error]) error {
	if flags.format.isSet {
		return a.printDiffPage(revisions[0], revisions[1], changes)
	}
	isRequested := flags.showsAll || flags.rulesPath != ""
	return printList(a, changes, func(change bkv.ContentChange) {
		if flags.omitsStatus {
			a.printText(a.formatKey(change.Key) + "\n")
			return
		}
		a.printChange(change.Change)
		if change.Note != "" && isRequested {
			a.printf("    not compared: %s\n", change.Note)
		}
		for index, difference := range change.Differences {
			if index == maxShownDifferences && !flags.showsAll {
				a.printf("    and %d more, which --cells lists\n", len(change.Differences)-index)
				break
			}
			a.printf("    %s\n", formatDifference(difference))
		}
	})
}

func formatDifference(difference bkv.Difference) string {
	switch label, isCell := locateDifference(difference), difference.Field == nil; {
	case label != "":
		return fmt.Sprintf("%s: %s -> %s", label, formatElement(difference.Old, isCell), formatElement(difference.New, isCell))
	case difference.Old != nil:
		return "- " + formatLine(*difference.Old)
	}
	return "+ " + formatLine(*difference.New)
}

// locateDifference returns "" for a line.
func locateDifference(difference bkv.Difference) string {
	return formatLocation(bkv.CellLocation{Row: difference.Row, Occurrence: difference.Occurrence, Column: difference.Column, Field: difference.Field})
}

func formatLocation(location bkv.CellLocation) string {
	switch {
	case location.Field != nil:
		return formatCell(cmp.Or(*location.Field, "(document)"))
	case location.Occurrence > 0:
		return fmt.Sprintf("row %s (occurrence %d), %s", formatCell(strings.Join(location.Row, "/")), location.Occurrence, formatCell(location.Column))
	case location.Row != nil:
		return fmt.Sprintf("row %s, %s", formatCell(strings.Join(location.Row, "/")), formatCell(location.Column))
	case location.Column != "":
		return "column"
	case len(location.Lines) > 0:
		return strconv.Itoa(location.Lines[0])
	}
	return ""
}

// formatElement formats a cell, field or line, which is nil if it is absent.
func formatElement(text *string, isCell bool) string {
	if text == nil {
		return "(absent)"
	} else if isCell {
		return formatCell(*text)
	}
	return formatLine(*text)
}

// formatLine quotes text that has control characters other than tabs, or bytes of a legacy encoding.
func formatLine(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(strings.ReplaceAll(text, "\t", ""), isUnsafe) {
		return strconv.Quote(text)
	}
	return text
}

// formatCell quotes text whose extent would otherwise be unclear.
func formatCell(text string) string {
	if text == "" || text != strings.TrimSpace(text) || strings.Contains(text, "\t") {
		return strconv.Quote(text)
	}
	return formatLine(text)
}
