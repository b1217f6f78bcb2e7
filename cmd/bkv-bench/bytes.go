package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/traffic"
)

func init() { registerCommand(newBytesCommand) }

func newBytesCommand() *cobra.Command {
	var options traffic.Options
	const summary = "Measure the bytes of small pushes, of renames, copies and reverts, and of a pull of scattered edits"
	command := newWorkloadCommand("bytes", summary, func(ctx context.Context, environment *bench.Environment) error {
		return traffic.Run(ctx, environment, options)
	})
	flags := command.Flags()
	flags.StringSliceVar(&options.Cases, "cases", []string{"small", "stored", "scattered"}, "the measurements to run")
	flags.StringVar(&options.Format, "format", "", "format version of the remotes (default: that of \"bkv remote init\")")
	flags.IntVar(&options.PushCount, "pushes", 1000, "pushes of the case small")
	flags.IntVar(&options.StoredValueCount, "values", 500, "values of the case stored")
	flags.IntVar(&options.StoredValueSize, "value-size", 37_000, "bytes in each value of the case stored")
	flags.IntVar(&options.KeyCount, "keys", 1_000_000, "keys of the case scattered")
	flags.IntVar(&options.EditCount, "edits", 2000, "edits of the case scattered")
	return command
}
