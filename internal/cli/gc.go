package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newGCCommand(a *app) *cobra.Command {
	var options bkv.GCOptions
	command := &cobra.Command{
		Use:   "gc",
		Short: "Free space in this clone",
		Long: `Free the objects to which nothing refers. With --max-size, then free the oldest values that every server returns
intact, which makes this a lazy clone. Unsaved and staged data is never freed.`,
		Example: `  bkv gc
  bkv gc --max-size 2G --dry-run`,
		Args: acceptArguments(0, 0),
	}
	command.Flags().Var((*sizeFlag)(&options.MaxSize), "max-size", "free saved values until .bkv has at most `BYTES`, such as 2G")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "only estimate what would be freed")
	command.RunE = a.withTransfer("Verifying", a.withRepository(func(ctx context.Context, repository *bkv.Repository, _ []string) error {
		result, err := repository.CollectGarbage(ctx, options)
		if err == nil && options.MaxSize > 0 && result.Size > options.MaxSize {
			a.printWarning("the clone stays above --max-size, since unsaved data, commits and the current lists of keys are never freed")
		}
		return a.printResult(result, err, func() {
			verb := "Freed"
			if options.DryRun {
				verb = "Would free"
			}
			a.printSummary("%s %s, leaving %s: %s and %s", verb, formatBytes(result.FreedBytes), formatBytes(result.Size),
				formatCount(result.UnreachableCount, "unreachable object"), formatCount(result.EvictedCount, "saved object"))
		})
	}))
	return command
}
