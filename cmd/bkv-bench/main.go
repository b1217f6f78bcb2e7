// Command bkv-bench runs workloads against real bkv and bkv-fileserver processes, and checks every
// answer. See docs/benchmarks.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/storm"
)

// commandConstructors holds one function for each subcommand. Each file registers its own in init.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// newWorkloadCommand returns a subcommand with the shared flags. It calls run in a new environment,
// and closes that afterwards.
func newWorkloadCommand(name, summary string, run func(context.Context, *bench.Environment) error) *cobra.Command {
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
			return run(ctx, environment)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.BKVPath, "bkv", "", "path of bkv (default: beside bkv-bench)")
	flags.StringVar(&options.FileServerPath, "fileserver", "", "path of bkv-fileserver (default: beside bkv-bench)")
	flags.StringVar(&options.Directory, "directory", "", "parent directory of the run's data (default: the temporary directory)")
	flags.BoolVar(&options.Keep, "keep", false, "keep the run's data")
	return command
}

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "bkv-bench:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	// A floor process does no work beyond its appends, not even building the commands.
	if len(os.Args) > 1 && os.Args[1] == storm.FloorCommand {
		return storm.RunFloor(os.Args[2:])
	}
	root := &cobra.Command{
		Use:               "bkv-bench",
		Short:             "Measure and check bkv with real processes",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	return root.Execute()
}
