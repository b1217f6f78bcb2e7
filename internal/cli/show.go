package cli

import (
	"context"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxShownChanges is the number of changes that the one object of `show --json` lists at most.
const maxShownChanges = 10000

// showReport is the JSON output of show.
type showReport struct {
	bkv.Commit
	// ComparedWith is the ancestor that Changes start from. If it is zero, they start from no keys.
	ComparedWith bkv.Hash     `json:"compared_with,omitzero"`
	ChangeCount  int64        `json:"change_count"`
	Changes      []bkv.Change `json:"changes"`
}

func newShowCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "show [REV] [--mainline REV] [--prefix P]...",
		Short: "Describe a commit, and list the keys that it changed",
		Long: `Describe a commit, and list the keys that differ from its parent. A merge is compared with the
ancestor from which all its parents diverged, so the changes of every merged branch are listed.`,
		Example: `  bkv show v12
  bkv show main --mainline origin/main`,
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRevisions),
	}
	getPrefixes := addPrefixFlag(command)
	mainline := command.Flags().String("mainline", "", "compare the commit with its ancestor `REV`")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		commit, err := repository.ReadCommit(ctx, getArgument(args, 0, "HEAD"))
		if err != nil {
			return err
		}
		ancestor, err := repository.ResolveMainline(ctx, commit, *mainline)
		if err != nil {
			return err
		}
		compared := slices.DeleteFunc([]bkv.Hash{commit.Hash, ancestor}, bkv.Hash.IsZero)
		a.warnOfUnmatchedPrefixesAt(ctx, repository, getPrefixes(), sliceutil.Map(compared, bkv.Hash.String)...)
		report := showReport{Commit: commit, ComparedWith: ancestor, Changes: []bkv.Change{}}
		changes := concatenateChanges(getPrefixes(), func(prefix string) iter.Seq2[bkv.Change, error] {
			return repository.DiffCommit(ctx, bkv.Commit{Tree: commit.Tree, Parents: []bkv.Hash{ancestor}}, prefix)
		})
		if a.json {
			return a.printShowJSON(report, changes)
		}
		return a.printShowText(repository, report, changes)
	})
	return command
}

func (a *app) printShowJSON(report showReport, changes iter.Seq2[bkv.Change, error]) error {
	for change, err := range changes {
		if err != nil {
			return err
		}
		report.ChangeCount++
		if len(report.Changes) < maxShownChanges {
			report.Changes = append(report.Changes, change)
		}
	}
	return a.printResult(report, nil, nil)
}

func (a *app) printShowText(repository *bkv.Repository, report showReport, changes iter.Seq2[bkv.Change, error]) error {
	refNames, err := mapRefNames(repository)
	if err != nil {
		return err
	}
	a.printText(formatCommit(report.Commit, refNames[report.Hash], false))
	if len(report.Parents) > 1 && !report.ComparedWith.IsZero() {
		a.printf("Changes since %.12s:\n", report.ComparedWith)
	}
	return printList(a, changes, a.printChange)
}
