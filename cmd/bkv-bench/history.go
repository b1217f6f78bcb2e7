package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/recorder"
	"github.com/cuvela/bkv/internal/history"
)

func init() {
	registerCommand(newHistoryCommand)
	registerCommand(newCheckCommand)
}

func newHistoryCommand() *cobra.Command {
	var options recorder.Options
	command := newWorkloadCommand("history", "Record what clients send and receive under faults, and check the record",
		func(ctx context.Context, environment *bench.Environment) error {
			return recorder.Run(ctx, environment, options)
		})
	options.AddFlags(command.Flags())
	return command
}

func newCheckCommand() *cobra.Command {
	var options history.Options
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check recorded histories of one remote against each promise",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			operations, err := history.ReadFiles(paths...)
			if err != nil {
				return err
			}
			return history.Report(command.OutOrStdout(), operations, options)
		},
	}
	command.Flags().DurationVar(&options.ClockSkew, "clock-skew", 0, "largest difference between the recorders' clocks")
	command.Flags().BoolVar(&options.PowerLoss, "power-loss", false, "servers lost unsynced writes, so a head that was never saved may have disappeared")
	return command
}
