package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/storm"
)

func init() {
	registerCommand(newStormCommand)
	registerCommand(newStormServerCommand)
	registerCommand(func() *cobra.Command { return newReportCommand("storm", storm.MergeResults) })
	registerCommand(newResumeCommand)
}

func newStormCommand() *cobra.Command {
	var options storm.Options
	command := newWorkloadCommand("storm", "Time many simultaneous pushes, and check that none is lost",
		func(ctx context.Context, environment *bench.Environment) error {
			return storm.Run(ctx, environment, options)
		})
	command.PreRunE = func(*cobra.Command, []string) error { return options.PacketLink.IsolateProcess() }
	options.AddFlags(command.Flags())
	return command
}

func newStormServerCommand() *cobra.Command {
	var options storm.ServerOptions
	command := newWorkloadCommand("storm-server", "Run OpenSSH for the storms of other machines, and log the CPU time",
		func(ctx context.Context, environment *bench.Environment) error {
			return storm.RunServer(ctx, environment, options)
		})
	options.AddFlags(command.Flags())
	return command
}

// newReportCommand returns the subcommand that combines the results files of workload.
func newReportCommand(workload string, mergeResults func(output io.Writer, paths, cpuLogPaths []string) error) *cobra.Command {
	var cpuLogPaths []string
	command := &cobra.Command{
		Use:   workload + "-report FILE...",
		Short: "Merge the --results files of the machines that ran " + workload + " together",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return mergeResults(command.OutOrStdout(), paths, cpuLogPaths)
		},
	}
	command.Flags().StringSliceVar(&cpuLogPaths, "cpu-logs", nil, "the --cpu-log file of each storm-server")
	return command
}

func newResumeCommand() *cobra.Command {
	var options storm.ResumeOptions
	command := newWorkloadCommand("resume", "Kill a large push and a large clone, restart them, and count the bytes",
		func(ctx context.Context, environment *bench.Environment) error {
			return storm.RunResume(ctx, environment, options)
		})
	options.AddFlags(command.Flags())
	return command
}
