// Command bkv-bench runs workloads against real bkv and bkv-fileserver processes, and checks every
// answer. See docs/benchmarks.md.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench/storm"
)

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
	root.AddCommand(newSubcommands()...)
	return root.Execute()
}
