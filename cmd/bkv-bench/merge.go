package main

import (
	"context"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/merging"
)

func init() { registerCommand(newMergeCommand) }

func newMergeCommand() *cobra.Command {
	var options merging.Options
	command := newWorkloadCommand("merge", "Time merge-base and merge, beside git on the same history", func(ctx context.Context, environment *bench.Environment) error {
		if options.Seed == 0 {
			options.Seed = rand.Uint64()
		}
		return merging.Run(ctx, environment, options)
	})
	flags := command.Flags()
	flags.StringSliceVar(&options.Shapes, "shapes", []string{"scattered", "prefixed", "criss-cross", "labs"}, "histories to run")
	flags.IntVar(&options.KeyCount, "keys", 1_000_000, "number of base keys")
	flags.IntVar(&options.ValueSize, "value-size", 100, "bytes in each value")
	flags.IntVar(&options.CommitCount, "commits", 50_000, "one-key commits on each of two branches")
	flags.IntVar(&options.RoundCount, "rounds", 200, "criss-cross: times that the branches merge each other")
	flags.IntVar(&options.LabCount, "labs", 50, "labs: number of lab branches")
	flags.IntVar(&options.DayCount, "days", 30, "labs: days of 24 commits in each lab, with a merge into main after each")
	flags.IntVar(&options.RepeatCount, "repeats", 3, "timed runs; all but the last use a copy of the repository")
	flags.StringVar(&options.GitPath, "git", "", "path of git 2.38 or later, to measure it too")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the keys (default: random)")
	return command
}
