package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newStatusCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the current branch, its staged changes and its unsaved commits",
		Long:  "Show the current branch, its staged changes and its unsaved commits. No server is contacted.",
		Example: `  bkv status
  bkv status --json | jq .unsaved_commit_count`,
		Args:              acceptArguments(0, 0),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.withRepository(func(ctx context.Context, repository *bkv.Repository, _ []string) error {
			status, err := repository.GetStatus(ctx)
			if err != nil {
				return err
			}
			return a.printResult(status, nil, func() { a.printStatus(status) })
		}),
	}
}

func (a *app) printStatus(status bkv.Status) {
	if status.Commit.IsZero() {
		a.printf("On branch %s, which has no commits yet\n", status.Branch)
	} else {
		a.printf("On branch %s at %.12s\n", status.Branch, status.Commit)
	}
	if status.StagedCount == 0 {
		a.printText("Nothing is staged\n")
		return
	}
	a.printf("%s:\n", formatCount(status.StagedCount, "staged change"))
	for _, change := range status.Staged {
		a.printText("  ")
		a.printChange(change)
	}
	if hiddenCount := status.StagedCount - int64(len(status.Staged)); hiddenCount > 0 {
		a.printf("  and %d more; `bkv diff` lists them all\n", hiddenCount)
	}
}
