package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newVerifyCommand(a *app) *cobra.Command {
	var options bkv.VerifyRemoteOptions
	command := &cobra.Command{
		Use:   "verify [REMOTE | URL [URL]]",
		Short: "Check every hash and reference, locally or on a remote",
		Long: `Check every hash and reference of this repository, or of a remote. A remote's two servers, or its only
server and this clone, are also compared by digests. Nothing is written to a server.`,
		Example: `  bkv verify
  bkv verify origin
  bkv verify origin --quick`,
		Args:              acceptArguments(0, 2),
		ValidArgsFunction: a.completeArguments(completeRemotes),
	}
	command.Flags().BoolVar(&options.Quick, "quick", false, "only compare a remote's object sets by their listings")
	verifyLocal := a.withRepository(func(ctx context.Context, repository *bkv.Repository, _ []string) error {
		result, err := repository.Verify(ctx)
		a.printProblems(result.Problems)
		return a.printResult(result, err, func() { a.printVerifySummary(result) })
	})
	printRemoteResult := func(result bkv.RemoteVerifyResult, err error) error {
		a.printProblems(result.Problems, result.LostValues...)
		return a.printResult(result, err, func() {
			if !options.Quick {
				a.printVerifySummary(result.VerifyResult)
			}
			if comparison := result.Comparison; comparison != nil {
				a.printComparison(*comparison)
			} else if options.Quick {
				a.printSummary("The server's record is usable, and there is no second copy to compare it with")
			}
		})
	}
	verifyRemote := a.withTransfer("Verifying", a.withRemoteOrURLs(func(ctx context.Context, urls []string, remoteOptions bkv.RemoteOptions) error {
		return printRemoteResult(bkv.VerifyRemote(ctx, urls, options, remoteOptions))
	}, func(ctx context.Context, repository *bkv.Repository, name string) error {
		return printRemoteResult(repository.VerifyRemote(ctx, name, options))
	}))
	command.RunE = func(command *cobra.Command, args []string) error {
		if len(args) == 0 && !options.Quick {
			return verifyLocal(command, args)
		}
		return verifyRemote(command, args)
	}
	return command
}

func (a *app) printProblems(problems []bkv.Problem, lostValues ...bkv.LostValue) {
	if a.progress.stop(); a.json {
		return
	}
	for _, problem := range problems {
		a.printf("%s\n", problem.Message)
	}
	for _, lost := range lostValues {
		keys := "the value of " + strconv.Quote(lost.Key)
		if lost.Key == "" {
			keys = "all keys"
		} else if lost.LastKey != "" {
			keys = fmt.Sprintf("the keys from %q to %q", lost.Key, lost.LastKey)
		}
		a.printf("lost: %s in commit %.12s by %q; current in %s\n", keys, lost.Commit, lost.Author, cmp.Or(strings.Join(lost.Refs, ", "), "no ref"))
	}
}

func (a *app) printVerifySummary(result bkv.VerifyResult) {
	a.printSummary("Checked %s and %s: no problems", formatCount(result.ObjectCount, "object"), formatCount(result.CommitCount, "commit"))
}

func (a *app) printComparison(comparison bkv.Comparison) {
	second := cmp.Or(comparison.Second, "this clone")
	if comparison.OnlyFirstCount+comparison.OnlySecondCount == 0 {
		a.printSummary("%s and %s hold the same objects", comparison.First, second)
		return
	}
	a.printSummary("%s only in %s, and %d only in %s; `bkv remote status` shows whether a branch is behind",
		formatCount(comparison.OnlyFirstCount, "object"), comparison.First, comparison.OnlySecondCount, second)
}
