package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/month"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newMonthCommand("month", "Run labs unattended with faults and small disks, and check every byte",
			month.Options{LabCount: 40, DayCount: 30, DayDuration: 8 * time.Second, MaxSize: 2 << 20, Turnover: 10})
	})
	registerCommand(func() *cobra.Command {
		return newMonthCommand("demo", "Show watchers saving their labs' files, an analyst's merges, and the approvals that return to the labs",
			month.Options{LabCount: 4, DayCount: 6, DayDuration: 3 * time.Second, MaxSize: 1 << 20, Turnover: 3})
	})
}

func newMonthCommand(name, description string, options month.Options) *cobra.Command {
	command := newWorkloadCommand(name, description, func(ctx context.Context, environment *bench.Environment) error {
		return month.Run(ctx, environment, options)
	})
	options.AddFlags(command.Flags())
	return command
}
