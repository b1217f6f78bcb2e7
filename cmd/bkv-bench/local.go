package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/local"
)

func init() { registerCommand(newLocalCommand) }

func newLocalCommand() *cobra.Command {
	var options local.Options
	command := newWorkloadCommand("local", "Time the local commands, and measure their memory", func(ctx context.Context, environment *bench.Environment) error {
		return local.Run(ctx, environment, options)
	})
	flags := command.Flags()
	flags.IntVar(&options.KeyCount, "keys", 1_000_000, "number of small values; 0 skips that part")
	flags.IntVar(&options.ValueSize, "value-size", 100, "bytes in each small value")
	flags.IntVar(&options.CommitCount, "commits", 50_000, "one-key commits that are imported on top of the small values")
	flags.IntVar(&options.RepeatCount, "repeats", 200, "runs of each one-key command")
	flags.IntVar(&options.TableCount, "tables", 50_000, "number of CSV values of about 37 KB; 0 skips that part")
	flags.Int64Var(&options.LargeValueSize, "large-value", 0, "bytes in the one large value; 0 skips that part")
	flags.StringVar(&options.InputDirectory, "input-directory", "", "parent directory of the generated input files (default: the run's directory)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data (default: random)")
	return command
}
