package cli

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/sliceutil"
)

func newRevParseCommand(a *app) *cobra.Command {
	var isShort bool
	command := &cobra.Command{
		Use:   "rev-parse REV...",
		Short: "Print each revision's full commit hash",
		Example: `  bkv rev-parse main~1
  bkv rev-parse 'main@{1 week ago}'`,
		Args:              acceptArguments(1, math.MaxInt),
		ValidArgsFunction: a.completeArguments(completeRevisions, completeRevisions),
	}
	command.Flags().BoolVar(&isShort, "short", false, "print the first 12 digits")
	markTextOnly(command, "short")
	acceptGitFlag(command, "verify", "")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, revisions []string) (err error) {
		commits := make([]bkv.Hash, len(revisions))
		for index, revision := range revisions {
			if commits[index], err = repository.Resolve(ctx, revision); err != nil {
				return err
			}
		}
		if isShort {
			return a.printHashes("%.12s\n", commits)
		}
		return a.printHashes("%s\n", commits)
	})
	return command
}

func (a *app) printHashes(format string, commits []bkv.Hash) error {
	results := sliceutil.Map(commits, func(commit bkv.Hash) commitResult { return commitResult{Commit: commit} })
	return printList(a, iterateSlice(results, nil), func(result commitResult) { a.printf(format, result.Commit) })
}

func newMergeBaseCommand(a *app) *cobra.Command {
	var checksAncestor bool
	command := &cobra.Command{
		Use:               "merge-base REV REV",
		Short:             "Print the best common ancestors of two revisions",
		Example:           "  bkv merge-base main origin/lab/17",
		Args:              acceptArguments(2, 2),
		ValidArgsFunction: a.completeArguments(completeRevisions, completeRevisions),
	}
	command.Flags().BoolVar(&checksAncestor, "is-ancestor", false, "print nothing, and exit 1 unless the first REV is an ancestor of the second")
	acceptGitFlag(command, "all", "a")
	command.MarkFlagsMutuallyExclusive("all", "is-ancestor")
	command.RunE = a.withRepository(func(ctx context.Context, repository *bkv.Repository, args []string) error {
		pinned, err := pinRevisions(ctx, repository, args...)
		if err != nil {
			return err
		}
		bases, err := repository.FindMergeBases(ctx, pinned[0], pinned[1])
		switch {
		case err != nil:
			return err
		case checksAncestor:
			if !slices.ContainsFunc(bases, func(base bkv.Hash) bool { return base.String() == pinned[0] }) {
				err = fmt.Errorf("%s is not an ancestor of %s", args[0], args[1])
			}
			return a.printResult(struct{}{}, err, nil)
		case len(bases) == 0:
			return fmt.Errorf("%s and %s have no common ancestor", args[0], args[1])
		}
		return a.printHashes("%s\n", bases)
	})
	return command
}
