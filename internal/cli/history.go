package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

type logFlags struct {
	key, author, since, until string
	maxCount                  int
	graph, oneLine, all       bool
	cell                      *cellFlags
	format                    *formatFlag
}

func newLogCommand(a *app) *cobra.Command {
	var flags logFlags
	command := &cobra.Command{
		Use:   "log [REV...] [--key KEY] [-n N]",
		Short: "List the ancestors of a revision, newest first",
		Example: `  bkv log -n 5
  bkv log --key calibration/gain
  bkv log --key calibration/gains.csv --row ch7 --column gain --format csv
  bkv log --author lab-07 --prefix lab/07/
  bkv log main..origin/lab/17 --since '1 week ago'
  bkv log --graph --oneline main 'origin/lab/*'`,
		Args:              acceptArguments(0, math.MaxInt),
		ValidArgsFunction: a.completeArguments(completeRevisions, completeRevisions),
	}
	command.Flags().StringVar(&flags.key, "key", "", "list only the commits that changed `KEY`")
	command.Flags().IntVarP(&flags.maxCount, "max-count", "n", -1, "list at most `N` commits; negative is unlimited")
	command.Flags().BoolVar(&flags.graph, "graph", false, "draw the branches and merges")
	command.Flags().BoolVar(&flags.oneLine, "oneline", false, "print a short hash and the message's first line")
	command.Flags().BoolVar(&flags.all, "all", false, "start from every branch, remote branch and tag")
	command.Flags().StringVar(&flags.since, "since", "", "list only the commits made at or after `DATE`, and the merges that can have been")
	command.Flags().StringVar(&flags.until, "until", "", "list only the commits made at or before `DATE`, and the merges that can have been")
	command.Flags().StringVar(&flags.author, "author", "", "list only the commits whose author matches `NAME`, which may be a pattern")
	prefixes := command.Flags().StringArray("prefix", nil, "list only the commits that changed a key that starts with `P`; may be repeated")
	flags.cell, flags.format = addCellFlags(command), addFormatFlag(command, "csv")
	for _, filter := range append([]string{"key", "since", "until", "author", "prefix", "format"}, cellFlagNames...) {
		command.MarkFlagsMutuallyExclusive(filter, "graph")
	}
	command.MarkFlagsMutuallyExclusive("format", "oneline")
	markTextOnly(command, "graph", "oneline")
	_ = command.RegisterFlagCompletionFunc("key", a.completeArguments(completeKeys, completeKeys)) // the flag exists
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, revisions []string) error {
		if flags.cell.isSet() && !command.Flags().Changed("key") {
			return newUsageError("--row, --column, --occurrence, --field and --rules need --key")
		} else if command.Flags().Changed("author") && flags.author == "" {
			return newUsageError("--author is empty")
		}
		refNames, err := mapRefNames(repository)
		if err != nil {
			return err
		}
		if flags.all && len(refNames) > 0 {
			revisions = append(revisions, "*")
		}
		if len(revisions) == 0 {
			current, err := repository.GetCurrentBranch()
			if err != nil || current.Commit.IsZero() {
				return err
			}
			revisions = []string{"HEAD"}
		}
		filter := bkv.LogFilter{Author: flags.author, Prefixes: *prefixes, ExpectedCount: flags.maxCount}
		if command.Flags().Changed("key") {
			filter.Key = &flags.key
		}
		if filter.Since, err = parseOptionalDate(flags.since); err != nil {
			return err
		}
		if filter.Until, err = parseOptionalDate(flags.until); err != nil {
			return err
		}
		if flags.cell.isSet() {
			return a.printCellLog(ctx, repository, &flags, filter, revisions)
		} else if flags.format.isSet {
			a.printText("commit,author,time,parents,message\n")
		}
		var isEmpty bool
		commits := observeItems(repository.LogFiltered(ctx, filter, revisions...), &isEmpty)
		defer func() {
			if isEmpty && filter.Key != nil {
				a.printWarning(fmt.Sprintf("found no selected commit that changes the key %q; --key takes a whole key, and no prefix or pattern", flags.key))
			} else if isEmpty && (filter.Author != "" || len(filter.Prefixes) > 0) {
				a.printWarning("found no selected commit; --author must match the whole author, as 'lab-07*' may, and a --prefix is plain text")
			}
		}()
		var drawer graphDrawer
		return printList(a, limitCount(commits, flags.maxCount), func(commit bkv.Commit) {
			if flags.format.isSet {
				a.printCSVRecord(commit.Hash.String(), commit.Author, formatCSVTime(commit.Time), strings.Join(sliceutil.Map(commit.Parents, bkv.Hash.String), " "), commit.Message)
				return
			}
			text := formatCommit(commit, refNames[commit.Hash], flags.oneLine)
			if flags.graph {
				text = drawer.drawCommit(commit, text)
			}
			a.printText(text)
		})
	})
	return command
}

