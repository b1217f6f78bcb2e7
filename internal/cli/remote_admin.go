package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
)

func newRemoteGCCommand(a *app) *cobra.Command {
	var options bkv.RemoteGCOptions
	collect := func(ctx context.Context, repository *bkv.Repository, args []string) error {
		options.Remote = getArgument(args, 0, "")
		freedBytes, err := repository.CollectRemoteGarbage(ctx, options)
		if err != nil {
			return err
		}
		return a.printResult(map[string]int64{"freed_bytes": freedBytes}, nil, func() {
			if options.DryRun {
				a.printSummary("Would free %s", formatBytes(freedBytes))
			} else {
				a.printSummary("Freed %s", formatBytes(freedBytes))
			}
		})
	}
	command := &cobra.Command{
		Use:   "gc [REMOTE] [--dry-run] [--older-than DURATION] [--include-retained]",
		Short: "Free the uploads that were never saved",
		Long: `Free the uploads of refused and abandoned pushes, on a remote. No saved object is removed.

Every server must be reachable and in service. Other clients continue meanwhile. If there is anything to
free, the pushes in progress send their data again.`,
		Example:           "  bkv remote gc origin --dry-run",
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: a.completeArguments(completeRemotes),
		RunE:              a.withTransfer("Collecting", a.withRepository(collect)),
	}
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "only count the bytes")
	command.Flags().DurationVar(&options.OlderThan, "older-than", 24*time.Hour, "keep what was written less than `DURATION` ago")
	command.Flags().BoolVar(&options.IncludeRetained, "include-retained", false, "also free what may be the last copy of a push that every server has lost")
	return command
}

func newRemoteConfigCommand(a *app) *cobra.Command {
	configure := func(ctx context.Context, repository *bkv.Repository, args []string) error {
		name := getArgument(args, 1, "")
		if slices.Contains(args[1:], "") {
			return newUsageError("NAME and VALUE must not be empty")
		}
		settings, err := repository.ConfigureRemote(ctx, args[0], name, getArgument(args, 2, ""))
		maps.DeleteFunc(settings, func(other, _ string) bool { return name != "" && other != name })
		return a.printResult(settings, err, func() {
			for _, name := range slices.Sorted(maps.Keys(settings)) {
				a.printf("%s %s\n", formatLine(name), formatLine(settings[name]))
			}
		})
	}
	return &cobra.Command{
		Use:   "config REMOTE [NAME [VALUE]]",
		Short: "Show or change the settings that a remote stores for all clients",
		Long: `Show or change the settings that a remote stores for all clients. Each is a size, such as 500M.

  max-push-size        the largest push without --allow-large; 0 is no limit
  min-free-space       what a push above 1M must leave free on each server; it may be a percentage
  scrub-bytes-per-day  what each clone's background maintenance may read in a day to find bit rot`,
		Example:           "  bkv remote config origin max-push-size 20G",
		Args:              acceptArguments(1, 3),
		ValidArgsFunction: a.completeArguments(completeRemotes),
		RunE:              a.withSignals(a.withRepository(configure)),
	}
}

func (a *app) printBranchStatuses(ctx context.Context, repository *bkv.Repository, remoteName string, minAge time.Duration) error {
	statuses, err := repository.ListBranchStatuses(ctx, remoteName)
	statuses = slices.DeleteFunc(statuses, func(status bkv.BranchStatus) bool { return minAge > 0 && time.Since(status.Time) < minAge })
	return printList(a, iterateSlice(statuses, err), func(status bkv.BranchStatus) {
		watcher := "no watcher"
		if !status.HeartbeatTime.IsZero() {
			watcher = fmt.Sprintf("heartbeat %s from %s, %s", status.HeartbeatTime.Local().Format(time.DateTime), status.HeartbeatAuthor, status.Release)
		}
		if status.Error != "" {
			watcher += ", failing: " + status.Error
		}
		a.printf("%s  %s  %s\n", status.Time.Local().Format(time.DateTime), status.Name, formatLine(watcher))
	})
}
