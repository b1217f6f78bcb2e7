package cli

import (
	"cmp"
	"context"
	"fmt"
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
}

func addContentFlags(command *cobra.Command) *contentFlags {
	flags := &contentFlags{}
	command.Flags().BoolVar(&flags.showsAll, "cells", false, "list every changed cell, field and line, also with --json")
	command.Flags().BoolVar(&flags.showsKeysOnly, "name-status", false, "list only the keys, and read no value")
	command.Flags().BoolVar(&flags.omitsStatus, "name-only", false, "as --name-status, without the kind of change")
	addRulesFlag(command, &flags.rulesPath)
	command.MarkFlagsMutuallyExclusive("cells", "name-status", "name-only")
	return flags
}

// getKeyPrinter returns the function that prints a change without its contents.
func (f *contentFlags) getKeyPrinter(a *app) func(bkv.Change) {
	if !f.omitsStatus {
		return a.printChange
	}
	return func(change bkv.Change) { a.printText(a.formatKey(change.Key) + "\n") }
}

// printDiff lists the changes between two revisions. Unless asked to, it reads values only for a person.
func (a *app) printDiff(ctx context.Context, repository *bkv.Repository, flags *contentFlags, oldRevision, newRevision, prefix string) error {
	rules, err := readRules(flags.rulesPath)
	if err != nil {
		return err
	}
	isRequested := flags.showsAll || rules != nil
	if flags.showsKeysOnly || flags.omitsStatus || a.json && !isRequested {
		return printList(a, repository.Diff(ctx, oldRevision, newRevision, prefix), flags.getKeyPrinter(a))
	}
	return printList(a, repository.DiffContents(ctx, oldRevision, newRevision, prefix, bkv.ContentOptions{Rules: rules}), func(change bkv.ContentChange) {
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
	format := func(text *string) string {
		switch {
		case text == nil:
			return "(absent)"
		case difference.Field != nil:
			return formatLine(*text)
		}
		return formatCell(*text)
	}
	var element string
	switch {
	case difference.Field != nil:
		element = formatCell(cmp.Or(*difference.Field, "(document)"))
	case difference.Row != nil:
		element = "row " + formatCell(strings.Join(difference.Row, "/"))
		if difference.Occurrence > 0 {
			element += fmt.Sprintf(" (occurrence %d)", difference.Occurrence)
		}
		element += ", " + formatCell(difference.Column)
	case difference.Column != "":
		element = "column"
	case difference.Old != nil:
		return "- " + formatLine(*difference.Old)
	default:
		return "+ " + formatLine(*difference.New)
	}
	return fmt.Sprintf("%s: %s -> %s", element, format(difference.Old), format(difference.New))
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
