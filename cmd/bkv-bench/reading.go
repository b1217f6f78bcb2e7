package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/reading"
)

func init() {
	registerCommand(newPullCommand)
	registerCommand(newLazyCommand)
	registerCommand(newTransferCommand)
}

const agedUsage = "output directory of \"bkv-bench age\", on the file system of --directory; it stays unchanged"

// newReadingCommand is newWorkloadCommand with the flags for link and seed.
func newReadingCommand(name, summary string, link *bench.Link, seed *uint64, run func(context.Context, *bench.Environment) error) *cobra.Command {
	command := newWorkloadCommand(name, summary, func(ctx context.Context, environment *bench.Environment) error {
		*seed = cmp.Or(*seed, uint64(rand.Uint32()))
		return run(ctx, environment)
	})
	*link = bench.GetStandardLink()
	link.AddFlags(command.Flags())
	command.Flags().Uint64Var(seed, "seed", 0, "seed of the data and the faults (0: random)")
	return command
}

func newPullCommand() *cobra.Command {
	var options reading.PullOptions
	command := newReadingCommand("pull", "Count the bytes and round trips of pulls and lazy reads on an aged pair", &options.Link, &options.Seed,
		func(ctx context.Context, environment *bench.Environment) error {
			return reading.RunPull(ctx, environment, options)
		})
	flags := command.Flags()
	flags.StringVar(&options.Aged, "aged", "", agedUsage)
	flags.DurationVar(&options.CountingLatency, "counting-latency", 100*time.Millisecond, "round-trip time of the link without faults on which round trips are counted")
	flags.IntVar(&options.RepeatCount, "repeats", 5, "timed lazy clones before maintenance, and as many after it")
	flags.BoolVar(&options.ClonesAll, "clone-all", false, "also make a full clone of every branch")
	return command
}

func newLazyCommand() *cobra.Command {
	var options reading.LazyOptions
	command := newReadingCommand("lazy", "Time the daily fetch, merge and push of a lazy clone of an aged pair", &options.Link, &options.Seed,
		func(ctx context.Context, environment *bench.Environment) error {
			return reading.RunLazy(ctx, environment, options)
		})
	flags := command.Flags()
	flags.StringVar(&options.Aged, "aged", "", agedUsage)
	flags.IntVar(&options.LabCount, "labs", 50, "number of labs that push")
	flags.IntVar(&options.DayCount, "days", 4, "number of days, each of which ends with a merge")
	flags.IntVar(&options.PushCount, "pushes", 24, "pushes of each lab in a day")
	flags.IntVar(&options.ValueCount, "values", bench.StandardValueCount, "new values in each push")
	flags.IntVar(&options.ValueSize, "value-size", 2000, "bytes in each value")
	return command
}

func newTransferCommand() *cobra.Command {
	var options reading.TransferOptions
	command := newReadingCommand("transfer", "Time pushes, clones and lazy merges of many keys and long histories", &options.Link, &options.Seed,
		func(ctx context.Context, environment *bench.Environment) error {
			return reading.RunTransfer(ctx, environment, options)
		})
	flags := command.Flags()
	flags.IntVar(&options.KeyCount, "keys", 1_000_000, "number of keys")
	flags.IntVar(&options.CommitCount, "commits", 50_000, "one-key commits on each of two branches")
	flags.IntVar(&options.ValueSize, "value-size", 100, "bytes in each value")
	return command
}
