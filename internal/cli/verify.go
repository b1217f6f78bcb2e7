package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newVerifyCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "verify",
		Short:   "Check every hash and reference",
		Example: "  bkv verify",
		Args:    acceptArguments(0, 0),
		RunE: a.withRepository(func(ctx context.Context, repository *bkv.Repository, _ []string) error {
			return a.printVerifyResult(repository.Verify(ctx))
		}),
	}
}

func (a *app) printVerifyResult(result bkv.VerifyResult, err error) error {
	if !a.json {
		for _, problem := range result.Problems {
			a.printf("%s\n", problem.Message)
		}
	}
	return a.printResult(result, err, func() {
		a.printSummary("Checked %s and %s: no problems", formatCount(result.ObjectCount, "object"), formatCount(result.CommitCount, "commit"))
	})
}
