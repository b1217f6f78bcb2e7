package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"iter"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

// revisionFlag is the value of --at. It refuses an empty value, such as an unset shell variable,
// which would otherwise select the staged state.
type revisionFlag string

func (r *revisionFlag) String() string { return string(*r) }
func (r *revisionFlag) Type() string   { return "string" }

func (r *revisionFlag) Set(text string) error {
	if *r = revisionFlag(text); text == "" {
		return errors.New("the revision is empty")
	}
	return nil
}

func (a *app) addRevisionFlag(command *cobra.Command, defaultRevision revisionFlag) *revisionFlag {
	usage := "take the keys from `REV`"
	if defaultRevision == bkv.Staged {
		usage += " (default: the current branch with its staged changes)"
	}
	command.Flags().Var(&defaultRevision, "at", usage)
	// Registration fails only for an unknown or already registered flag.
	_ = command.RegisterFlagCompletionFunc("at", a.completeArguments(completeRevisions, completeRevisions))
	return &defaultRevision
}

// withSnapshot adds --at to command, and returns a RunE that calls run on the version that it selects.
func (a *app) withSnapshot(command *cobra.Command, run func(ctx context.Context, snapshot *bkv.Snapshot, args []string) error) runFunction {
	revision := a.addRevisionFlag(command, bkv.Staged)
	return a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		snapshot, err := repository.OpenSnapshot(ctx, string(*revision))
		if err != nil {
			return err
		}
		if command.Flags().Changed(changedSinceFlag) {
			base, err := repository.OpenSnapshot(ctx, command.Flag(changedSinceFlag).Value.String())
			if err != nil {
				return err
			}
			prefixes, _ := command.Flags().GetStringArray("prefix")
			if command.Flag("prefix") == nil {
				prefixes = args
			}
			a.warnOfUnmatchedPrefixes(ctx, prefixes, snapshot)
			snapshot, a.expectsEmptySelection = snapshot.SelectChangedSince(base), true
		}
		return run(ctx, snapshot, args)
	})
}

const changedSinceFlag = "changed-since"

// addChangedSinceFlag adds a flag that withSnapshot applies.
func (a *app) addChangedSinceFlag(command *cobra.Command) {
	command.Flags().Var(new(revisionFlag), changedSinceFlag, "select only the keys that `REV` lacks, or has with another value")
	_ = command.RegisterFlagCompletionFunc(changedSinceFlag, a.completeArguments(completeRevisions, completeRevisions)) // the flag exists
}

func newGetCommand(a *app) *cobra.Command {
	var isBatch, endsWithNull bool
	command := &cobra.Command{
		Use:   "get KEY | --batch [--at REV]",
		Short: "Write a value's exact bytes to stdout",
		Example: `  bkv get calibration/gain
  bkv get runs/17.csv --at main~3 > run.csv
  bkv get --batch < keys.txt > values.jsonl`,
		Args: func(command *cobra.Command, args []string) error {
			if isBatch {
				return acceptArguments(0, 0)(command, args)
			}
			if endsWithNull {
				return newUsageError("--null requires --batch")
			}
			return acceptArguments(1, 1)(command, args)
		},
		ValidArgsFunction: a.completeArguments(completeKeys),
	}
	command.Flags().BoolVar(&isBatch, "batch", false, "read keys from stdin, one per line, and write JSON Lines")
	command.Flags().BoolVarP(&endsWithNull, "null", "z", false, "with --batch, each key ends with NUL, as from ls -z")
	command.RunE = a.withSnapshot(command, func(ctx context.Context, snapshot *bkv.Snapshot, args []string) error {
		if isBatch {
			return a.runGetBatch(ctx, snapshot, getKeyTerminator(endsWithNull))
		}
		if a.json {
			return snapshot.ExportJSONLine(ctx, a.stdout, args[0])
		}
		return snapshot.CopyValue(ctx, a.stdout, args[0])
	})
	return command
}

func getKeyTerminator(isNull bool) byte {
	if isNull {
		return 0
	}
	return '\n'
}

func newListCommand(a *app) *cobra.Command {
	var showSizes, endWithNull bool
	var patterns []string
	command := &cobra.Command{
		Use:   "ls [PREFIX] [--at REV]",
		Short: "List keys in byte order",
		Example: `  bkv ls -l runs/
  bkv ls --match 'lab/*/day7.csv'
  bkv ls lab/ --delimiter /
  bkv ls --changed-since v12
  bkv ls --at origin/lab/17 --json`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeKeys),
	}
	command.Flags().BoolVarP(&showSizes, "long", "l", false, "print each value's size in bytes, and a tab, before its key")
	command.Flags().BoolVarP(&endWithNull, "null", "z", false, "end each key with NUL instead of a newline")
	markTextOnly(command, "null")
	addMatchFlag(command, &patterns)
	a.addChangedSinceFlag(command)
	delimiter := command.Flags().String("delimiter", "", "with `/`, list one level: each directory below PREFIX instead of its keys")
	command.RunE = a.withSnapshot(command, func(ctx context.Context, snapshot *bkv.Snapshot, args []string) error {
		if command.Flags().Changed("delimiter") && *delimiter != "/" {
			return newUsageError("--delimiter is %q; the only delimiter is /", *delimiter)
		}
		var isEmpty bool
		defer func() { a.warnOfUnmatchedSelection(ctx, snapshot, args, patterns, isEmpty) }()
		prefix, terminator := getArgument(args, 0, ""), string(getKeyTerminator(endWithNull))
		printEntry := func(entry levelEntry) {
			if showSizes && entry.IsPrefix {
				a.printText("-\t")
			} else if showSizes {
				a.printText(strconv.FormatInt(entry.Size, 10) + "\t")
			}
			a.printText(a.formatKey(entry.Key))
			a.printText(terminator)
		}
		entries := snapshot.ListMatching(ctx, prefix, patterns...)
		if *delimiter != "" && len(patterns) == 0 && !command.Flags().Changed(changedSinceFlag) {
			entries = iterateSlice(snapshot.ListLevel(ctx, prefix))
		}
		if entries = observeItems(entries, &isEmpty); *delimiter != "" {
			return printList(a, collapseLevel(entries, prefix), printEntry)
		} else if a.json && !a.stdoutIsTerminal {
			return a.writeEntries(entries)
		}
		return printList(a, entries, func(entry bkv.Entry) { printEntry(levelEntry{Key: entry.Key, Size: entry.Size}) })
	})
	return command
}

// writeEntries prints the JSON that printList would, about three times as fast.
func (a *app) writeEntries(entries iter.Seq2[bkv.Entry, error]) error {
	var line []byte
	for entry, err := range entries {
		if err == nil {
			line, err = jsontext.AppendQuote(append(line[:0], `{"key":`...), entry.Key)
		}
		if err != nil {
			return err
		}
		line = strconv.AppendInt(append(line, `,"size":`...), entry.Size, 10)
		line = append(hex.AppendEncode(append(line, `,"hash":"`...), entry.Hash[:]), "\"}\n"...)
		if _, err := a.stdout.Write(line); err != nil {
			return err
		}
	}
	return nil
}
