package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/compression"
)

func init() { registerCommand(newCodecCommand) }

func newCodecCommand() *cobra.Command {
	var options compression.Options
	const summary = "Measure the columnar codec on a corpus, beside zstd records and git's thin packs"
	command := newWorkloadCommand("codec", summary, func(ctx context.Context, environment *bench.Environment) error {
		return compression.Run(ctx, environment, options)
	})
	flags := command.Flags()
	flags.StringVar(&options.CorpusDirectory, "corpus", "", "directory that holds files as SET/COMMIT/KEY")
	flags.StringVar(&options.SetPattern, "sets", "*", "glob pattern of the sets to measure")
	flags.IntSliceVar(&options.CutSizes, "cut-sizes", []int{2000, 37_000, 256 << 10},
		"sizes of the pieces into which the largest file of each set is also cut")
	flags.DurationVar(&options.CPUTime, "cpu-time", 300*time.Millisecond, "CPU time of each speed measurement")
	flags.IntVar(&options.RepeatCount, "repeats", 3, "measurements of each speed, of which the median is reported")
	_ = command.MarkFlagRequired("corpus") // This fails only for an undefined flag.
	return command
}
