package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/healing"
)

func init() { registerCommand(newHealCommand) }

func newHealCommand() *cobra.Command {
	var options healing.Options
	command := newWorkloadCommand("heal", "Damage one server while labs push, time its healing, and check every value",
		func(ctx context.Context, environment *bench.Environment) error {
			return healing.Run(ctx, environment, options)
		})
	flags := command.Flags()
	flags.StringSliceVar(&options.Cases, "cases", healing.DefaultCases, "the cases to run, in order")
	flags.IntVar(&options.Megabytes, "megabytes", 2000, "size of the store; the run needs twice that space")
	flags.IntVar(&options.LostMegabytes, "lost-megabytes", 90, "what the backup lacks")
	flags.IntVar(&options.MissedPushes, "missed-pushes", 13_800, "number of small pushes during the outage")
	flags.IntVar(&options.BranchCount, "branches", 300, "number of branches of the store")
	flags.IntVar(&options.LabCount, "labs", 8, "number of labs that push during each case")
	flags.DurationVar(&options.Link.RoundTripTime, "latency", 40*time.Millisecond, "round-trip time")
	flags.Int64Var(&options.Link.Bandwidth, "bandwidth", 12_500_000, "bytes per second for each connection and direction")
	flags.DurationVar(&options.Window, "window", 0, "time a fill or a copy for at most this long (default: to its end)")
	flags.DurationVar(&options.Baseline, "baseline", 30*time.Second, "how long the labs push before the first case")
	flags.DurationVar(&options.MaxPause, "max-pause", 2*time.Second, "upper bound of the random pause before each push of a lab")
	return command
}