// parseOptionalDate returns the zero time if text is empty.
func parseOptionalDate(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	return bkv.ParseDate(text, time.Now())
}

// limitCount yields the first maxCount items, or all of them if maxCount is negative.
func limitCount[T any](items iter.Seq2[T, error], maxCount int) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		count := 0
		for item, err := range items {
			if count++; (maxCount == 0 && err == nil) || !yield(item, err) || count == maxCount {
				return
			}
		}
	}
}

// listAllRefs returns the branches, the remote branches and the tags.
func listAllRefs(repository *bkv.Repository) (all []bkv.Ref, err error) {
	for _, listRefs := range []func() ([]bkv.Ref, error){repository.ListBranches, repository.ListRemoteBranches, repository.ListTags} {
		refs, err := listRefs()
		if err != nil {
			return nil, err
		}
		all = append(all, refs...)
	}
	return all, nil
}

// mapRefNames returns the names of the refs that point at each commit.
func mapRefNames(repository *bkv.Repository) (map[bkv.Hash][]string, error) {
	refs, err := listAllRefs(repository)
	names := make(map[bkv.Hash][]string, len(refs))
	for _, ref := range refs {
		names[ref.Commit] = append(names[ref.Commit], ref.Name)
	}
	return names, err
}

func formatCommit(commit bkv.Commit, refNames []string, oneLine bool) string {
	decoration := ""
	if len(refNames) > 0 {
		decoration = " (" + strings.Join(refNames, ", ") + ")"
	}
	if oneLine {
		return fmt.Sprintf("%.12s%s %s\n", commit.Hash, decoration, getSubject(commit.Message))
	}
	text := fmt.Appendf(nil, "commit %s%s\n", commit.Hash, decoration)
	if len(commit.Parents) > 1 {
		text = append(text, "Merge: "...)
		for _, parent := range commit.Parents {
			text = fmt.Appendf(text, " %.12s", parent)
		}
		text = append(text, '\n')
	}
	if !commit.Time.IsZero() {
		text = fmt.Appendf(text, "Author: %s\nDate:   %s\n", getSubject(commit.Author), commit.Time.Local().Format(time.DateTime+" -0700"))
	}
	return string(text) + "\n    " + strings.ReplaceAll(strings.TrimRight(commit.Message, "\n"), "\n", "\n    ") + "\n\n"
}

// addPrefixFlag adds a repeatable --prefix to command. The function that it returns gives prefixes in key
// order that select each key once. Without the flag, they select all keys.
func addPrefixFlag(command *cobra.Command) (getPrefixes func() []string) {
	prefixes := command.Flags().StringArray("prefix", nil, "list only the keys that start with `P`; may be repeated")
	return func() []string {
		if len(*prefixes) == 0 {
			return []string{""}
		}
		return tree.ReducePrefixes(*prefixes)
	}
}

// concatenateChanges yields the changes that listChanges gives for each of prefixes in turn.
func concatenateChanges[T any](prefixes []string, listChanges func(prefix string) iter.Seq2[T, error]) iter.Seq2[T, error] {
	return pipeline.Concat(sliceutil.Map(prefixes, listChanges)...)
}

func (a *app) printChange(change bkv.Change) {
	a.printText(string(change.Kind) + "         "[len(change.Kind):] + a.formatKey(change.Key) + "\n")
}

func newDiffCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "diff [REV [REV]] [--prefix P]...",
		Short: "List the keys that differ between two revisions",
		Long: `List the keys that differ between two revisions. With one REV, compare it with the staged state.
With none, list the staged changes. A..B is A B, and A...B is what B changed since their merge base.
Under a modified table or JSON value, list the changed cells or fields.`,
		Example: `  bkv diff
  bkv diff v12 main --prefix calibration/
  bkv diff v12 main --match '*.csv' --format html > changes.html`,
		Args:              acceptArguments(0, 2),
		ValidArgsFunction: a.completeArguments(completeRevisions, completeRevisions),
	}
	getPrefixes := addPrefixFlag(command)
	contents := addContentFlags(command)
	command.MarkFlagsMutuallyExclusive("rules", "name-status", "name-only")
	markTextOnly(command, "name-only")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		options, err := contents.readOptions(a.json)
		if err != nil {
			return err
		}
		selection, err := repo.NewKeySelection(getPrefixes(), options.Match)
		if err != nil {
			return err
		}
		if len(args) == 0 {
			if current, err := repository.GetCurrentBranch(); err != nil || current.Commit.IsZero() {
				changes := concatenateChanges(selection.Prefixes, func(prefix string) iter.Seq2[bkv.ContentChange, error] {
					matching := pipeline.Filter(repository.DiffStaged(ctx, prefix), func(change bkv.Change) bool { return selection.MatchesPatterns(change.Key) })
					return pipeline.Convert(matching, func(change bkv.Change) bkv.ContentChange { return bkv.ContentChange{Change: change} })
				})
				a.warnOfUnmatchedPrefixesAt(ctx, repository, getPrefixes(), bkv.Staged)
				return a.printDiff(contents, [2]string{"no commit", bkv.Staged}, changes)
			}
			args = []string{"HEAD"}
		}
		if len(args) == 1 && strings.Contains(args[0], "..") {
			if args, err = splitDiffRange(ctx, repository, args[0]); err != nil {
				return err
			}
		}
		names := [2]string{args[0], getArgument(args, 1, bkv.Staged)}
		if len(args) == 2 && getPrefixes()[0] != "" {
			if args, err = pinRevisions(ctx, repository, args...); err != nil {
				return err
			}
		}
		a.warnOfUnmatchedPrefixesAt(ctx, repository, getPrefixes(), getArgument(args, 1, bkv.Staged), args[0])
		var isEmpty bool
		err = a.printDiff(contents, names, observeItems(concatenateChanges(getPrefixes(), func(prefix string) iter.Seq2[bkv.ContentChange, error] {
			return repository.DiffContents(ctx, args[0], getArgument(args, 1, bkv.Staged), prefix, options)
		}), &isEmpty))
		if isEmpty && len(options.Match) > 0 {
			a.printWarning(fmt.Sprintf("found no changed key that matches %q; a pattern covers the whole key", options.Match))
		}
		return err
	})
	return command
}

// splitDiffRange returns the two revisions that "A..B" or "A...B" compares. An empty end is HEAD.
func splitDiffRange(ctx context.Context, repository *bkv.Repository, argument string) ([]string, error) {
	from, to, _ := strings.Cut(argument, "..")
	to, usesMergeBase := strings.CutPrefix(to, ".")
	from, to = cmp.Or(from, "HEAD"), cmp.Or(to, "HEAD")
	if !usesMergeBase {
		return []string{from, to}, nil
	}
	pinned, err := pinRevisions(ctx, repository, from, to)
	if err != nil {
		return nil, err
	}
	base, err := repository.ResolveMergeBase(ctx, pinned[0], pinned[1])
	return []string{base.String(), pinned[1]}, err
}

// pinRevisions returns the hash of each of revisions, for a command that uses one twice while its ref may move.
func pinRevisions(ctx context.Context, repository *bkv.Repository, revisions ...string) (hashes []string, _ error) {
	for _, revision := range revisions {
		if revision != bkv.Staged {
			commit, err := repository.Resolve(ctx, revision)
			if err != nil {
				return nil, err
			}
			revision = commit.String()
		}
		hashes = append(hashes, revision)
	}
	return hashes, nil
}
