package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/watchers"
)

func init() {
	registerCommand(newWatchersCommand)
	registerCommand(func() *cobra.Command { return newReportCommand("watchers", watchers.MergeResults) })
}

func newWatchersCommand() *cobra.Command {
	var options watchers.Options
	command := newWorkloadCommand("watchers", `Time commits until "bkv sync --watch" has saved them, and check that none is lost`,
		func(ctx context.Context, environment *bench.Environment) error {
			return watchers.Run(ctx, environment, options)
		})
	command.PreRunE = func(*cobra.Command, []string) error { return options.PacketLink.IsolateProcess() }
	options.AddFlags(command.Flags())
	return command
}
