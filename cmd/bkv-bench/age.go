package main

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/aging"
)

func init() { registerCommand(newAgeCommand) }

func newAgeCommand() *cobra.Command {
	var options aging.Options
	command := newWorkloadCommand("age", "Generate a pair of servers aged by many pushes", func(ctx context.Context, environment *bench.Environment) (err error) {
		if options.Output != "" {
			if options.Output, err = filepath.Abs(options.Output); err != nil {
				return err
			}
		}
		return aging.Generate(ctx, environment, options)
	})
	flags := command.Flags()
	flags.StringVar(&options.Output, "output", "", "directory to create for the pair; it is kept")
	flags.IntVar(&options.PushCount, "pushes", 1_000_000, "number of pushes, each of about 40 objects")
	flags.IntVar(&options.BranchCount, "branches", 600, "number of branches, each with one client")
	flags.IntVar(&options.Workers, "workers", 16, "number of concurrent pushes")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the values and of the order of pushes")
	return command
}
