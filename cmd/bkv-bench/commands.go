package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/aging"
	"github.com/cuvela/bkv/internal/bench/compression"
	"github.com/cuvela/bkv/internal/bench/healing"
	"github.com/cuvela/bkv/internal/bench/local"
	"github.com/cuvela/bkv/internal/bench/merging"
	"github.com/cuvela/bkv/internal/bench/month"
	"github.com/cuvela/bkv/internal/bench/reading"
	"github.com/cuvela/bkv/internal/bench/recorder"
	"github.com/cuvela/bkv/internal/bench/storm"
	"github.com/cuvela/bkv/internal/bench/watchers"
	"github.com/cuvela/bkv/internal/history"
)

func newSubcommands() []*cobra.Command {
	var stormOptions storm.Options
	stormCommand := newWorkloadCommand("storm", "Time many simultaneous pushes, and check that none is lost",
		storm.Run, &stormOptions, (*storm.Options).AddFlags)
	stormCommand.PreRunE = func(*cobra.Command, []string) error { return stormOptions.PacketLink.IsolateProcess() }

	var watchersOptions watchers.Options
	watchersCommand := newWorkloadCommand("watchers", `Time commits until "bkv sync --watch" has saved them, and check that none is lost`,
		watchers.Run, &watchersOptions, (*watchers.Options).AddFlags)
	watchersCommand.PreRunE = func(*cobra.Command, []string) error { return watchersOptions.PacketLink.IsolateProcess() }

	var reportOptions watchers.ReportOptions
	watchersReportCommand := newReportCommand("watchers", reportOptions.MergeResults)
	reportOptions.AddFlags(watchersReportCommand.Flags())

	return []*cobra.Command{
		stormCommand,
		newReportCommand("storm", storm.MergeResults),
		newWorkloadCommand("storm-server", "Run OpenSSH for the storms of other machines",
			storm.RunServer, &storm.ServerOptions{}, (*storm.ServerOptions).AddFlags),
		watchersCommand,
		watchersReportCommand,
		newWorkloadCommand("history", "Record what clients send and receive under faults, and check the record",
			recorder.Run, &recorder.Options{}, (*recorder.Options).AddFlags),
		newMachineLogCommand(),
		newCheckCommand(),
		newWorkloadCommand("heal", "Damage one server while labs push, time its healing, and check every value",
			healing.Run, &healing.Options{}, addHealFlags),
		newWorkloadCommand("heal-fleet", "Time each phase of the healing of a server with thousands of branches, while the labs push",
			healing.RunFleet, &healing.FleetOptions{}, (*healing.FleetOptions).AddFlags),
		newWorkloadCommand("age", "Generate a pair of servers aged by pushes and daily merges",
			aging.Generate, &aging.Options{}, addAgeFlags),
		newWorkloadCommand("daily", "Time the daily commands of labs and analysts on an aged pair, over SFTP",
			aging.Measure, &aging.MeasureOptions{}, addDailyFlags),
		newWorkloadCommand("pull", "Count the bytes and round trips of pulls and lazy reads on an aged pair",
			reading.RunPull, &reading.PullOptions{}, addPullFlags),
		newWorkloadCommand("local", "Time the local commands, and measure their memory",
			local.Run, &local.Options{}, addLocalFlags),
		newWorkloadCommand("merge", "Time merge-base and merge, beside git on the same history",
			merging.Run, &merging.Options{}, addMergeFlags),
		newWorkloadCommand("codec", "Measure the columnar codec on a corpus, beside git's thin packs",
			compression.Run, &compression.Options{}, addCodecFlags),
		newWorkloadCommand("month", "Run labs unattended with faults and small disks, and check every byte",
			month.Run, &month.Options{LabCount: 40, DayCount: 30, DayDuration: 8 * time.Second, MaxSize: 2 << 20, Turnover: 10}, (*month.Options).AddFlags),
		newWorkloadCommand("demo", "Show watchers saving their labs' files, an analyst's merges, and the approvals that return to the labs",
			month.Run, &month.Options{LabCount: 4, DayCount: 6, DayDuration: 3 * time.Second, MaxSize: 1 << 20, Turnover: 3}, (*month.Options).AddFlags),
	}
}

// newWorkloadCommand returns a subcommand with the shared flags, and those that addFlags binds to workloadOptions. It calls run
// in a new environment, and closes that afterwards.
func newWorkloadCommand[Options any](
	name, summary string, run func(context.Context, *bench.Environment, Options) error, workloadOptions *Options, addFlags func(*Options, *pflag.FlagSet),
) *cobra.Command {
	var options bench.Options
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Output = command.OutOrStdout()
			environment, err := bench.NewEnvironment(options)
			if err != nil {
				return err
			}
			ctx, cancel := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			defer func() {
				cancel()
				err = errors.Join(err, environment.Close())
			}()
			return run(ctx, environment, *workloadOptions)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.BKVPath, "bkv", "", "path of bkv (default: beside bkv-bench)")
	flags.StringVar(&options.FileServerPath, "fileserver", "", "path of bkv-fileserver (default: beside bkv-bench)")
	flags.StringVar(&options.Directory, "directory", "", "parent directory of the run's data (default: the temporary directory)")
	flags.BoolVar(&options.Keep, "keep", false, "keep the run's data")
	addFlags(workloadOptions, flags)
	return command
}

// newReportCommand returns the subcommand that combines the results files of workload.
func newReportCommand(workload string, mergeResults func(output io.Writer, paths, serverLogPaths, clientLogPaths []string) error) *cobra.Command {
	var serverLogPaths, clientLogPaths []string
	command := &cobra.Command{
		Use:   workload + "-report FILE...",
		Short: "Merge the --results files of the machines that ran " + workload + " together",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return mergeResults(command.OutOrStdout(), paths, serverLogPaths, clientLogPaths)
		},
	}
	command.Flags().StringSliceVar(&serverLogPaths, "server-logs", nil, "the machine-log file of each server")
	command.Flags().StringSliceVar(&clientLogPaths, "client-logs", nil, "the machine-log files of clients")
	return command
}

func newMachineLogCommand() *cobra.Command {
	var options bench.MachineLogOptions
	command := &cobra.Command{
		Use:   "machine-log FILE",
		Short: "Append this machine's CPU, disk and network counters to FILE for a report, until a signal",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, cancel := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			defer cancel()
			return bench.WriteMachineLog(ctx, args[0], options)
		},
	}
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
