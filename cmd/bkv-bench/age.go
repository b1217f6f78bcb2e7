package main

import (
	"context"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/aging"
)

func init() {
	registerCommand(newAgeCommand)
	registerCommand(newDailyCommand)
}

func newAgeCommand() *cobra.Command {
	var options aging.Options
	command := newWorkloadCommand("age", "Generate a pair of servers aged by pushes and daily merges", func(ctx context.Context, environment *bench.Environment) (err error) {
		if options.Output != "" {
			if options.Output, err = filepath.Abs(options.Output); err != nil {
				return err
			}
		}
		return aging.Generate(ctx, environment, options)
	})
	flags := command.Flags()
	flags.StringVar(&options.Output, "output", "", "directory to create for the pair; it is kept")
	flags.IntVar(&options.PushCount, "pushes", 1_000_000, "number of pushes, rounded up to whole days")
	flags.IntVar(&options.BranchCount, "branches", 600, "number of labs, each with a branch")
	flags.IntVar(&options.FullDayCount, "full-days", 3, "last days on which every push adds 35 keys; before those, one push of each lab a day does")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the values and of the order of pushes")
	return command
}

func newDailyCommand() *cobra.Command {
	var options aging.MeasureOptions
	command := newWorkloadCommand("daily", "Time the daily commands of labs and analysts on an aged pair, over SFTP", func(ctx context.Context, environment *bench.Environment) error {
		return aging.Measure(ctx, environment, options)
	})
	flags := command.Flags()
	flags.StringVar(&options.Aged, "aged", "", "output directory of \"bkv-bench age\"; it stays unchanged")
	flags.DurationVar(&options.Latency, "latency", 40*time.Millisecond, "round-trip time")
	flags.IntVar(&options.TagCount, "tags", 10_000, "number of saved tags")
	return command
}
